# A refused late hand-back fenced every host and wiped the drift

**Found by** an independent tester (a model). Fixed.

**How it showed.** After exit code 3, `drift list` was empty until two more backups had come.

**Cause.** The command closed before it compared, and a new generation ends a standby's spell.

**Fix.** It compares first. A late hand-back that does begin returns to the spell that it interrupted, with its drift and its trial of the repair.

**Cost.** None.

**Tests.** tests/handback/test_command.py and tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
