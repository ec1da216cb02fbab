# An RBD image that a VM has open reads absent if it is in the trash or ends in `.base`

**Found by** an independent tester (a model). Fixed.

**How it showed.** A VM runs on `volume-db.base`; or its image is moved to Ceph's trash, which Ceph allows while it is open. The volume reads `absent`
beside its `live` attachment. The cloud is `complete` and the queue is empty, so nothing warns that a running VM's disk is in the trash.

**The promise.** A thing reads `absent` only if it is proven gone. What a source cannot place is a doubt.

**Cause.** `Pool.read` in agent/machines/storage/ceph.py drops every name that ends in `.base` or `.deleted`, whatever precedes it, and the probe does
not list the trash. The store sees no contradiction in a live attachment of an absent volume.

**Fix.** The probe lists the trash too. An image there, or one that ends in `.deleted` or `.backup.base`, is a volume while another machine watches it.
Any other name is a volume's. One in the trash has `in_trash`.

**Cost.** Those images take their turns to be opened.

**Test.** tests/real/machines/test_rbd_image_in_use_reads_absent.py, with its control.
