# The export at ten times Larkspur

**Problem.** An export took 8.5 s at three times Larkspur, and 57 s at ten times. We expected something that grows faster than the cloud.

**That guess was wrong.** The figures came from different machines. From one snapshot at ten times, the export was 3.5 GiB of text and took about 40 CPU s, and we found no step in it that grows faster than the rows.
Addresses took 26 of those: Arrow copied each cell once to measure it, and three times to write it. The reader then decompressed, wrote and synced, one after the other.

| Change | Measured, on four busy cores | Before | After |
| --- | --- | --- | --- |
| A kernel measures and spells lines straight from the pool (`lines.c`) | Writing addresses, CPU s | 7.3 | 2.7 |
| That, and slices with the same few kinds of row share their attributes' columns | Surveying and measuring them, CPU s | 19.1 | 10.1 |
| Traces are followed before the helpers fork, and `unshown` has a helper | Not timed alone. Each helper had spent 1.3 s on traces | | |
| The reader decompresses on a thread, and has the disk start as it writes | Unpacking, s | 5.9, 5.7 | 3.7, 3.5 |

Every table's bytes were the same as before. The kernel holds no rule: which cell a line shows is still decided in Python, by column.

`benchmarks.storm --scale 10 --replicas 5 --export` on a 32-core virtual machine, in turn: 33.1, 26.9 and 23.1 s at ce45e5ba, and **15.5, 19.6 and 16.4 s** at d83357a6. On separate machines one unchecked run took 26 s.

**The goal of 8 s is missed.** No address can be sent until all are surveyed and measured, since a tar member begins with its size. The survey takes 4 to 6 s, mostly on one thread, and then one reader needs 3.5 s.
Members of bounded size would let those overlap, but would change the archive's format.
