# A plan detaches a multi-attach volume from a running VM while its storage node is dark

**Found by** an independent tester (a model), part: plans and the queue.

**How it shows.** Two running VMs rightly share a multi-attach volume, and their hosts do not report `shareable`, as a script need not. The volume's storage node has not
reported since the rebuild. The backup lacks the volume, or has it from before it became multi-attach. The queue lists the volume as "attached in 2 places" and offers
`resolve volume` for either side, with no word that nobody has seen its kind. In the second case `plan conflicts double-attachments --keep backup` takes it too.
`apply` detaches it from one VM. If the storage node answers, there is no conflict.

**The promise.** docs/promises.md: "When Rollcall cannot know, it says `unknown` or refuses", and the store proves that each step still removes a leftover or a duplicate.
docs/cli.md: a class's plan leaves a conflict out if one of its hosts is silent.

**Cause.** `Troubles._judge_volume` takes a volume for single-attach unless something shows otherwise. That is the safe side for a provision, and the unsafe one for a detach.
`Steps.removals`, `plans._obstacle` and `Grounds.witnesses` look only at the hosts of the attachments, and never ask whether a host has reported the volume.

**Test.** `tests/outsider/test_detach_beside_a_dark_node.py`. It passes if the storage node answers.
