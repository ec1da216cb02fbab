# A replica that missed an override serves revoked clients

**Found by** an independent tester (a model). Fixed.

**How it showed.** A replica was paused through an override that lost five revocations. The operator then revoked a client and a token, and the log was compacted. The replica woke and took the new history's snapshot.
It answered the revoked client with current data, and enrolled agents with the revoked token.

**Cause.** The store told its other processes of revocations when their number changed, or grew. A snapshot of another history can bring other ones, and as many or fewer.
Five places made that test: for the API, the front, the gateways, and the two files.

**Fix.** All five use `common/growth.py`, which notices that the collection was replaced.

**Test.** tests/api/test_bridge.py, with fewer, as many and more. The first two failed without the fix.

**Cost.** The revocations are sent once more after each snapshot that a replica takes from another.
