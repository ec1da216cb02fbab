# A log that had lost its end, or whose disk had been swapped, passed for whole

**Found by** an independent tester (a model), parts: log and operator. Critical.

**How it showed.** Two of five replicas lost their newest segment, or its end was cut off or read as zeros. Both voted as whole
disks, and a cold start overwrote the only copy of an acknowledged decision. Separately, a `data` disk was mounted a few seconds
late. The log went on writing by path, at its own offsets, into the disk that had appeared, and the next power cut lost the store.
An unreadable sector, a rotten snapshot and one bit of `data/revoked` each kept a replica in a restart loop.

**Cause.** Only a later frame could show that an earlier one had been synced, so nothing could speak for the end of the log. And
files were checked once, at the start.

**Fix.**

- Each segment's first header is a *mark* (`log/marks.py`): the synced length, and whether another segment follows. It moves after
  the sync and before the acknowledgement. Both fields were unused there, so released logs open as they are.
- The folder is held open, and every write goes through that handle. After each write, and twice a second, the path must still lead
  to it. If not, the log process ends and starts again on what is there. That disk is never set aside: it is probably the right one.
- The newest segment's size is checked before each write, and every file's twice a second.
- A read that fails with `EIO` is damage. A snapshot is verified again before it goes to a second store. A damaged list of revoked
  serials is read as far as it can be, and written again.

**Blocks** need nothing of their own: a large entry is written whole into the segment, and the pool is only memory.

**Tests.** `tests/log/test_lost_writes.py` cuts and zeroes a log at every byte.

**Cost.** One 42-byte write and three `stat` calls for each sync, and one more sync for each segment. The
noise of a busy machine hid it: medians of 1,500 small writes were 0.8 to 1.2 ms before and 0.6 to 1.3 ms after. Damage to the last
write now sets the log aside, where it used to drop that write in silence.

**Dropped on paper.** A mark in a file of its own needs a second sync for each commit, or is stale for half a minute. And a copy of
a running replica would often read the mark after the segment, and then count as damaged. Inside the segment it is read first, and
the next sync takes it along. What is left: after a power cut the mark may lack the very last write. Damage to just that write is
then a rolled-back disk, of which [any minority is safe](cold-start-left-one-out.md).
