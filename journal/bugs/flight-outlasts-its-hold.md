# A deleted copy passes for a VM whose flight outlasts its hold

**Found by** the developer (a model) of [holds](../holds.md), as what they give up. Fixed, unless a migration has neither an id nor a destination, and outlasts a `gap_s` that the operator gave.

**How it showed.** A VM was on no host for longer than its source's `gap_s`. Around that time a twin or a stopped copy was deleted,
or the definition that it had left behind. The VM then read `absent`.

**Cause.** Only the hold knew the migration's id. Once it ran out, `Travels._was_seen_after` took any copy that was not surely earlier for the VM.
And a VM that left its definition behind had no row that ended, so nothing but the hold said that it had left.

**Fix.** The row that left keeps the id (`Ending.migration`), with no time limit. Until a host tells of the arrival with that id, a copy that came and went
is not the VM, and history keeps that row. A definition that was left behind, and has not run since, is never the VM, with or without an id.
Entries of 0.5.0 mark no row, so they replay as they did.

**What failed.**

- Matching only the landings that a report still lists. Five seeds of the simulator then left a deleted VM `moving`: its destination was cut off for longer than `gap_s`,
  or a live migration's source let go after the landing had expired. Agents now list a landing until a store has saved it, and for a minute more (`Holding.earlier`).
- Asking for the id of a copy that a session's first report has. An agent that was down at the arrival cannot know it, so each such VM would need `abandon` when it is deleted.
- Not counting a copy that went from `migrating-in` to `stopped`. A stopped VM migrates just so. It still ends no hold early.

**What is left.** A migration with no id and no destination, a source whose `gap_s` is a false 0, and a twin that comes while its host's agent is away.
There the reports of "it arrived and was deleted" and "a twin came and was deleted" are equal, so no rule can answer both rightly.
To answer `unknown` to both [was tried](../holds.md#what-failed): every VM that is deleted after a migration then needs `abandon`.
So was doubting only a copy that stood there from its host's first report. That keeps `a> call b!` with two copies `moving`. But a round trip between two reports
leaves the same rows, so two stories of a deleted VM in tests/ledger/test_moves.py then needed `abandon`. It needs [reports that tell each stay apart](round-trip-of-a-duplicate.md) first.

**Cost.** A deleted VM needs `abandon` if its script gave an id at the departure but not at the arrival, or if the only host that saw the arrival was retired before it told.

**With no id, but a destination.** The row that left keeps that too (`Ending.destination`), and no deleted copy counts until that host has had the VM, or is retired.
History keeps that host's row for as long as it keeps any other. A source with a `gap_s` of 0 marks nothing: under libvirt the destination has the VM first, so there is no flight.
Such a VM needs `abandon` if its whole stay at the destination went unseen, and it is deleted later. The 80 cases of `test_only_its_destination_ends_one_that_has_no_id` show the fix.

**With no `gap_s` in the settings.** The default of 300 s is nobody's word, so the agent now says when it uses that, and the row that left keeps it (`Ending.unbounded`).
No deleted copy then ends a flight with neither id nor destination, and each such VM needs `abandon` once it is deleted. Giving `gap_s` ends that for later flights.
Refusing settings without it would have stopped every agent that followed the manual of 0.6.0.

**Tests.** tests/ledger/test_long_flights.py crosses five departures with five copies and four pauses. Nearly all of the 100 failed before the fix. It has the expected failure too.
In tests/ledger/test_moves.py, four stories that ended `absent` after the hold now need `abandon`, and so does one with a retired host.
