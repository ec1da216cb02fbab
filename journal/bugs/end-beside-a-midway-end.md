# A VM that ends on both sides of a migration stays `moving`

**Ended by [holds](../holds.md).** The source's hold runs out, and the VM was seen again on its destination.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** a developer (a model), while deleting the flags that kept old log entries' meaning. Two stories in
`tests/ledger/test_lookalikes.py` passed only because the tests' gateway opened connections without those flags. No real gateway
of 0.4.0 did, so that release has the fault too.

**How it shows.** A VM vanishes from its source with no cause in mid-migration. Its copy on the destination is deleted before it
has run, or vanishes as well before the source has told of its end. It reads `moving` until `abandon`.

**Cause.** A copy that never ran, or whose end is not known to be the later one, may be what an aborted migration left. So it
cannot be the arrival. Holds for departures would end this with no counting.
