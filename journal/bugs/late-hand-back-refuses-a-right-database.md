# A late hand-back refused a database that `compare` passed

**Found by** an independent tester (a model). Fixed.

**How it showed.** A customer had deleted a VM since. `handback --backup` asked for a `release`, which a standby refuses.

**Cause.** The command signed a generation first, under which that VM's address read `reserved`.

**Fix.** In standby it compares first, just as `compare` does.

**Cost.** After a late hand-back has stopped, `--again` still compares under its generation. `--cancel` first avoids that.

**Tests.** tests/handback/test_command.py. The tester's script is right now, and so is its control.
