# Two guests that were started alike read as one

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two QEMUs on one host had one UUID and one volume. The cloud was `complete`.

**Cause.** Their rows were equal, and became one.

**Fix.** Each one's `launcher` then names its process, so the store sees a conflict.

**Cost.** None.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `twin_guests_read_as_one` and its control pass.
