# Thousands of allowed address pairs on one port made its host blind

**Found by** an independent tester (a model), on real OVN. It came with [reading the pairs](pairs-lost-under-ovn.md).

**How it showed.** With 2,000 pairs on one port, every scan of its hypervisor failed.

**Cause.** The port's row lists its pairs in one attribute, and a field holds 65,536 characters: about 1,800 pairs. The same was true of
`allowed_ranges`, of pairs read from flows, and of `pairs` in the `ovn` source, which made the registrar blind.

**Fix.** `tables.spread` continues such a list in `NAME_part2` and so on, and the repair reads all parts. Cutting the list short would have made
the repair close addresses that are in use. Raising the limit would have changed what backups, exports and older stores accept.

Other lists, such as `ghost_ports` and a subnet's `cidrs`, still make the host blind at that size. That needs some 1,700 ghost ports on one host,
or over 1,000 subnets on one network.

**Tests.** `test_thousands_of_pairs_make_no_host_blind` in tests/real/machines/test_pairs.py goes from OVN to the repair's input. There is one each in
`tests/machines/test_pairs_under_ovn.py` and `tests/openstack/test_pairs.py`.

**Cost.** One more column in an export for each further part.
