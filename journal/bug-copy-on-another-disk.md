# A cloned container passes for the first, whose VMs then read `absent`

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** Two containers run under one kernel, each with a copy of one agent's folder on a file system of its own. The first is silent
when the second starts. The second takes over its rows. The first one's running VM reads `absent`, and its volume is given to a new VM.
The test uses two fresh `tmpfs` mounts. Snapshots of one disk keep their inode numbers too, but were not tried.

**The promise.** 4 and 5. [The manual](../docs/evidence.md#a-second-machine) says that under one kernel only "the very same" folder is the same machine.

**Cause.** `agent/place.py` names the credentials' folder by its inode alone, and `Place.is_same_machine` takes equal folders as proof, although `home`, which has
the device, differs. Inode numbers repeat between file systems.

**For a fix.** A container's restart keeps its mounted credentials but may get another `home`, and must still need no command. So the folder needs its own device.
Stored places have none. The number of a device can be used again once it is unmounted.

**Test.** `tests/outsider/test_copy_on_another_disk.py`. It passes if one more file shifts the copy's inode numbers.
