# A CloudStack VM whose template is on a file server keeps the cloud from `complete`

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** A running VM has CloudStack's usual root disk on shared storage: a qcow2 file named by its volume, on a template beside it.
The VM is unsure of its attachments, and its rack and `cloud` stay `open`. The queue says that this "clears once their agents can see it", but it never does.
Provisioning still works.

**Promise.** What the evidence decides is decided with no human. [An earlier fix](disks-behind-a-disk.md) spared this very case on purpose.

**Cause.** Since "Take only an RBD image for a volume's template", `Disk.is_template_of` is true only for RBD. That was aimed at devices and iSCSI units, but
it catches files too.

**Fix.** A volume's nameless base on a file server is a template again, unless a local link or a bind mount shows it to be a volume.

**What that left.** If that base, or one in RBD, was really a volume whose image is not named `volume-UUID`, it could be given out while the VM was stopped.
The host cannot tell: CloudStack names volumes and templates alike. To doubt it is the bug above, and an attachment for each template would name volumes
that do not exist.

**Second fix.** The store can tell. The host's row lists in `bases` the ids that such images may have: a UUID in the name, or else the name with and without its
extension, and whatever fits `volumes.source`. A volume with such an id is refused. Older logs have no `bases`, so they mean what they did.
A name stays for 60 s after its last VM, which may have moved to a host that had already answered the same roll call.

**Cost.** A word in the host's row for each template, and an index of them. The volume shows no attachment, and is refused for a minute after its VM has gone.

**Test.** tests/real/machines/test_file_servers.py, and `test_a_base_under_its_bare_id_is_held` in tests/machines/test_links.py.
