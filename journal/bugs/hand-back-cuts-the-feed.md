# The return to standby drops the changes that a reader of the feed has yet to read

**Fixed** before any release. Billing could miss VMs that Rollcall made.

**Found by** an independent tester (a model).

**How it shows.** A reader is down or behind when the hand-back ends. Its cursor then gets `history-replaced`, with a message that blames a restore, a new backup or `match`.
None of those happened. It is told to begin again with no cursor, and that gets `not-rebuilt`. docs/feed.md names no end of the feed.

**Cause.** `missing.remember` drops the feed's notes once the store has no generation.

**Fix.** The notes stay until the standby takes another backup, or history passes them. A reader gets all up to the hand-back, and then `feed-ended`.

**Test.** `tests/handback/test_feed_ends.py`.
