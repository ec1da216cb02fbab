# RBD images of format 1 read `absent`

**Found by** an independent tester (a model). Fixed.

**How it showed.** Two did, one of them in use, with the cloud `complete`.

**Cause.** Images went by id, which those lack. One that could not be opened was dropped.

**Fix.** They go by name. Any image that cannot be opened and is still listed is a volume of unknown size that counts as in use.

**Cost.** A second listing in a scan that meets such an image.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `rbd_format_1_reads_absent` and its control pass.
