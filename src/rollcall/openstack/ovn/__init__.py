"""What neutron writes into OVN, as the northbound database has it and as neutron's own records would give it."""
