# A power cut between a restore and its advance made a moving VM `absent`

**Found by** an independent tester (a model), by reading [the fix for lost departures](restore-loses-a-departure.md).

**How it showed.** In a ledger test: after a restore, a host reports that a VM has vanished. The store starts cold again, and then the epoch is advanced. The VM read `absent`, although it may be between hosts.

**Cause.** `stays.note_loss` looked only at stays that had ended since the last cold start.

**Fix.** It takes every stay that is marked `in_a_loss`. A cold start clears those marks only if every agent had vouched for the one before, and none had objected.
The marks hang on `Opened.wary`.

**Test.** `test_a_further_cold_start_ends_the_doubt_only_if_every_agent_had_vouched` in `tests/ledger/test_lost_departures.py`. It was not shown on real processes.

**Cost.** One pass over the stays at a cold start. While an agent stays silent, an early advance turns a VM `moving` that vanished across any power cut since, not only the last.
