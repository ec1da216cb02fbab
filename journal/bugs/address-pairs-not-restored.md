# The repair loses an allowed address's new MAC, and a newer allowed range under the hybrid firewall, with no lock or note

**Found by** an independent tester (a model), part: the fixes to the OpenStack repair and to reading backups.

**How it showed.** On the real programs, with flows written by hand in Open vSwitch: (1) the dump let a port use 198.51.100.29
with its own MAC, and the switch now let it pass with the VRRP MAC 00:00:5e:00:01:33. The agent reported that, but the repair kept
only the old pair. Without the old pair it wrote the new. (2) With only the hybrid firewall's table 24, a port of the dump had
gained 10.244.0.0/16 and 198.51.100.28. Only the second was written. In table 71 the range was restored. neutron's agent would
drop such traffic when it starts anew in step 9 (promise 1); it was not run.

**Cause.** (1) `Assignments._allow` compares port and address, but not the MAC. (2) `Switch.read_allowed` takes ranges from table
71 alone.

In tests/openstack/test_second_look.py: test_an_allowed_address_keeps_its_new_mac, and
test_a_range_is_read_under_the_hybrid_firewall in tests/machines/test_hybrid_ranges.py.

**Fix.** (1) A pair of the dump covers an address only with the same MAC. (2) Ranges are read from table 24 too. On the real
programs both pairs are now written.

**A trap.** The hybrid firewall shows no pair's MAC, and the agent gives the port's own. Comparing that would add a pair to every
unchanged port that has a VRRP MAC. So where a port's rules cannot be read, its own MAC matches any.

**Cost.** The old pair stays beside the new one, since the repair removes nothing for not being seen.
[The hybrid firewall's MACs came later.](hybrid-firewall-hides-pairs.md)
