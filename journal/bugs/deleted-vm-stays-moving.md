# A deleted VM stays `moving` although no event was lost

**Found by** a developer (a model), with 686 fresh seeds of the simulator. Five failed its check of progress in this way, and none in another. Fixed for retired hosts, and open for aborts.

**How it shows.** A VM is deleted, and its host says so. It reads `unknown`, `moving`, until `abandon`. Before that, a migration of it was aborted (`aborts` 71000054 and 71000572),
or a host on its way was retired (`corners` 71000211, `losses` 71000027 and 71000238).

## A retired host

**Cause.** [A migration does not run out of time](flight-outlasts-its-hold.md), but waits for word of its arrival. In all three seeds the only host that could give that word was retired.

**Fix.** The row that left keeps its destination. Once that host is retired, no word is awaited: the operator has written off whatever went there, and the store waits out its `gap_s`.
A later copy then counts as the VM, as it does after a migration with no id. A VM that was never seen again still needs `abandon`.

**Tests.** `test_no_word_is_awaited_from_a_destination_that_is_retired` in tests/ledger/test_long_flights.py. The three seeds pass.

## An abort

**Cause.** A stopped VM goes to `migrating-out`, and back to `stopped` when the migration is aborted. A migration that succeeds and leaves the definition behind looks just so.
The destination's copy, which came and vanished, does not tell them apart: a first try may have failed, and a second be on its way to a third host.

**Why no rule mends it.** The two stories give the store the same log, and in the second the VM lives. To answer `absent` would bring back
[the wrong answer](flight-outlasts-its-hold.md) for a deleted definition, so the doubt stays. It costs one `abandon`, and only with a source whose `gap_s` is not 0.
In seed 71000054 the VM then migrates and returns between two reports, which [leaves no trace](round-trip-of-a-duplicate.md) in its rows.
The simulator has been given no excuse, so both seeds still fail.

**Tests.** tests/ledger/test_aborted_then_deleted.py plays the second story, and has the first as an expected failure.

## A round trip of a stopped VM

**Found by** an independent tester (a model). A VM migrates, is stopped, and is moved back between two reports of its first host. Its row there goes from `migrating-out` to `stopped`, like a definition left behind, so its deletion counted for nothing.

**Fix.** That host has told of the second migration's arrival. So the deletion there now accounts for the migrations that have landed. One that has not landed stays in the air.
The first try let it account only for the second migration, which left the first one open.

## A part that moves with a living VM

**Found by** the same tester. A VM goes away and comes back while its host's agent is down, and later loses a volume. The attachment reads `moving`, and the queue had no item.

**Cause.** The store saw the VM leave the other host, and never saw it arrive. The one that lives may be a twin, so `unknown` is right. But a move came into the queue only after five minutes.

**Fix.** If a host has the VM, and no agent holds its departure any more, the item with `abandon` comes after 10 s.

**Tests.** The last three in tests/ledger/test_long_flights.py.

## Later seeds

Of 1,041 fresh seeds, three failed so. Each fails alike on older code, gives no wrong answer, and needs one `abandon`. None is fixed, and the simulator has no excuse for them.

| Seed | What the store had |
| --- | --- |
| `close` 651456070836, `medium` 651456070930 | A host's first report told of a departure with a destination and no id. History no longer had any row of the VM at that destination, so the arrival is awaited for ever. The simulator trims within a second. A real store needs 100,000 ended rows, so this may be what was [seen under heavy churn](not-reproduced.md) |
| `losses` 651456070938 | A stopped VM made a round trip between two reports, and the store was restored before it heard of the second arrival |

Four older ones still fail too. In `aborts` 760599628342 it is the abort above. In `losses` 2648060125 a VM returned, stopped, between two reports, and in `losses` 473692534131 it passed through a host that was then retired unheard.
`losses` 2648060073 was not traced: its VM had landed, with no fault, before it was stopped and deleted.
