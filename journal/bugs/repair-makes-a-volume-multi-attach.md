# The repair keeps a retyped volume's former kind

**Found by** an independent tester (a model). Fixed.

**How it shows.** An owner retypes a volume after the dump, and attaches it. The report says only that it is `in-use`, and nothing is locked.

1. It was made single-attach. Before the loss, nova refuses it to a second VM. After the repair that request succeeds, and two running guests can write to it.
2. It was made multi-attach, and two VMs have it. cinder now has a single-attach volume with two attachments. A resize stops the guest, fails at cinder, and leaves it off in `ERROR`.

**The promise.** Promise 5: no single-attach volume is given out twice. docs/openstack.md: "A value of the dump stays only if an old one is harmless."

**Cause.** `repair/policy.py` calls `volumes.multiattach` harmless. Each domain shows the kind as `shareable`, but `repair/volumes.py` uses that only for a volume that it adds, and `verify` does not compare it.

**Fix.** `repair/volume_kinds.py` gives every volume the kind that nova's domains show, in every repair. nova has its own copy in the mapping's connection, from which a hard reboot
builds the disk, so a mapping of the other kind counts as attached anew. `verify` compares both. A multi-attach volume that nobody has becomes single-attach, as a safe value.

Clearing it wherever no domain shows it was rejected. cinder connects a second VM if either the flag or the type allows it, and nova marks the disk by the flag alone.
Two shelved VMs would then come back with one volume, each with a cache of its own. So one that only records have keeps its kind, stays in `maintenance`, and is named.

**Cost.** An idle multi-attach volume takes one VM until `restore-flags.sql` is applied. A retyped volume keeps its former type, which its clones inherit. The report says so.

**Tests.** tests/openstack/test_kinds_and_marks.py, and on real services tests/real/cloud/test_volumes_through_two_repairs.py.
