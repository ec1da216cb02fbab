# A CloudStack VM whose template is on a file server keeps the cloud from `complete`

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** A running VM has CloudStack's usual root disk on shared storage: a qcow2 file named by its volume, on a template beside it.
The VM is unsure of its attachments, and its rack and `cloud` stay `open`. The queue says that this "clears once their agents can see it", but it never does.
Provisioning still works.

**Promise.** What the evidence decides is decided with no human. [An earlier fix](bug-disks-behind-a-disk.md) spared this very case on purpose.

**Cause.** Since "Take only an RBD image for a volume's template", `Disk.is_template_of` is true only for RBD. That was aimed at devices and iSCSI units, but
it catches files too.

**Fix.** A volume's nameless base on a file server is a template again, unless a local link or a bind mount shows it to be a volume.

**Cost, and still open.** If that base, or one in RBD, is really a volume whose image is not named `volume-UUID`, it can be given out while the VM is stopped.
The host cannot tell: CloudStack names volumes and templates alike. To doubt it was tried, and is the bug above. The store could tell, by whether storage lists such
a volume, but that needs a new kind of row. `test_a_base_under_its_bare_id_is_held` in tests/machines/test_links.py is expected to fail.

**Test.** tests/real/machines/test_file_servers.py. With no base under the disk, the cloud is `complete`.
