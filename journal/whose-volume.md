# When may a volume be given out, shared or detached, if no machine can tell?

## The problem

Six known faults had one cause: where no machine could tell, the store guessed.

| The guess | What followed |
| --- | --- |
| A VM that no host has was deleted | CloudStack, oVirt and OpenNebula keep no domain for a stopped VM, nor nova for a shelved one. An independent tester (a model) had its root volume given to another VM, with an empty queue |
| The backup's `multiattach` still holds | [A retyped volume went to several VMs](bugs/multiattach-from-the-backup.md) |
| A blank, or a disk with no `<shareable/>`, means single-attach | The plan on offer [detached](bugs/detach-on-a-blank.md) [a shared volume](bugs/detach-beside-a-dark-node.md) from a running VM |
| The kind must be shown again at each step | [A plan lapsed](bugs/detach-removes-its-own-ground.md) once it had detached the disk that showed it |
| Volumes lie only on kinds of host that have had one | [One that moved to a silent hypervisor read `absent`](bugs/hosts-not-awaited.md) |

Each file had concluded that no rule could tell the two stories apart. That is true, and is the reason to ask: the answer is now the safe one, and
one command gives the other.

## Kept volumes

An attachment reads `reserved` if its VM is the backup's, is on no host, and was not seen deleted. It is not kept if the volume is gone or has
another VM, or if the operator has abandoned the VM or retired a host that never reported.

| Option | Why not |
| --- | --- |
| Only VMs that the backup has as stopped, or on no host | Misses each one that was stopped or shelved in the five days since |
| `held_for`, as nova's shelved VMs have | The operator must know of it before the night |
| Let `release --all` free volumes too | Scripts run that for addresses. A wrong address is an outage, but a wrong volume is a customer's data |
| One log position for "all", as for a subnet | It would also free what was `unknown` then, and becomes `reserved` later. Addresses need three more records to avoid that |
| **`volume release`, which names each volume** | The command lists them, and sends 500 to a decision. Each is judged, and the audit log has its name |

The OpenStack repair reads such an attachment as `absent`, as before. It deletes a VM only with an approval of its own.

## The kind

It is single, multi or unknown. The node's word outranks the rest. Otherwise a disk's explicit mark and the operator's word count, and must agree. The
libvirt source marks a writable disk of nova's as not shareable, because nova marks every multi-attach one. A person may not.

One thing differs from the first design. A `shareable` disk shows multi only if the backup agrees: the store's own disks carry no mark, so the VM that it added
would otherwise read `conflict` at once. At first the backup's flag also kept any attachments from reading `conflict`, which
[was a wrong answer](bugs/retyped-volume-attached-twice.md).

An approval needs no field for the kind. Only a volume that is known to be single gets a plan, so a step lapses just on a word that it is multi.

## Cost in availability

The `small` preset with seed 1 and the `quiet` script has 4,562 volumes, and one rack of five dark.

| Rule | Cost |
| --- | --- |
| Kept volumes | 117 volumes wait for `volume release --all`, which took 0.4 s. The queue has one more item, which blocks no scope |
| The kind | None: its storage nodes state it. On RBD or tgt, one command before an idle volume is shared, and one before `resolve volume` if the disks were defined by hand |
| Any host may have a volume | None here, as the dark rack has a storage node. Where only a hypervisor or switch is silent, every deleted volume (72 here) reads `unknown` until it answers or is retired. None of those could be given out anyway |

One script of an independent tester (a model) had a second VM get an RBD volume because the backup had it as multi-attach and listed its attachment.
That is now refused. With `volume kind multi` added before its request, the script passes.

## What went wrong on the way

The first version took the departure that was told last for the VM's last. A host that was cut off then told of an old migration after the VM's deletion,
and the volume stayed reserved. The trap `round_trip` showed it. The rule now asks the VM's itinerary.
