# No plan detaches a volume behind a link, and trying blocks the other way out

**Found by** an independent tester (a model), part: plans on real machines.

**How it shows.** Two VMs have one volume, and one of them reaches it by a link. `resolve volume --keep` the other is drafted and approved, changes nothing, and ends
with `step-uncertain`. Keeping the first instead then lapses: "another plan's step may yet remove the side that was to stay". The conflict stays.

**Promise.** The runbook's plan for a volume that is attached twice detaches it from the other VM. An action that has changed nothing has *failed*.

**Cause.** `calls._disk_xml` looks only among `Domain.disks`, where the link has no volume. `_remove` takes no match for success, and the next scan disagrees.
By the code, the same goes for a `data-file`, `backing-store`, `copy-target` or `host-device`.

**Fix.** A disk that names no volume itself is detached if its link or data file is that volume, and no other. If no device matches, `detach` and `unplug` now fail
with nothing changed, so the other side can still be kept.

**Cost.** A `backing-store`, a `copy-target`, a `host-device` and a link inside a libvirt pool are still removed by hand.

**Test.** tests/real/machines/test_detach_behind_a_link.py. With the volume's own path, the first plan ends the conflict.
