"""Open vSwitch, OVN and dnsmasq."""
