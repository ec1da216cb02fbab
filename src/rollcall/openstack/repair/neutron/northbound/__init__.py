"""The repair of neutron from OVN's northbound database, in which the lost database had the last word."""
