# A stop and a start reconnect a quarantined guest, and make a read-only disk writable

**Found by** an independent tester (a model). Open.

**How it shows.** With `virsh --live`, an administrator sets a card's link down, gives it a stricter filter, or attaches a disk again as read-only.
`plan stop` and `plan start` both end as done. The guest then runs with its link up, its former filter, or a writable disk.

**The promise.** Promise 1: nobody approved those changes. docs/machines.md: a stop is refused if the saved definition has "a card in another form".

**Cause.** In `hypervisor/hot_plugged.py`, `_WIRING` compares neither a card's link nor its filter's name, and `save` compares only a disk's image.

**Test.** tests/real/machines/test_stop_lifts_a_live_restriction.py. Its controls make each change with `--persistent`.
