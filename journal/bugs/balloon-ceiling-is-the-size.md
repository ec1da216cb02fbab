# A balloon's ceiling passed for a VM's size

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** OpenNebula sells `<currentMemory>`, and keeps `<memory>` as a ceiling for live resizing. The export gave each VM its ceiling, `compare` failed the right
database, and a host that was an eighth full had no room.

**Cause.** The agent read only `<memory>`, because the other moves with the balloon.

**Fix.** For a guest that neither nova nor Rollcall made, the agent reports both, as `ram_mb` and `max_ram_mb`. The sold size lies between them. So the store takes the backup's
if it does too, and keeps the machine's in `reported_ram_mb`. It does that where ids are joined, so room, exports and the feed need no code. A hand-back's watch looks only at the ceiling.

| Option | Why not |
| --- | --- |
| `<currentMemory>` alone | Where the host squeezes idle guests, each would lose memory that was paid for |
| The ceiling, marked `unseen` | A VM that is newer than the backup gets the ceiling. One that has grown since gets its old size, although the machine shows better |

**A wrong guess.** With that, the tester's script still failed. Its guests have no operating system, and so no driver. Once QEMU has started, libvirt replaces `<currentMemory>` by
the balloon's actual size: 524,288 KiB where 65,536 were defined. A persistent domain still has the figure in its definition. A transient one has it nowhere.
So the agent asks such a guest's memory statistics, in which a driver leaves a `last_update`. With none, any size up to the ceiling may have been sold.
That a real driver sets it at once is from reading QEMU and Linux, since the lab boots no guest.

**Cost.** One call of QEMU's monitor for each transient guest, repeated every 30 s while it has no driver. At most one is open, and a scan waits half a second for it.
A transient guest with no driver that has grown since the backup gets its old size.

**Tests.** tests/ledger/test_what_was_sold.py, and `test_a_balloon_may_move_and_its_ceiling_may_not` in tests/handback/test_batches.py.

## The first fix asked too often

It asked each guest with no driver every 30 s. On a starved machine the lab of a hold beside a hung guest then outlasted those 30 s, and failed. A
profiler showed why: the agent's own question had taken the hung guest's job lock, so every later scan searched that QEMU's sockets for a
migration, and one took over 5 s. We had first suspected a call that waits for the lock. The pauses now double.

Reading that code showed a worse fault. While one question hung, no other guest was asked, and each counted as having a driver, and so as sold
its ceiling. A guest now counts as having none until it has shown one. tests/real/machines/test_balloons.py has both cases.
