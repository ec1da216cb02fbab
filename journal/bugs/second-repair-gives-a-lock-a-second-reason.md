# A second repair gives a locked VM a second reason for the same device

**Found by** [the oracle](../openstack-oracle.md), seed 6008, on Zed. Fixed.

**How it showed.** A VM had been resized to a newer flavor with a watchdog, and the first repair locked it for that. The second added that "its domain and record differ in hw_watchdog_action", which points to a rebuild.
Had the operator unlocked the VM to accept its record, that would have locked it again.

**Cause.** The first repair could not restore the flavor's extra specs. The second took that record for the VM's own, and the watchdog for a new image's.

**Fix.** A device that the earlier lock names is no new difference.

**Test.** tests/openstack/test_former_image.py.
