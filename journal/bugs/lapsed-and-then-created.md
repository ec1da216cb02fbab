# A request whose VM is deleted is told `lapsed`, and later `created`

**Found by** the simulator, in 1 of 1,181 fresh seeds (`restores` 760599628175). Fixed. It made no VM and freed nothing.

**How it shows.** A request makes a VM, which is deleted. The store is restored from before the request, hears of the deleted VM from its agent, and trims that history before the caller asks again. The caller is told `lapsed`.
The store is restored once more. This time the caller asks while the deleted VM is on record, and is told `created`.

**Cause.** A request of an ended era is answered from what the reports show. Each answer is true by itself: it has no VM and will make none, and it once made one. But a caller may take `lapsed` to be final.

**Why it is rare.** It takes two restores, and the agent must still have the deletion in its journal after the store has trimmed it. The simulator trims within a second. A real store keeps the newest 100,000 ended rows.

| Option | Outcome |
| --- | --- |
| Answer `lapsed` for a deleted VM in every case | Lost. It would take back the `created` which its caller has most likely been told |
| Leave a mark as the rows are trimmed, and answer `request-forgotten` | Lost. It changes what a stored entry does, and the caller learns nothing |
| **Keep the rows** | Built, as `made.sole_record`. It only judges, so no format changes |

**Fix.** History keeps a VM that has a request's port and no saved outcome: its last row on each host, the last in which it ran, and likewise its parts. They can go once the request has been answered.
Only a lost history makes such VMs, so their number is bounded by what it made. A standby still forgets them with the backups that follow, since their addresses would otherwise stay reserved.

**What no store can do.** If no copy and no agent has any record of a VM that is gone, its request reads `lapsed`, which is true: it has no VM, and will make none.
A later restore to a newer copy, which saved `created`, loses that answer as it loses all that came after the copy.

**Test.** tests/ledger/test_lapsed_and_then_created.py. The seed passes.

## Other failures in those seeds

Six more failed the check of progress, and none gave a wrong answer. In two `restores` seeds (760599628286 and 760599628332) the queue asked for `abandon HOST`, which the simulator's operator never ran. They pass now, but any change shifts a seed's timing.
In `losses` 2648060073, 2648060125 and 473692534131, and `aborts` 760599628342, a VM that was deleted after several migrations stays `moving` until it is abandoned.
Those look like [the known](deleted-vm-stays-moving.md) [kinds](evidence-lost.md), which the simulator's narrow conditions do not name. Three of the seven were run on the code from before the volumes' new doubt, and fail there alike.

Three later seeds (`restores` 947570391427, 947570391528 and 947570391532) showed why that operator waits. It vouches for a forgetful host only once all else reads right. But the VM of an open request reads `unknown` until that very word,
which is right, since a forgotten create may yet make it. The operator now passes over that one reading, and all must still be right afterwards.
