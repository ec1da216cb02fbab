# Running ports stopped admitting a stopped member's newer pair

**Found by** [the oracle](../openstack-oracle.md), seed 3020 in a second run, under Open vSwitch. Fixed.

**How it showed.** A port got two allowed pairs after the dump, and its VM was then suspended. The repair locked the VM and left the pairs out, so the other members of its group no longer admitted those addresses.
The second repair knew nothing of the pairs, and lifted the lock.

**Cause.** What a host remembers of a stopped VM may be older than the dump, so it gave no pair. But the check of the other ports' rules counted the pair as given.

**What failed.** We restored the pair if a running port of that project listed it beside the port's own addresses, and no other port had it. tests/real/cloud/test_between_repairs.py then got back
a pair that its owner had removed a moment before the second repair. Probably the running ports' rules had been read before that. To bring back what was revoked is worse than to lose it with the VM locked, so this was undone.

**Fix.** The same again, now that agents read their rules anew after the hold. Hosts that an earlier repair may have left behind are not asked.

| Running ports' lists that have the port | The pair | Its VM |
| --- | --- | --- |
| All have the pair, and no other port does | Restored | Locked only while a host is unseen |
| None has the pair | Left out | Locked until the next repair |
| There are none, they disagree, or another port has the pair | Left out | Locked until an operator unlocks it |

In each case running ports go on admitting what they list, by a rule for that address if no port gets it.

**Tests.** tests/openstack/test_lists_of_members.py, and tests/real/cloud/test_between_repairs.py for the pair that its owner removed.
