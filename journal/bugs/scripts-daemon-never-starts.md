# A batch passed though a script's daemon never started

**Found by** an independent tester (a model). Fixed.

**How it showed.** `unhold` exited 0 and no daemon came back. Every batch passed.

**Cause.** A script stops reporting the daemon that it holds, so the store had no name to wait for.

**Fix.** The store notes a script's daemons when it sends the hold, and waits for those. One restored from before the hold, or whose hold was sent by 0.5.0, may not have the names.

The first version also looked for those names in `held` after a void signature, so a script's host never counted as held again. tests/outsider/test_daemons_of_a_script.py showed that.

**Cost.** A script's daemon that is not meant to return needs `--except`.

**Tests.** tests/handback/test_machines.py. The tester's script is right now, and so is its control.
