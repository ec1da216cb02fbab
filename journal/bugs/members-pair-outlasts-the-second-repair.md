# A rule for a silent member's pair outlasted the second repair

**Found by** [the oracle](../openstack-oracle.md), seed 702. Fixed.

**How it showed.** A port on the silent host had a pair for a range. The first repair admitted that by a rule of its own. The second restored the pair and kept the rule, which would admit the range after its owner gave it up.
The second report also said that no port had another of that port's pairs.

**Cause.** The rule shared a `recovered-…` group with one that had to stay, and a later repair only takes a port out of a whole group. Only addresses in the cloud's subnets got [a group apart](rule-outlasts-a-deleted-member.md).
And only the pairs of ports that the dump has in a group counted as held.

**Fix.** Any listed member that no port has gets a group apart. Every reported port's pairs count. **Cost.** One more group for each such pair.

**Tests.** In tests/openstack/test_lists_of_members.py.
