# Every address of an OVN cloud reads `reserved` in every subnet

**Found by** the first run of [the whole recovery's benchmark](../whole-recovery.md).

**How it shows.** The agents are started together, as the checklist says. In a cloud of 6,123 addresses the queue then offered 6,354 for release, as
having no live port. 280 were such. The export had each live address a second time, under `*`, and no subnet with the same range could give it out.

**Cause.** A hypervisor's first scan came before the relay had read OVN. It could name no port's network, so it held each address under `*`.
The next scan placed them, and an address whose row has ended stays reserved until it is released. At size the relay reads for a minute or more, so every host is early.

**Fix.** A hypervisor with ports is blind until its relay's first answer. It waits while the relay says that it is reading, and otherwise for 5 minutes.

| Other way | Why not |
| --- | --- |
| Be blind until the relay answers, with no limit | A dark rack with the only relay would hide every VM of the cloud |
| Have the store forget a `*` row once its port's address is placed | It changes a rule of evidence, and 2,000,000 rows would still be sent, indexed and ended |

A relay that comes over 5 minutes late still leaves such rows. They are safe, and `rollcall release --all` frees them.

**Test.** tests/machines/test_first_answer.py.
