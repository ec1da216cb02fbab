# A migration that is aborted while its destination's agent is down keeps a deleted VM `moving`

**Ended by [holds](../holds.md).** The restarted agent's doubt runs out, and the deletion was seen.
Its stories now pass, in `tests/ledger/test_moves.py` or the tests named below. The rest describes the count that holds replaced.

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A VM migrates once with no id. During a second migration the destination crashes, and comes back without its `migrating-in` copy. The VM
runs on at the source, and reads `live`. When it is deleted, with a cause, it reads `moving` and the cloud `open`, until `abandon`.

**The promise.** 6. [The aborted migration](moves-that-never-end.md) is off the known issues, and a crash of the destination is an ordinary cause of one.

**Cause.** `stays._follow` sets `ABORTED` only for a passage with a `mark`, which those of `take_untold` lack. That may be meant, since the copy could have
landed unseen. But the source reported the VM throughout, and `running` again.

**Open. A fix was tried and undone.** It let the source's evidence decide. When a VM went from `migrating-out` back to running, and just one copy had
come in elsewhere meanwhile and not landed, that copy was no rival. But an abort says nothing of what the destination does next. While its agent is down,
a retry can land there and leave again, unseen. If a twin is deleted meanwhile, the count takes that for the arrival, and the living VM read `absent`:
`a=migrating-out +c=migrating-in a=running kill:c a> c=running c? start:c +b b!`. This was shown on the ledger with the agent's real inventory, not on
separate processes. A needless `abandon` is the lesser harm. Dropping the need for a mark has the same fault.

**Test.** `tests/outsider/test_abort_while_down.py`, which passes if the destination's agent sees the copy go. `tests/ledger/test_order_of_stays.py` has
the stories that a fix must leave `moving`. It also has an abort whose destination is then retired, which needs `abandon` for the same reason.
