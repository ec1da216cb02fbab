# Beside a dark host, a deleted VM keeps a deleted rule in its group

**Found by** [the oracle](../openstack-oracle.md), seed 6012, on 2026.1 under Open vSwitch, with a dark host. Fixed.

**How it showed.** After the dump, a tenant deleted a group's only VM and one of its rules. The repair left the rule, so a VM booted into that group would have been open to it until a second repair.

**Cause.** The VM's host answered and lacked it, but it might have moved to the dark host. So its port counted as unseen, and a group with an unseen port kept all its rules.
The simulation had the same excuse as the repair: it took every deleted port for unseen. Without that, 6 of 1,260 clouds show it.

**Fix.** A port that has left the host which the dump gives it no longer protects its group. The unconfirmed rules are withheld, and that port alone keeps them, in a group of its own.

We did not do the same for a port that the dump has on the dark host. That one most likely runs, so its rules most likely stand, and every group of a dark rack would need its rules put back by hand.

**Tests.** tests/openstack/test_withheld_rules.py, and seeds 369 and 543 of test_random_groups.py.
