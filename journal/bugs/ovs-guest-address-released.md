# A running guest's address is released under Open vSwitch

**Found by** an independent tester (a model), who tried clouds that are not OpenStack. Fixed.

**How it showed.** A plain guest ran on Open vSwitch, with the address that the backup gave its port. The backup's port read as gone, `release` freed its address, and a new VM got it.

**Cause.** libvirt invents an `interfaceid` for a card that has none, and the agent reported it as the port's id. Its host could not see the card's address, and that passed for having none.

**Fix.** Only a manager's id, or one in the site's own metadata, counts as true. Any other is [joined by VM and MAC](../made-up-ids.md). A port whose host cannot see its addresses keeps the backup's.

**Cost.** Those addresses stay held while the port lives, even if the guest has given one up.

**Test.** tests/ledger/test_made_up_ids.py, and tests/real/machines/test_plain_cloud.py.
