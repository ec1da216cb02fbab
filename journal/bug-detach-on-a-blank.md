# A node that leaves out `multiattach` counts as showing that a volume is single-attach

**Found by** an independent tester (a model), part: what shows a volume's kind.

**How it shows.** Two running VMs share a volume that the backup has as multi-attach. The storage node's script lists the volume with no `multiattach`, and the hosts' scripts
list bare attachments. So the only word on its kind says that it may be shared. The queue calls it a conflict and offers `resolve volume`, whose plan detaches it from one VM.
If the script adds `"unseen": "multiattach"`, nothing is detached. The manual does not mention that attribute.

**The promise.** docs/cli.md: a machine must show that the volume is single-attach. docs/machines.md: if its node does not tell, `resolve volume` needs an exclusive attachment.

**Cause.** `tables._boolean` turns a blank into `false`, and `grounds.is_shown_single` takes any row that is not marked `unseen` for the node's word.
The same function does allow for a script that knows nothing of `shareable`.

**Test.** The first in `tests/outsider/test_detach_on_a_blank.py`, a strict expected failure.
