# A request was told created, and later something else

**Found by** an independent tester (a model). Fixed.

**How it showed.** After a power cut, one request was `created` on one host and then on another. Once, under load, `created` became `lapsed`.

**Cause.** For a request of an ended era, a replica answered from the reports, and nothing had saved that. A stopped VM counts only while it exists, so its deletion undid the answer. The test forces that order, with the job open and with it lost.

**Fix.** The replica puts what it found in the request's entry. The first such entry is the outcome, and only a saved `created` is told.

**Not shown.** The load's own run cannot be replayed, so that it took this path is inferred from its record.

**Cost.** One write for the first repeat of such a request.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `created_changes_its_host` ran right afterwards, unadapted, and so did its control.
