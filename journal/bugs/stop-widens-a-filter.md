# A stop and a start put a value back on a filter's list

**Found by** an independent tester (a model). Fixed.

**How it shows.** A card's filter has the parameter `PORTS` twice, 22 and 25. An administrator removes 25 with `virsh update-device --live`. After `plan stop` and `plan start` the guest has both again.

**The promise.** Promise 1, and docs/machines.md: a stop is refused if the saved definition has "a device with fewer restrictions".

**Cause.** `_restrictions` in `hypervisor/hot_plugged.py` takes each parameter for a restriction, and lets the saved card have more. A list of what is allowed must be equal.

**Fix.** Each list of the running card's filter must be equal in the saved definition.

**Cost.** A stop is also refused if a value was added with `--config` alone, which looks the same.

**Test.** tests/real/machines/test_stop_widens_a_filter.py, with its control.
