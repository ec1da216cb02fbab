# The console keeps old answers, and calls them up to date

**Found by** an independent tester (a model), in Chromium. Fixed.

**How it showed.** A search did not find an address that had been reserved since the same search. An open queue never gained the item on unused reservations.
A standby read "Ready" for minutes after its backup had grown too old, and its charts' figures had no time. After an outage, an error stayed for five minutes.

**Cause.** Costly reads were repeated only when `status` or the newest decision changed. A reservation changes neither, nor does the passing of time.
A read rests ten times as long as it took, and that included 30 s of waiting for a store that was away.

**Fix.** Every answer ages after 30 s, and at once when the user comes to a page or searches again. The footer says "catching up" until the new one is in,
and otherwise gives the time of the oldest read. A read that failed across an outage is tried again after 4 s. The charts give their last sample's time.

**Cost.** A visible tab forks the store for each costly read every 30 s, still for at most a tenth of the store's time. A page that stays open can lag by that long.
A list of several pages still ages after five minutes, because each read of it takes a cursor.

**Tests.** tests/console/test_old_answers.py. The standby's page ages by the same code, and has no test of its own for it.
