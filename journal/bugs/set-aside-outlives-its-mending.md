# What was set aside and mended hid a later difference

**Found by** an independent tester (a model). Fixed.

**How it showed.** A leftover copy was set aside, and deleted in an incident. A later duplicate of that VM counted as set aside, with the old reason.

**Cause.** It was taken back only two backups after it had gone, and not at all if its name came back meanwhile.

**Fix.** A hand-back takes back all. In standby, so does the first reading that misses the difference while every host reports. With a host silent it still takes two backups.

**Cost.** What is still there after an incident must be set aside again.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
