# After an upgrade from 0.3.0 or earlier, no address is given out

**Found by** the upgrade tests, after [the fix for forgotten steps](every-record-of-a-step-is-lost.md). Fixed before any release.

**How it showed.** Every subnet was blocked until `abandon HOST`, for each host.

**Cause.** Those agents kept no list of their creates, so the list began after the cold start, as that of a host which has lost its memory does. That had held back only plans, and now held back addresses too.

**Fix.** A host whose last report is from such an agent is not doubted, as in 0.5.0.

**What failed.** We first spared only an agent that remembered a position from before the cold start. An upgrade through a storm of faults, in which agents lose their state, still needed a person.

**Tests.** tests/outsider/test_upgrade.py, test_upgraded_decisions.py and test_upgraded_request_makes_one_vm.py. Sixteen cases failed without the fix.

**Cost.** If a store of 0.3.0 or earlier is restored and upgraded at once, a step that its lost history left queued is not held back. No record of it exists.
