# What a tenant revokes between two repairs stays on an isolated port

**Open.** Under Open vSwitch, with a dark host. Found by an independent tester (a model), once, on 2026.2.

**How it showed.** Between the repairs a customer took a VM out of the default group. After the second, the ports of the host that had been dark still admitted its address, in a `recovered-…` group. The report named them.

**Cause.** A running port ends with what its host passes. The second repair cannot tell a rule or member that the first one's dump lacked from one that a tenant has removed since, because it does not know what the first one wrote.

In the same run, [a VM left its default group](forgotten-member-stays-out.md).

**How often.** With three random calls between the repairs, 5 of 40 simulated clouds show it. The other tests had let a port keep whatever its flows passed.

**A fix, not built.** The first repair would keep, in a table of its own, the rules and members that it gave each unseen port's groups. The second would take from that port's flows what those admitted and the fresh dump does not.
`verify` must then read the same table, and the hand-back's watch must expect the loss. Guessing from a group's `updated_at` was rejected: it would also cut off traffic that only the lost database had admitted.

**Test.** The expected failures of tests/openstack/test_random_groups.py.
