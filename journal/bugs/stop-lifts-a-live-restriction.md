# A stop and a start reconnect a quarantined guest, and make a read-only disk writable

**Found by** an independent tester (a model). Fixed.

**How it shows.** With `virsh --live`, an administrator sets a card's link down, gives it a stricter filter, or attaches a disk again as read-only.
`plan stop` and `plan start` both end as done. The guest then runs with its link up, its former filter, or a writable disk.

**The promise.** Promise 1: nobody approved those changes. docs/machines.md: a stop is refused if the saved definition has "a card in another form".

**Cause.** In `hypervisor/hot_plugged.py`, `_WIRING` compares neither a card's link nor its filter's name, and `save` compares only a disk's image.

**Fix.** The stop is refused if the saved device has another filter, or lacks a restriction of the running one: read-only, link down, isolated, or a filter's parameter.

**Cost.** The administrator must first save that change too.

**Test.** tests/real/machines/test_stop_lifts_a_live_restriction.py. Its controls make each change with `--persistent`.
