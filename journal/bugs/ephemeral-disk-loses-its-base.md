# nova erased the base of a running guest's ephemeral disk

**Found by** an independent tester (a model). Fixed.

**How it showed.** A newer VM had an ephemeral disk of 1 GiB, and its flavor allowed 2. The repair recorded 2, and nova's image cache erased `_base/ephemeral_1_…` under the guest.

**Cause.** The size was guessed from the flavor. The cache keeps only the bases whose sizes the mappings name.

**Fix.** repair/local_disks.py reads each size from the name of the disk's base. Several ephemeral disks with no base, or a base of another name, lock the VM. `verify` compares them too.

**What lost.** Locking every VM whose disk has no base, which is all of them on Ceph or LVM. A single such disk gets the flavor's size. It has no base to lose, and by nova's source too large a size only grows it at a move.

**Test.** tests/openstack/test_values_that_act.py.

**Rerun.** The tester's script and its control are right on real services. To save time, several scripts' stories shared a cloud.
