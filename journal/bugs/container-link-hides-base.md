# An absolute link in libvirt's container hides a disk's base

**Found by** an independent tester (a model). Fixed.

**How it showed.** The images folder was such a link. The volume under a stopped VM's overlay was given to a new VM.

**Cause.** Under /proc/PID/root the kernel follows an absolute link from the caller's root. The file seemed missing, and so without a base.

**Fix.** `paths.seen_by` follows links as the process would. libvirt's and OpenStack's files all go through it.

**Cost.** One `readlink` for each part of such a path.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `container_link_hides_base` and its control pass.
