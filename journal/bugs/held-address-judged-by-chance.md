# Whether a held address moved with its port depended on when the replica had last judged it

**Found by** the ledger's fuzzer (`test_no_way_of_judging_finds_anything_else`), when another change shifted one of its stories.

**How it showed.** Two ledgers with one log differed: one called the address `moving`, and the other did not.

**Cause.** A row that ends with no cause is judged again only if its key is noted. An address that a host merely holds for a port
in flight was noted only once that row had ended.

**Fix.** It is noted while the row stands, too.

**Test.** `tests/ledger/test_held_in_flight.py`.

**Cost.** None.
