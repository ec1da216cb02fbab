# The feed gives a VM the backup's address although another customer's VM has it live

**Found by** an independent tester (a model). Fixed.

**How it showed.** On plain libvirt, a guest had 10.1.0.11 in the backup. Its filter now names 10.1.0.21, and a newer guest's names 10.1.0.11. The cloud is `complete`,
and `get` gives the address to the newer guest. The feed lists it for both. The JSON marks the stale one `from_backup`, like every true address of an unfiltered guest. The text does not mark it.

**The promise.** Promises 3 and 5. The feed is for billing and DNS, which would point one customer's name at another's VM. `from_backup` means "No machine shows it".

**Cause.** `Past._addresses` in queries/feed/past.py adds all of the backup's addresses for a port with `unseen=ips`, and never asks whether another port claims one.

**Fix.** The feed leaves out an unshared address that another port claims at that log position. It tells of the first VM again when such a claim begins or ends.

**Cost.** One lookup in the backup for each address that changes.

**Test.** `test_the_backups_address_leaves_a_vm_once_another_has_it_live` in tests/ledger/test_feed.py, on rows made from domains' XML.
