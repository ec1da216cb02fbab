# Volumes in a shared folder

**Problem.** A plain libvirt cloud keeps its disks on NFS, and needed a script to list them. A reservation with such a volume then failed, since the script could make no export.

**What a folder cannot tell** is who uses a file. So its volumes say `exports=unlisted`, and are free only once every hypervisor has answered. An export is a note that lasts a minute, as under RBD.

**The danger is two names for one file.** The node may call it `a.img`, while a hypervisor has it under another mount as the volume `a`, under a serial, or as a local file that is no volume. The node's volume then looks free.

| Option | Outcome |
| --- | --- |
| Trust the settings to agree | Lost. One slip gives a customer's disk to another |
| Ask QEMU's locks | They show only running guests, and cost a request for each file. Kept as a last check at the export |
| Compare inodes | Lost. A hypervisor must not touch a share in its scan, since a dead server would hang it |
| **Each hypervisor lists its disks' file names, and the store gives out no volume whose file has one** | Built. The last part of a path is the same under every mount |

A host that reports the volume as attached is exempt, so the usual rules decide there, and a multi-attach volume can be shared.

**The backup may know the file too,** under the path that hypervisors have, and for a stopped VM with no domain. The node's file joins a row on that node whose path ends in the file's own.
If the row names another node or none, that is a mere likeness. Nothing is joined, and the file is not given out.

**Cost.** A word in its host's `files` for each file disk, other than nova's and cinder's. They were first put among `bases`, but a new word there is a new doubt, and each grant of a volume goes through them all. A volume stays taken for a minute after its detachment, and for as long as any disk anywhere has its file's name.

**Doubts are of one file.** A link, a base, a data file or cinder's snapshot makes that volume count as in use. A header may be a guest's invention, but believing it can only withhold a volume.
A file that cannot be read may rest on any other. Doubting them all would close a whole share for one file's mode, so only that file is in doubt.
Subfolders are read, since leaving them out would make their volumes absent. For the same reason an empty local folder is taken for a share that is not mounted.

**Two holes** were found by an independent tester (a model). Hypervisors left nova's own disks out of `files`, but a node listed them, so a stopped VM's root disk could be reserved. One test now decides both sides, and the node doubts such a file.
And only `path` was checked for its mount, so the volumes of a missing disk below it read absent. The agent now heeds fstab, the NFS server's exports and the mounts that it has seen.

**A disk that none of those shows,** and that went missing before the agent started, leaves an empty folder like any other.

| Option | Outcome |
| --- | --- |
| Remember the mounts across restarts | Built, as files in `mounts-1`. Alone it does nothing for a first start |
| Doubt every empty subfolder | Lost. Each deletion of a VM's last disk would raise a doubt |
| **Doubt an empty subfolder unless this agent saw it being made or emptied** | Built. Its device and inode tell an emptied folder from an uncovered one, also on a server. `.keep` ends the doubt, and a folder that `name` rules out raises none |
| Remember the harmless ones too | Lost. A disk can come and go there while no agent runs |

A disk that no agent saw, that no table names, and whose mount point was removed or has other files, has left no trace on the machine. Its volumes are not in the folder, and [read as deleted ones do](bugs/missing-disk-with-no-trace.md).

**Reading.** Another process lists the folder, since a dead server can hold one for ever. Each scan looks at every file's inode. A header is read when its file is new, and again, if it was written, at an export or a whole reading.
With 90,000 files in memory, the first scan took 4.5 s of processor time, and later ones 2.8 s. A server adds its own time.

**Links outside the folder.** A stopped VM's disk may be a link on the share, outside the listed folder and under another volume's name. It was known by that name alone, so the file behind it was given out.
Now the process that reads headers also follows each unopened disk's links, and the name that it reaches joins `files`. A local link with a volume's name had the same hole.
A link that cannot be followed, on a share that hangs or is not mounted, puts `*` there. That withholds only folders' volumes. Making the host unsure would have withheld every volume of the cloud, for any stopped VM on a dead server.
It costs one more request to that process for each such disk at each scan.

**Tests.** tests/machines/test_folders.py, and tests/real/machines/test_shared_folders.py with a store and guests. No real NFS server was used.
