# What keystone revoked after the dump works again

**Found by** an independent tester (a model), by reading. Open. A second one objected to calling it no wrong answer: a password, a role, a credential or an image share that returns is access, as a deleted firewall rule is.

**Cause.** keystone and glance keep these in their databases alone. A cloud in which one was revoked and a cloud in which it was not give the same dump and the same reports.

**Why it is not withheld, as rules are.** The repair withholds a rule only where no running VM depends on it, and hosts confirm all the others. No host confirms any password or role, so the same course would withhold them all.

| Option | Why not |
| --- | --- |
| Expire every password | keystone lets the holder of an expired password set a new one with it, so that shuts out nobody |
| Remove every password, role and credential | It locks out every customer, and the services that the hand-back needs, to undo a few days' revocations. Each would have to prove who they are to a person |
| Read keystone's notifications or its revocation events | The first are not kept, and the second are rows of the lost database |

**What helps.** Every report says so, and so does the checklist. Binary logs have the truth, and the repair writes nothing in these two databases, so a replayed copy of them can be loaded whole.

**Test.** An expected failure in tests/openstack/test_values_that_act.py.
