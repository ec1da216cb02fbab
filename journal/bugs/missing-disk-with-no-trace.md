# The volumes of a missing disk that left no trace read as deleted

**Open.** A disk was mounted below a `folder` source's path, and went missing before any agent had seen it. No table of mounts or exports names it, and its mount point is gone or has other files.
Its volumes are then not in the folder, and read as deleted ones do.

**Why it stays.** Nothing on the machine tells that folder from one that never had a disk. [Volumes in a shared folder](../shared-folders.md) has the signs that the agent does heed. List such a disk in fstab.

**Test.** An expected failure in tests/machines/test_folders.py.
