# The repair gives a transferred volume back to its former project

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair. Fixed.

**How it shows.** After the dump, a volume is transferred to another project, which attaches it to one of its VMs. The repair adds the attachment, but leaves the volume
with the former project, `in-use`, and the report does not mention it. By cinder's rules, the former owner can now clone it, and so read what the new one has written.

**Promise.** docs/openstack.md: RBD volumes are restored exactly, and only the owner of a *detached* volume is lost.

**Cause.** `Volumes.repair` takes the owner from the attached VM only if the row has no project. It should do so, or hold the volume and say why, when an
attachment that the dump lacks is to a VM of another project. An administrator can also attach across projects, so holding is the safe choice.

**Fix.** Such a volume is put in `maintenance`, in which cinder neither clones it nor takes a snapshot, and the report names both projects. The guest keeps it.
A later repair holds it again until an operator has set its owner or reset its state. No machine tells a transfer from an administrator's attachment, so the owner is not guessed.

**Cost.** A volume that an administrator attached across projects after the dump needs an operator too.

**Test.** tests/openstack/test_former_owners.py, and tests/real/cloud/test_five_days.py, the case of this name. It passes for a transfer before the dump.
