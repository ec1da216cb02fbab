# Two routers that both permit a floating address in their filters read as a conflict

**Found by** an independent tester (a model), part: field.

**How it showed.** The backup calls the address `shared`. It reads `unknown` (`conflict`), is not given out, and keeps `cloud` from being complete.

**Cause.** Each `IP` parameter of a filter is claimed as the port's own, and libvirt has no way to call one shared.

**Fix.** The claims of a card whose definition names several addresses say `unseen = shared`. The ledger then takes `shared` from the backup's
row for that very port (`troubles.is_shared`), and judges such addresses again when the backup changes. A port that the backup does not list is still a conflict.

Holding those addresses instead of claiming them was dropped: a VM with two of its own would then have neither `live`, and a true conflict on one would be hidden.

**Test.** `tests/export/test_shared_on_record.py`, and `test_two_routers_may_both_permit_an_address_that_the_backup_calls_shared` in tests/machines/test_unread.py.

**Cost.** Such an address is judged alone, not in a batch, if it has a trouble or a silent host. If the backup calls it shared, a true clash between those very ports is not shown.
