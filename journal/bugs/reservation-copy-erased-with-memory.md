# A damaged `memory` file erases a host's reservations

**Found by** an independent tester (a model).

**How it showed.** After a restore of the store, the reserved address was given out.

**Cause.** The agent read its reservations only with a sound memory, and its next save replaced them.

**Fix.** They are read by themselves, told to the store, and carried into the new memory.

**Tests.** tests/outsider/test_reservation_outlasts_its_folder.py, seen to fail without the fix. The tester's script, unchanged,
is now right, and so is its control.

**Cost.** None known.
