# A subnet that a restore has lost cannot be added again

**Found by** an independent tester (a model), on libvirt. Open.

**How it shows.** Save a snapshot, run `subnet add extra`, provision in it, and restore. A provision now gets "No subnet extra is known", and `subnet add extra` gets
"Subnet id extra is in use". The queue says nothing of it, the cloud reads `complete`, and an export lacks the subnet.

The range can be added under another id, and its live addresses are then refused as they should be. But callers must change to that id, and the older addresses stay under the lost one.

**Cause.** `add_subnet` refuses any id that a reported address names, also if nothing describes that subnet.

**What would end it.** Let the operator describe such a subnet, with no seal, since its range has been used. The queue would offer that.

**Test.** The last in tests/ledger/test_after_a_snapshot.py. In its control the lost subnet has no VM.
