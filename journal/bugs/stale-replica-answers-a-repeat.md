# A replica with no quorum answers a repeat from old state, with an address that another VM has by now

**Found by** an independent tester (a model). Fixed.

**How it showed.** Under load, a request that had read `cancelled` twice went back to `uncertain` (`cancelling`), each time at a
replica that had just restarted. The test has a worse case. A reservation has two ports, and its VM is built with one.
One replica of three falls behind. The caller cancels, which frees the second address, and another request is `created` with it.
A repeat at a sound replica lists one port. A later repeat at the one that is behind answers `created`, with both addresses.

**The promise.** Reads are linearizable at every replica, and without a quorum only `status` answers (docs/promises.md, 2).
The same body is safe at any replica (docs/api.md). Here two requests are told at once that they have one address.

**Cause.** `provision` in `replica/store/service.py` answers from `node.world` when its write has not finished, or when a replayed
entry with that id has woken it. It asks a quorum only for `reserved`. But a saved `created` changes too:
`record` in `facts/requests/reservations.py` rewrites it when unused parts are freed.

**Fix.** Every answer to a reservation needs a quorum's word. A provision's saved outcome never changes, so any replica may give that.

**Cost.** Without a quorum, the repeat of a reservation gets 503.

**Test.** tests/outsider/test_stale_replica_answers_a_repeat.py
