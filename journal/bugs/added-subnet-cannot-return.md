# A subnet that a restore has lost cannot be added again

**Found by** an independent tester (a model), on libvirt. Fixed.

**How it shows.** Save a snapshot, run `subnet add extra`, provision in it, and restore. A provision now gets "No subnet extra is known", and `subnet add extra` gets
"Subnet id extra is in use". The queue says nothing of it, the cloud reads `complete`, and an export lacks the subnet.

The range can be added under another id, and its live addresses are then refused as they should be. But callers must change to that id, and the older addresses stay under the lost one.

**Cause.** `add_subnet` refuses any id that a reported address names, also if nothing describes that subnet.

**What ended it.** `subnet add` takes such an id if the range has all its reported addresses. The subnet gets no seal, and the attribute `used_before`,
since two other rules took any added subnet for new. So a grant needs a roll call of its reach.
Once every host has answered, the queue offers the command for any undescribed subnet in which a port of Rollcall's has an address.

**Tests.** The last two in tests/ledger/test_after_a_snapshot.py.
