# A VM that was shelved again cannot be unshelved, and the report is silent

**Found by** an independent tester (a model). Fixed.

**How it shows.** The dump has a VM as shelved. It is then unshelved and shelved again, so nova deletes the first image of its disk and makes another.
After the repair it is neither locked nor named. Unshelving ends in `ERROR`: "the image … cannot be found". Its only disk is an image that no record names.

**The promise.** docs/openstack.md: "A value of the dump stays only if an old one is harmless."

**Cause.** `Servers._unreported` leaves an offloaded VM with the dump's `shelved_image_id`, and `repair/unconfirmed.py` lists no VMs.

**Fix.** No machine tells a VM that was shelved once from one that was shelved twice, and reading glance would be a feature. So each offloaded VM whose disk is an image is locked,
and the report names that image and the remedy. The lock is a safe value, which `restore-flags.sql` undoes: an ordinary doubt would lock them all again after a second repair's fresh dump.
If the VM is in doubt anyway, as while a host is silent, the lock outlasts that doubt.

**Cost.** Owners cannot unshelve such VMs until an operator has compared them with glance. VMs on volumes are not affected.

**Tests.** tests/openstack/test_kinds_and_marks.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
