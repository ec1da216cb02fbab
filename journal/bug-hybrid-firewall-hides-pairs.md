# Under the hybrid firewall, the repair loses a newer address pair's own MAC, and a newer pair for the whole world

**Found by** reading neutron's `setup_arp_spoofing_protection` while fixing [the pairs](bug-address-pairs-not-restored.md). It was
not run under neutron.

**Cause.** Table 24 lists a port's addresses and table 25 its MACs, but neither says which belong together. The agent reads only
the first, so a newer pair is written with the port's own MAC, and the report says only that the port may use the address. For
`0.0.0.0/0` or `::/0` neutron writes no flow in table 24. The exact pairs are in iptables, which no agent reads.

**Not fixed,** for lack of time. Writing every address with every MAC would keep the traffic going, but allows more than the
owner did. In tests/machines/test_hybrid_ranges.py: test_a_pairs_own_mac_is_read_under_the_hybrid_firewall (expected to fail).
