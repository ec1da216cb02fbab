# Two routers that both permit a floating address in their filters read as a conflict

**Found by** an independent tester (a model), part: field.

**How it showed.** The backup calls the address `shared`. It reads `unknown` (`conflict`), is not given out, and keeps `cloud` from being complete.

**Cause.** Each `IP` parameter of a filter is claimed as the port's own, and libvirt has no way to call one shared.

**Fix.** The claims of a card whose definition names several addresses say `unseen = shared`. The ledger then takes `shared` from the backup's
row for that very port (`troubles.is_shared`), and judges such addresses again when the backup changes. A port that the backup does not list is still a conflict.

That first fix missed the finder's own case, whose backup calls the address shared and names no port. Such a row now speaks for every port that has none of its own
(`troubles.rows_for_holder`). Claims ask for that with `unseen = shared sharers`, so a log of earlier agents' reports means what it did. A card whose only address it
is still makes a conflict. With no backup row at all it stays one too: two filters that permit one address look the same whether that is meant or not.

Holding those addresses instead of claiming them was dropped: a VM with two of its own would then have neither `live`, and a true conflict on one would be hidden.

**Test.** `tests/export/test_shared_on_record.py`, and `test_two_routers_may_both_permit_an_address_that_the_backup_calls_shared` in tests/machines/test_unread.py.

**Cost.** Such an address is judged alone, not in a batch, if it has a trouble or a silent host. If the backup calls it shared, a true clash between those very ports is not shown,
or between any cards with several addresses if the row names no port.
