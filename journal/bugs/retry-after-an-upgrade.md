# A failed create cannot be tried again after an upgrade

**Ended by [eras](../eras.md).** The retry has a port of its own, and the old binding is a leftover.
The tests are in `tests/ledger/test_eras.py`. What follows describes the earlier rules.

**Found by** an independent tester (a model), part: the newest fixes to the ledger. It was seen twice on real processes.

**How it shows.** On commit 031e453 a create fails and leaves its binding, and a snapshot is taken. After the upgrade, a new request for that VM id is `uncertain`, with
`history-lost`, although every host answers. With no snapshot it is `created`. Nothing is made twice, and a new VM id works.

**Cause.** It is a cost of [doubting every binding that this history did not order](lost-vm-made-beside-its-binding.md). Earlier builds did not record which they had ordered,
so their snapshots cannot tell a failed create's binding from that of a VM between hosts.

**Open.** No fix was tried. The changelog gives the step. By reading, hosts whose migrations overlap, as under libvirt, are exempt.

**Test.** `test_nor_one_that_an_earlier_version_ordered_in_vain` in tests/ledger/test_lost_request.py, expected to fail.
