# After an upgrade from 0.3.0 or earlier, no address is given out

**Found by** the upgrade tests, after [the fix for forgotten steps](every-record-of-a-step-is-lost.md). Fixed before any release.

**How it showed.** Every subnet was blocked until `abandon HOST`, for each host.

**Cause.** Those agents kept no list of their creates, so the list began after the cold start, as that of a host which has lost its memory does. That had held back only plans, and now held back addresses too.

**Fix.** An agent that remembers a position from before the cold start, and accepts the store within the same generation, has had no step from another history. It is not doubted.

**Tests.** tests/outsider/test_upgrade.py, test_upgraded_decisions.py and test_upgraded_request_makes_one_vm.py. At least nine cases failed without the fix.

**Cost.** None.
