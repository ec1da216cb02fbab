# A plan lapses once it has detached the only disk that showed the volume's kind

**Found by** an independent tester (a model), part: what shows a volume's kind.

**How it shows.** Three VMs have one volume, whose node cannot see its kind. Only one attachment is described as exclusive, and the plan of `resolve volume` removes that one first.
The next step lapses: "no machine shows any longer" that it is single-attach. `apply` says to draft again, but the queue now offers only `plan detach`.
If that attachment is the last to go, the plan ends the conflict.

**The promise.** 6: what the evidence decides is decided. Nothing is harmed.

**Cause.** `Grounds._to_duplicate` gives `is_shown_single` the attachments of the step itself as `former`, but not those of the plan's earlier steps.

**Fix.** A step lapses only on a word that the volume is multi-attach. See [whose-volume](../whose-volume.md).

**Test.** The last in `tests/outsider/test_detach_on_a_blank.py`.
