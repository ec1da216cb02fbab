# After a restore from a copy made while observing, a request is refused that has made its VM

**Open.** A wrong answer, for chosen request ids only. Found by reading the fix of [the same fault in standby](restored-from-standby.md), then reproduced in process.

**How it shows.** A copy is made under `rebuild --observe`. The rebuild follows, and a request with a chosen id is `created`. The store is restored from the copy,
and rebuilt, while that VM's host is silent. A repeat is `refused`. As in [a new store](../eras.md), it could also be granted again on a registrar's word, which was not tried.

**Cause.** `eras.begin` sets `may_hide_grants` only for a copy that has a generation or stands by. No agent objects: each lets any store observe, and then obeys its higher generation.

| Option, none of them built | Why not |
| --- | --- |
| Count every cold start while observing | After a mere power cut, a first rebuild would hold up every chosen id while a rack is dark |
| Count it if an agent remembers a generation | In a first rebuild they remember the old controller's. `Hello` does not say whose it is |
| Count it if that generation is above all that the copy had heard of | So may the old controller's be. And `rollcall restore` carries the lost history's highest over |
| Have `Hello` name the store that it remembers | The likely fix. It changes the agents' protocol, and the store must keep which generations its own history signed |

**Test.** `tests/ledger/test_restored_from_observing.py` is expected to fail. It asks the agent's real guards whether they would object.
