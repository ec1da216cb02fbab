# A `uuid` that is not the domain's ends every likeness of a VM

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** The backup's `uuid` is the panel's own, or the guest was reinstalled under a new one. On real libvirt, VM 107 read `absent` while a guest
on its host had its MAC, address and volume, and that guest had no owner. Only its port was offered to `match`. In the ledger, with
the same name and no MACs in the backup, the queue was silent, and `release` let the running guest's address be given out.

**The promise.** docs/backups.md says that a name or a MAC keeps the backup's VM `unknown`, with its addresses, and names no exception.

**Cause.** `Lookalikes._note_vm` drops each sign if the backup has any other UUID for the VM, even if no UUID of that column fits any domain.

**Fix.** A value that only the backup gives proves no absence. Another UUID no longer ends a likeness. It only keeps `match --all` from joining the pair,
since a new customer's guest may have an old name.

**Cost.** A guest that has a deleted VM's name or MAC needs `match --all --new`, and a reinstalled one a `match` of its own.

**Test.** In `tests/ledger/test_plain_hosting.py`: `test_a_guest_with_the_name_of_a_backups_vm_keeps_its_address`.
