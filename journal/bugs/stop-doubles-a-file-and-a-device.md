# A stop saves a disk twice if one definition has its path as a file and the other as a device

**Found by** an independent tester (a model), as a lead from the code. Fixed.

**Cause.** `hot_plugged` took `file=` and `dev=` for different images.

**Fix.** The stop is refused, as for other disks that may be one image.

**Cost.** The saved definition must be corrected first.

**Test.** tests/machines/test_hot_plugged.py.
