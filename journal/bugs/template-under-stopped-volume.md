# Stopping a VM whose volume rests on a template blocks other volumes

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A local qcow2 file named `volume-UUID` rests on a template in Ceph, and its VM is stopped. The whole
host is unsure of its attachments, and a provision with an unrelated, free volume is refused. While the VM runs it is
granted. This breaks promise 6.

**Cause.** Since b5546ad, `overlays.bases` follows such a file, and yields its nameless base. `domain._images_behind`
excuses a volume's nameless base, but `bases` does not.

**Test.** tests/real/machines/test_overlay_bases.py, with `-k test_a_stopped_vm_whose_volume_rests`. With
`ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** Both paths use `Disk.is_template_of`. A base that is named as a volume is still held. It costs nothing.

**A wrong first attempt** excused every base in which no id was found. But a header names an RBD image as `json:{...}`,
which was not parsed, so volume `data` passed for a template and was given out. `test_unseen_users.py` caught that. RBD
names are now parsed, and a name in any other form is never excused.
