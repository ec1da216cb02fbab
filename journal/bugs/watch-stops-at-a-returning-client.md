# The hand-back stops when Ceph lists a returning host's client again

**Found by** [the oracle](../openstack-oracle.md), seed 6021, on 2026.2 under OVN, with a dark host. Fixed.

**How it showed.** The second hand-back stopped while it watched the storage node: a volume's export to the host that had been dark "is new". That host's guest had had the volume all along.

**Cause,** as far as the logs show. Ceph drops a watcher that is cut off, and QEMU registers again some time after the link is back. That fell into the storage node's watch, and lasted.

**Fix.** An export to a host that itself reports the volume as attached opens nothing new, so the watch passes it. One to any other host still stops it.

**Test.** tests/handback/test_causes.py.
