# A CloudStack VM whose template is on a file server keeps the cloud from `complete`

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** A running VM has CloudStack's usual root disk on shared storage: a qcow2 file named by its volume, on a template beside it.
The VM is unsure of its attachments, and its rack and `cloud` stay `open`. The queue says that this "clears once their agents can see it", but it never does.
Provisioning still works.

**Promise.** What the evidence decides is decided with no human. [An earlier fix](bug-disks-behind-a-disk.md) spared this very case on purpose.

**Cause.** Since "Take only an RBD image for a volume's template", `Disk.is_template_of` is true only for RBD. That was aimed at devices and iSCSI units, but
it catches files too.

**Test.** tests/real/machines/test_file_servers.py. With no base under the disk, the cloud is `complete`.
