# Under the hybrid firewall, the repair lost a newer address pair's own MAC, and a newer pair for the whole world

**Found by** reading neutron's `setup_arp_spoofing_protection` while fixing [the pairs](address-pairs-not-restored.md).

**Cause.** Table 24 lists a port's addresses and table 25 its MACs, but neither says which belong together. The agent read only
the first, so a newer pair was written with the port's own MAC. For `0.0.0.0/0` or `::/0` neutron writes no flow in table 24.

**Fix.** The flows are exact for a port with one MAC and no such pair. For any other, the agent reads the port's chain in iptables,
and believes it if it has the flows' MACs and addresses. If not, as when neutron uses another iptables backend than the agent, the port's row
names what is `unpaired`. Unless the dump has that pair, the repair locks the VM and lists the host under "Keep neutron's agent stopped".

Writing every address with every MAC would have needed no iptables, but allows more than the owner did.

**Tests.** `tests/machines/test_hybrid_ranges.py`, `tests/openstack/test_pairs.py` and `tests/real/machines/test_pairs.py`. The test that was
expected to fail gave only flows, from which no pair follows. It now gives iptables' rules too, and asks for the exact set.

One recovery was also run under neutron 21 with `iptables_hybrid`. A VRRP pair, a range, `0.0.0.0/0` and `::/0` were all newer than the dump.
The repaired table of pairs equalled the lost one, and no VM was locked. That run is not among the tests.

**Cost.** Each scan reads table 25. On a host with such a port it also runs `iptables-save` and `ip6tables-save`.
