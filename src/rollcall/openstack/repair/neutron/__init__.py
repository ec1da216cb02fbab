"""neutron's share of the repair: networks, ports, addresses, security groups and routers."""
