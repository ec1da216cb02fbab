# A rule made between two repairs acted on a member that the first one kept

**Found by** the [simulation of random tenants](../security-groups.md), on seeds beyond its test's. Fixed. Under Open vSwitch, with a dark host,
4 of 1,500 second repairs admitted traffic that the lost database, with all that tenants added since, would not have.

**Cause.** A second repair let an isolated port gain any rule that was made since the first, on the ground that its host had missed it. But the first repair takes an unseen port's groups from the dump.

| Seed | What the dump had wrong |
| --- | --- |
| 1665 | The isolated port had left the group that got the rule. That group had only the usual rule for egress, so no flow told |
| 3342, 3951 | The rule named a group of which a member had been deleted |
| 3573 | No newer rule. A running port had left the default group for one that admits anyone, and both answering hosts still listed it. The first repair kept it there, and the second took the dark host's true list for one that had forgotten a member |
| 7626 | Found after the other fixes. A deleted rule stayed for a dark port, and a tenant then put a running port in its group. The dark port's list of another group passed for this one's, with a member forgotten |

**Fix.** groups/newer_rules.py asks for proof of each membership on which such a gain rests, the port's own and its new peers'. Otherwise the port is kept out of the group, keeps exactly its flows, and gets a line that puts it back.
Proof is an isolated host's list, or a flow from an older rule that no other group of the project has. What was made since the first repair needs none.
For 3573, a listed port now leaves a group if it has no trace of a list that another member has, even where a wider rule hides the lack.
For 7626, an isolated host's list counts as forgetful only if it has no port that the whole list lacks, as for any other host.

| Option | Outcome |
| --- | --- |
| No newer rule reaches an isolated port | Rejected. One new rule in a default group would take every VM of a dark rack out of it |
| Only lists are proof | Rejected. Most groups are named by no rule, so have no list. Their VMs would lose all later changes of the group for a doubt that every running port shares |
| Any host's list is proof | Wrong. The hosts that were not isolated list what the first repair wrote |
| An isolated host is never taken to have forgotten a member | Not needed once the first repair was right. It would regroup ports after most migrations |

**What remains** is what [no host can show](../../docs/security-groups.md#what-no-host-can-show) of any port: a move to a newer group with the very same rule.

**Tests.** Those five seeds in tests/openstack/test_random_groups.py. Each failed before its fix.
