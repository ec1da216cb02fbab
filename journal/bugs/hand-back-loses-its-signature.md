# After a restore or a new generation, a hand-back told the wrong hosts as held

**Fixed** before any release.

**Found by** a developer (a model), from a note that a hand-back cannot hold its batch again after either.

**How it showed.** The hand-back did stop, since its signature names the generation. But:

- After a restore it named only the batch that the copy knew. Hosts that the lost history had released ran unnamed, and `--again` returned to standby without watching them.
- It advised `rollcall plan hold`, which a restored store refuses until `epoch advance`, and which also holds the batches that have passed.
- After that plan, it still called the batch not held.

| Option | Result |
| --- | --- |
| Let the signature hold in later generations | Not built. A copy from the middle of a finished hand-back would then pause a working cloud's daemons, unasked |
| Refuse `epoch advance` during a release | Not built. It does not help after a restore, and fencing may be urgent |
| **Stop, and name the hosts and the commands** | Chosen. The operator has just used the key, and is there |

**Fix.** Once the signature is void, the batch and every host still to come count as unheld, until their agents say otherwise in the new generation.
`to_hold` has the commands, and `plan hold --unwatched` takes just those hosts. A daemon that runs before its turn is still owed its watch.

**Limit.** A copy from before the release was signed knows of no batch. It reports running daemons as not fenced, like any incident's.

**Tests.** `tests/handback/test_void_signature.py`, all of which failed without the fix. The last of `tests/outsider/test_daemons_of_a_script.py` runs the printed commands.
