# An old site's removal hid a new site's replica

**Found by** an independent tester (a model). Fixed.

**How it showed.** An agent never dialled the new replica 3.

**Cause.** Enrolment left `credentials/directory` in place.

**Fix.** Enrolment under another authority removes it.

**Cost.** None known.

**Tests.** tests/agent/test_failed_saves.py.
The tester's script and its control now pass.
