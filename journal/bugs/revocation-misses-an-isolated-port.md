# What a tenant revokes between two repairs stays on an isolated port

Fixed, but for [what the flows cannot tell](#what-remains). Under Open vSwitch, with a dark host. Found by an independent tester (a model), once, on 2026.2.

**How it showed.** Between the repairs a customer took a VM out of the default group. After the second, the ports of the host that had been dark still admitted its address, in a `recovered-…` group. The report named them.

**Cause.** A running port ends with what its host passes. The second repair cannot tell a rule or member that the first one's dump lacked from one that a tenant has removed since, because it does not know what the first one wrote.

In the same run, [a VM left its default group](forgotten-member-stays-out.md).

**How often.** With three random calls between the repairs, 5 of 40 simulated clouds show it. The other tests had let a port keep whatever its flows passed.

| Option | Outcome |
| --- | --- |
| Guess from a group's `updated_at` | Rejected. It would also cut off traffic that only the lost database had admitted |
| Keep the first repair's groups in its folder | Rejected. The second repair gets only a dump, so it would need an option |
| Pass revoked rules to the inference as already explained | Rejected. A host joins neighbouring ports into one flow, so a revoked half would come back with the other |
| **Note the groups in a table of our own, and take from the flows what has gone from those** | Built. All that follows sees the flows that a connected host would have, so the inference is unchanged |

The table has each group's rules, members and ports, and each unseen port's groups, at one row each. A stand-in's groups count for its port.
A host that answers but stays held misses the same edits, so the table is written with no dark host too. [The guard on held hosts](deletion-on-a-held-host.md) tells the second repair which those are.
`verify` must not work the difference out again, since it would take the repair's own changes for revocations. So the second repair notes the narrowed flows, with a digest of the true ones. A third that comes before the host's release uses them too.

**Wrong guesses.** We first noted only the members of groups that unseen ports' rules named. A rule that only the lost database had then kept a member that had left.
And we took a list for a rule's if it was the nearest one for that traffic. A rule that had been deleted before the loss then claimed another group's list, and cut it. A list must now be the nearest of all the port's lists that have any of its members.
And we trusted the table whenever a dump had it. Restoring an older dump leaves it behind, so it also says how many repairs the database has had.

## A second look

A first count found 12 of 600 simulated clouds wrong, and we had not read them. When we did, the measure was at fault in half. It counted traffic that a tenant had revoked and then admitted again by another rule.
Seed 9234, the expected failure, was one of those. The test now makes the tenants' calls on the lost database too, and compares with that. It also covers ports that the first repair did not know at all, which the old one passed over.

| What we then found | Fix |
| --- | --- |
| A port that was newer than the dump, and in no group, lost no member that had left | Every port of a host that was behind is narrowed |
| Such a port, in a group with no list, kept a rule that was deleted from it. That is the plainest case: a new web server, and a rule for SSH | A port seems to be in a group if it shows all that group's rules, and its known groups lack one of them. It loses the rule, and the report says why |
| A deleted rule for a group with no known member matched no list | It takes the lists for its traffic that no other rule makes |
| A list was that of another project's group | It counts as that group's if the members are just the same, and more than one |
| Two members had one allowed pair, and one left | The pair stays while a running port that has it is listed |

Where two likely groups have a rule and one loses it, the port keeps it only if the other has a rule that nothing else explains. In doubt it closes.
We also tried a looser fit for a list, and letting a nearer group overrule a rule's own. In 3,000 clouds that mended one and broke one, so we took it out.

| Of 1,800 fresh clouds (seeds 30000 to 35400, with a dark host) | Before | After |
| --- | --- | --- |
| A port keeps ingress that no database would pass | 13 | 3 |
| It keeps such egress | 4 | 4 |
| It loses ingress that the lost database, less the revocations, would pass | 5 | 6 |
| It loses such egress | 6 | 6 |

That count leaves out traffic which the first repair's database passes too, such as a rule that the dump has in a second group of the port's. The tenant can see that. The tests excuse none of it.
In the two clouds that newly lose ingress, the tenant had deleted that very rule from the group that the first repair made for the port. So we take those for right, though the test counts them.

## What remains

We read some 40 failing clouds of the 3,000 on which we worked. Those that are left are of these kinds.

| Kind | Why the flows cannot tell | Expected failure |
| --- | --- | --- |
| The port keeps all egress, which was deleted from a group that it had joined unseen | Every new group has that rule. Withholding it would cut off each newer VM of a project that locks down one group | Seed 12981 |
| It keeps a rule or member of a group whose members or rules had changed much since the dump | Its list fits a newer group as well | Seed 17751 |
| It keeps, or loses, an allowed pair of a stopped or spare port | A list does not say whose a pair is. No running port uses it | |
| It loses a rule that it had from two groups, of which the first repair knew one | Its host has one flow for both. It ends as the database that the tenant saw has it | Seed 10911 |

We first wrote that no repair could tell. An independent tester (a model) refuted that: the host's held agent still has each port's groups in its memory. Reading that has not been tried.

**Cost.** For 20,000 groups of 300,000 ports, made up, the table took 5.4 s of processor time to write on busy cores, and is 21 MB of SQL. Under OVN there is none.

**Tests.** tests/openstack/test_random_groups.py and test_revocations.py, and real neutron in tests/real/cloud/revocations.py.
