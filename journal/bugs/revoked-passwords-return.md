# What keystone revoked after the dump works again

**Found by** an independent tester (a model), by reading. Fixed where binary logs survive. A second one objected to calling it no wrong answer: a password, a role, a credential or an image share that returns is access, as a deleted firewall rule is.

**Cause.** keystone and glance keep these in their databases alone. A cloud in which one was revoked and a cloud in which it was not give the same dump and the same reports.

**Why it is not withheld, as rules are.** The repair withholds a rule only where no running VM depends on it, and hosts confirm all the others. No host confirms any password or role, so the same course would withhold them all.

| Option | Why not |
| --- | --- |
| Expire every password | keystone lets the holder of an expired password set a new one with it, so that shuts out nobody |
| Remove every password, role and credential | It locks out every customer, and the services that the hand-back needs, to undo a few days' revocations. Each would have to prove who they are to a person |
| Read keystone's notifications or its revocation events | The first are not kept, and the second are rows of the lost database |

**With binary logs,** `backup merge` revokes them again. We had advised loading a replayed keystone whole, which would undo whatever had been revoked since the recovery.

| Choice | Why |
| --- | --- |
| A deleted user or project is disabled | Rows made since the recovery may refer to it |
| A newer password beats its user's own change since the recovery | Whoever made that change knew the revoked one. An administrator's reset stays |
| A revocation event goes with it | Or a token got with the revoked password would last its hour |
| No newer user, role or share is added | Their numbers may have been given out again, and their lack opens nothing |

An independent tester (a model) found three faults in the first version. It made a `queued` image `active` with no data, so now only a deactivation or its end is copied.
One changed column kept back the other, so each has its own statement. And revoked tokens were left out.

**With no logs** the two clouds above differ in nothing that Rollcall reads. We first wrote that no system could tell them apart, but an independent tester (a model) pointed out that keystone's and glance's web servers log each deletion. Every report says so, and so does `recover` as it ends.
Nor can the merge tell what was done with a revoked password between the recovery and itself.

**Tests.** tests/real/machines/test_merge.py, and real keystone and glance in tests/real/cloud/revocations.py.
