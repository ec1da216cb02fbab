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

**Fix.** `grounds.on_multiattach` names who can tell: the node that reports the volume, or else every host that could have it. While one of them is silent or only attested,
`resolve` is refused, a class's plan leaves the volume out, and the queue names that host and offers no plan. A silent node's last report is not enough, as the volume may have been
retyped since. The same hosts answer the roll call before the step, which lapses if the volume is then multi-attach. That part is in `apply`, so it hangs on `across`, which no release has written.

**Cost.** A true double attachment cannot be resolved until its storage node answers or is retired. `plan detach` still does what the operator names.

**Still open.** A node that answers but cannot see the kind (RBD, tgt) leaves it to the backup and to `shareable`. If the backup predates a change of type and no host
says `shareable`, a plan still detaches the volume. An independent tester (a model) saw that once on real processes. No wait would tell more, and a true double attachment gives
the same reports, so to refuse would leave every such conflict to `plan detach`. That was not tried. The last test in tests/ledger/test_detach_grounds.py is expected to fail.

**A wrong first try** waited for the node even when the side to keep had gone. `test_a_kept_side_that_has_gone_unreported_is_noticed` showed it. Such a step lapses at once.

**Tests.** `tests/outsider/test_detach_beside_a_dark_node.py`, and `tests/ledger/test_detach_grounds.py` for the queue, the step and older logs.
