# A power cut could undo what an agent keeps beside its credentials

**Found by** an independent tester (a model), by reading the code, for `generation.json`. A developer (a model) found the others.

**How it shows.** No power was cut. A record of the calls to `fsync` showed that these could be lost:

| File | Not synced | After a power cut |
| --- | --- | --- |
| `generation.json` | Its content and name | An agent that loses `memory` too could obey a replaced store (promise 1) |
| A revocation | Its name and folder | The revoked server is accepted until an honest one tells of it again |
| The credentials from an enrolment | Anything | A replaced signing key could count again |

**Cause.** The first was left unsynced on purpose, as a second copy. But one power cut takes both if `state` is not on a durable disk. The others were oversights.

**Fix.** Each is synced, with its folder. `memory`, `departures`, dnsmasq's bindings and a replica's `revoked` already were. What the operator's setup commands write is
still not synced, except a new signing key.

**Cost.** Two syncs for each generation that an agent saves, two more for each revocation, and six for an enrolment.

**Test.** `tests/agent/test_small_files.py`.
