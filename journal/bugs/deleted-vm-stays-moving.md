# A deleted VM stays `moving` although no event was lost

**Found by** a developer (a model), with 686 fresh seeds of the simulator. Five failed its check of progress in this way, and none in another. Open.

**How it shows.** A VM is deleted, and its host says so. It reads `unknown`, `moving`, until `abandon`. Before that, a migration of it was aborted (`aborts` 71000054 and 71000572),
or a host on its way was retired (`corners` 71000211, `losses` 71000027 and 71000238).

**Cause.** Not traced. We suspect the rule that [a migration does not run out of time](flight-outlasts-its-hold.md), which waits for word of its end.
The simulator was given no excuse for it.

**Test.** An expected failure in tests/ledger/test_aborted_then_deleted.py.
