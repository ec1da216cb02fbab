# A cloned container passes for the first, whose VMs then read `absent`

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** Two containers run under one kernel, each with a copy of one agent's folder on a file system of its own. The first is silent
when the second starts. The second takes over its rows. The first one's running VM reads `absent`, and its volume is given to a new VM.
The test uses two fresh `tmpfs` mounts. Snapshots of one disk keep their inode numbers too, but were not tried.

**The promise.** 4 and 5. [The manual](../../docs/evidence.md#a-second-machine) says that under one kernel only "the very same" folder is the same machine.

**Cause.** `agent/place.py` names the credentials' folder by its inode alone, and `Place.is_same_machine` takes equal folders as proof, although `home`, which has
the device, differs. Inode numbers repeat between file systems.

**Fix.** The folder is named by device, inode and the file system's id, since a device's number is used again once it is unmounted. `home` keeps its form,
because stores hold it, and gains the file system's id in a field of its own. A container that keeps its mounted credentials is still the same machine.

**Cost.** Two calls of `statvfs` at start.

**Test.** `tests/outsider/test_copy_on_another_disk.py`. It passes if one more file shifts the copy's inode numbers.
