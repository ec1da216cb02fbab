# An agent of 0a492a1 is admitted, although it tells of no pending step

**Found by** an independent tester (a model). Fixed.

**How it showed.** The replicas ran this code, and two agents were still of 0a492a1. They were admitted, and read `covered`. A `start`
on a ended uncertain, and the store was restored from an earlier copy. A start of the rival copy on b was then sent. With this code's
agents it is refused.

**The promise.** docs/upgrading.md: a link's version changes with its messages, and "ends that differ refuse each other, and log what
to install". The brief's promise 5: a VM runs twice.

**Cause.** `Report.pending` and `Hello.store` were added with defaults, and the agent's link is still version 4. So the store takes an
old agent's silence for "nothing is pending". By reading, `REPORT_FORMAT` is also still 2, although rows gained `message_bus`
and `unseen = port`.

**Fix.** The links' versions were raised. No release had this bug.

**Cost.** Agents must be upgraded with the replicas.

**Test.** tests/outsider/test_agent_of_0a492a1_is_admitted.py
