# A node that leaves out `multiattach` counts as showing that a volume is single-attach

**Found by** an independent tester (a model), part: what shows a volume's kind.

**How it shows.** Two running VMs share a volume that the backup has as multi-attach. The storage node's script lists the volume with no `multiattach`, and the hosts' scripts
list bare attachments. So the only word on its kind says that it may be shared. The queue calls it a conflict and offers `resolve volume`, whose plan detaches it from one VM.
If the script adds `"unseen": "multiattach"`, nothing is detached. The manual does not mention that attribute.

**The promise.** docs/cli.md: a machine must show that the volume is single-attach. docs/machines.md: if its node does not tell, `resolve volume` needs an exclusive attachment.

**Cause.** `tables._boolean` turns a blank into `false`, and `grounds.is_shown_single` takes any row that is not marked `unseen` for the node's word.
The same function does allow for a script that knows nothing of `shareable`.

**Fix.** A node's `false` no longer outweighs a backup that has the volume as multi-attach. Then an exclusive attachment is needed, as if the node could not see the kind.

**Cost.** A true double attachment of a volume that has ceased to be multi-attach needs `plan detach`, unless a disk is described as exclusive.

**What that left open.** If the backup lacks the volume, or has it as single-attach, the blank still counts: its row is that of a script that says `false`. The `exec` source could mark a blank
as `unseen`. That was weighed and not built, since the backup's flag would then decide provisions for every such script, and [that gives a volume to several VMs](multiattach-from-the-backup.md).
Since 0.5.0 a blank is marked `unseen` all the same, since taking a disk from a running VM is the worse harm. Such a script is now treated as `rbd` and `tgt` are.

**Tests.** The first in `tests/outsider/test_detach_on_a_blank.py`, which failed before. The last in `tests/ledger/test_detach_grounds.py` was expected to fail until then.
