# A log of a later format was restarted for ever

**Found by** an independent tester (a model). Fixed.

**How it showed.** The replica never exited with `unknown-format`.

**Cause.** The reader raised `BadInput`, for which the supervisor does not stop.

**Fix.** It raises `UnknownFormat`.

**Cost.** None known.

**Tests.** tests/log/test_storage.py.
The tester's script and its control now pass.
