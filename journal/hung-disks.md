# Making a disk hang

**Problem.** A stalled disk once made the store tell 233 stale answers ([checking-a-drill](checking-a-drill.md)). It
happened by accident, and only a unit test guarded the fix. The drill must run without root, and the server may hold no
hook for it.

| Way | Why not |
| --- | --- |
| FUSE, `fsfreeze`, device mapper | They need root, or a mount |
| Stopping the disk's thread with ptrace | It may hold the interpreter's lock just then, and that is a paused process |
| A file lease on the newest segment | It hangs `open`, so it works only while the log reopens the file for each write, and the kernel breaks it after 45 s |
| `LD_PRELOAD` | It needs a compiler where the drill runs |
| **A launcher that wraps `os.fsync` and then runs the real command** | Chosen, and the only one built. The server's children are forks, so all inherit it |

The wrapper waits for a file lock, so nothing polls and a drill that dies lets go. It differs from a real hang in that
writes and reads still return, and SIGKILL still works. If the log ever syncs another way, the test in which every disk
hangs fails, since VMs would be created.

**What the checker may excuse.** An outage stops the 10 s clock on lag. Calling the hang an outage would therefore excuse
the very answers that we were after. And an answered read, which ends every other outage, here shows nothing. So while too
many disks hang, no answer is owed, but one that is given gets no excuse. Answers after the disks return get the usual
10 s. A hang on a minority excuses no more than a pause of one replica does. With the store's watch on leases patched out,
the drill failed two verdicts from 14.25 s on, for a VM that had moved at 4 s.

**Why chaos plays it last.** Among the other episodes, a hang could hold up a rejoin until the next disk is emptied, and the
store would rightly wait for an operator. Coming after all the other draws, it also leaves each seed's first minute as it
was. The cost is 20 to 40 s a run.

## What it found

No wrong answer, with the disk of the leader, of two followers of five, or of all hung for 18 s.

Reading the leader for those tests showed an outage that they are too short to reach. Followers commit without the
leader's disk, so it never gave way. But its unsynced entries count as backlog, and at 256 MiB it refuses every write, for
as long as that one disk hangs. A scripted test with a backlog of 20 kB showed that it stays leader. It now gives way once its
disk has finished nothing for 5 s while entries commit without it. A plain timeout on the sync was not used: where every disk
is slow, it would only add elections.

## A test that provisioned only in its last second

The test of a leader's hung disk failed once, on a loaded machine: nothing was created during the hang. The refusals were
right. The test also kills the storage node's agent, which was in the subnet's reach and so blocked it for 16 of the 18 s.
It had passed only when that agent, restarted a second before the end, was back within half a second; this time it took
0.7 s. The storage node now has a rack of its own, and a VM must be created before it returns. In the first run one was created
every second, except during the election.
