# A queue item had the last incident's assignee and note

**Found by** an independent tester (a model). Fixed.

**How it showed.** A rack was dark in two incidents. The second's item said "both PDUs are off, safe to attest".

**Cause.** Nothing cleared `operator.assigned`.

**Fix.** The hand-back does.

**Cost.** None.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
