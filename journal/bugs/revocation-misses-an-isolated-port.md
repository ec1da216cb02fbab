# What a tenant revokes between two repairs stays on an isolated port

Fixed. Under Open vSwitch, with a dark host. Found by an independent tester (a model), once, on 2026.2.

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

**What the flows cannot tell, and so is open.** If the port joined a group after the dump and no other host lists it there, its rules are those of a newer group just as well. They stay, and are named.
If it had one rule from two groups, its host has one flow. Revoking the rule that the first repair knew then closes it.
We first wrote that no repair could tell. An independent tester (a model) refuted that: the host's held agent still has each port's groups in its memory. Reading that has not been tried. Seed 9234 is an expected failure.

| Of 600 fresh simulated clouds, with 3 to 6 calls between the repairs | Clouds |
| --- | --- |
| The port still passes some traffic that the first repair had admitted and a tenant revoked. There it came from a rule of a group that the first repair did not know it to be in | 1 |
| It keeps a rule or member that was revoked from a group that the first repair did not tie to it, as far as we read such cases on earlier code | 8 |
| It loses traffic that the lost database, less the revocations, would pass | 3 |

We did not read those of the last two rows. Those like the last that we read on earlier code, and did not fix, were a rule that the port had twice, an edit of one of the repair's own groups, or a list that fitted two groups.
One more cloud crashed the simulation, as it had before.

**Cost.** For 20,000 groups of 300,000 ports, made up, the table took 5.4 s of processor time to write on busy cores, and is 21 MB of SQL. Under OVN there is none.

**Tests.** tests/openstack/test_random_groups.py and test_revocations.py, and real neutron in tests/real/cloud/revocations.py.
