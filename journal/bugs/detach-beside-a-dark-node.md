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

**Cost.** A true double attachment cannot be resolved until its storage node answers, or is retired and a host shows the kind. `plan detach` still does what the operator names.

**A node that cannot see the kind.** RBD and tgt answer, but leave the kind to the backup and to `shareable`. If the backup predated a change of type, or lacked the volume,
and not every host said `shareable`, a plan still detached it. An independent tester (a model) saw that once on real processes. No wait would tell more.

So `grounds.is_shown_single` now wants a machine's word: the node's, or else an exclusive attachment and none that is `shareable`. libvirt leaves that attribute out where it is
false, and nova marks every multi-attach disk, so its absence counts in a row that has libvirt's description of a disk. It does not count in a script's bare row, or for a disk that
Rollcall attached, which is never marked. A base or a read-only disk shows nothing. Without that word, `resolve` is refused as `may-be-shared`, a class's plan leaves the volume out,
and the queue says what to check and prints a `plan detach` for each VM. The step checks it again, under `across`. The volume still reads `unknown`, as a conflict.

That costs one `plan detach` for each true double attachment that no machine vouches for, where one plan could end them all. This includes a volume that no node has.

**Left open in 0.4.0,** and closed since by [whose-volume](../whose-volume.md). Disks that were defined by hand with no `<shareable/>` claim the volume for themselves, so a plan detaches it even if it has become multi-attach. A true double
attachment on plain libvirt gives the same reports. Trusting only nova's disks would close this, and take `resolve volume` from plain libvirt on RBD and tgt. That was not tried.
The last test in tests/ledger/test_detach_grounds.py is expected to fail.

**A wrong first try** waited for the node even when the side to keep had gone. `test_a_kept_side_that_has_gone_unreported_is_noticed` showed it. Such a step lapses at once.

**Tests.** `tests/outsider/test_detach_beside_a_dark_node.py`, and `tests/ledger/test_detach_grounds.py` for the queue, the step and older logs.
`tests/real/machines/test_detach_by_kind.py` has libvirt's own reports.
