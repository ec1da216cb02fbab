# After a hold of a day, a released nova-compute erases other hosts' base images

**Found by** an independent tester (a model), with nova's own cache task on Zed, 2025.1 and 2026.2. Fixed.

**How it showed.** Two hosts shared nova's folder of instances. After a hold of 23 hours, the first to be released kept the base image of the other's guest. After 25 it erased it.

**Cause.** The task (`_run_image_cache_manager_pass`) asks the database only for the VMs of hosts whose entry in `compute_nodes` is under a day old (virt/storage_users.py).
It erases every other image whose file is a day old, or an hour for a resized one (virt/libvirt/imagecache.py). A held, dark or excepted host renews neither.

| Option | Outcome |
| --- | --- |
| Each agent keeps touching its own guests' bases | The tester's proposal. Dropped: a dark host's agent may be dead, and a scan would write to the machine |
| Renew every entry in `compute_nodes` at the release | Dropped. It lapses a day later, while a host is still dark |
| Set `remove_unused_base_images` | Dropped. It changes the site's settings, and nothing would set it back |
| **Date every entry a year ahead** | Built. nova's test is `now - entry < a day`, and each host overwrites only its own entry, so that ends by itself |
| **Date every image a year ahead** | Built too. The repaired database lacks a dark host's newer VMs, so no entry protects their images |

It is done in nova's root, as its user and under its own lock, within the signed hold and again before the release. Local storage with one user is left alone.

**Cost.** Unused images stay for a year, unless someone touches them. A release is refused while the file server does not answer in 6 s.

**A second hole.** nova sets back the date of an image that a known VM uses. If all such VMs were then deleted, and a day passed, it erased the image although a dark host's VM that the database lacked rested on it.

| Option | Outcome |
| --- | --- |
| An immutable flag, or another owner in a sticky folder | Dropped. NFS has no such flag, nova's own `utime` would fail, and nothing would set either back |
| A hard link elsewhere | Dropped. It keeps the data but not the name, so the guest's next start fails |
| Read every folder's disk for its base | Dropped. Each of 4,000 agents would open 120,000 files |
| **Date the images anew every ten minutes, while an entry in `compute_nodes` is still ahead** | Built. nova's shortest age is an hour. The entry is the hold's own mark, and ends when its host is back |

So a scan does write to a machine now, but only dates of files, and only where a signed hold has left its mark. Any agent of that storage with a guest of nova's will do.

**Local storage has the same hole.** The first guess was to keep a host held while a guest on it had no record there. With a dark rack that held 27 of 400 hosts: a stopped VM that has moved is in doubt, so the repair leaves it on its old host, in `ERROR`.
Such a VM now holds no host. The agent touches the bases that its own disks rest on, which are few enough to read. It dates none ahead, so nova still clears the others.

**What remains.** Nothing renews the dates once every agent of that storage has been removed. And no agent acts where no daemon was held on any host of it.

**Tests.** tests/real/machines/test_image_cache.py runs nova's own task beside a held stand-in, with only its query replaced.
