# A local image that its guest has open reads `absent`

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** The backup has volume `v103` on hv-1, with the `path` of a local qcow2 file, attached to VM 103. That guest is on hv-1 with
the file open. Volume and attachment both read `absent`, `diff` counts them as gone, and the cloud is `complete` with an empty queue.
The next backup, made from the export, lacks them. Seen on real libvirt.

**The promise.** `absent` means that it was nowhere. docs/backups.md says that local files are not joined, but not that they are then proven gone.

**Cause.** The agent takes a local file for no volume. The backup's host and path together would name it.

**Fix.** No `absent` may rest on a disk that was not placed. While the VM that the backup attaches the volume to has a nameless disk at its path, volume and attachment
read `unknown` and say why. So an export keeps them. The cloud can still be `complete`. They do not read `live`: the agent would have to report every root disk as a volume.

**Cost.** They stay `unknown` for as long as the guest has that disk. A list judges each unreported volume that has a path by itself.

**The rest.** That left an image which the backup attaches to no VM, or which another VM has now. The first idea was an index of guests' disks by path. But an image that
no guest has is no more gone than one that is open: nobody has looked for the file. So libvirt's source now says that it `omits` volumes, unless another source of that agent lists them.
A volume that no agent has ever reported reads `unknown` if the backup puts it on such a host, or on none. Where storage has agents, it must also have a `path`, since
a backup may give a storage agent the name of the hypervisor beside it. The cost is that a deleted image stays `unknown`, and in each export, until an `exec` source lists that host's volumes.

**Tests.** In `tests/ledger/test_plain_hosting.py`: `test_a_local_image_that_its_guest_has_open_is_not_absent` and `test_an_image_that_no_agent_could_list_is_not_absent`.
