# A new VM's address is shown on a deleted VM's port

**Found by** an independent tester (a model), with the runbook on real libvirt. Fixed before any release.

**How it showed.** A backup's VM was gone, `release --all` freed its address, and a new VM got that. `get`, `list` and the hand-back's export put the address on the deleted VM's port, which was another customer's.
The new VM had none, its owner's report lacked it, and `compare` passed a database loaded from that export.

**Cause.** A regression from [created-vm-never-changes](created-vm-never-changes.md). An ordered address is marked `unseen=port`, and every reader fills an unseen column from the backup's row for the same key.
That is right only once a backup has the new VM.

**Fix.** `ordered.stands` says whether the order is still a claim. Then the backup's row is an earlier holder's: reads and exports take nothing from it, `diff` shows the change of port, and `compare` accepts only the new port.

**Rejected.** Never filling the port would be simpler. But once the database has given the address to another VM, an export would take it from that one.

**Test.** tests/ledger/test_created_vm_after_the_hand_back.py asks each reader, and failed without the fix. The first attempt missed `compare`, which the test showed.

**Cost.** An export or a diff looks up the ordered addresses once more. Not measured.
