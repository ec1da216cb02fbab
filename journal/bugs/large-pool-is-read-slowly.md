# A reading of a large RBD pool is up to 45 minutes old

**Found by** a developer (a model), as a limit. It no longer reaches a repair. An ordinary read can still be that late.

**How it shows.** In a pool of 90,000 images, a size or an export that has changed reads as before until the image's turn comes. docs/promises.md says 10 s.
A slow file server's last answer likewise stands for 60 s. No grant rests on it: an export opens its image afresh.

**Cause.** Ceph tells an image's watchers only when asked for that image, and a scan opens 250.

**Why it stays.** The figures are from [reading Ceph](../reading-ceph.md).

| Option | Outcome |
| --- | --- |
| Open every image at every scan | Built, and it failed: at 90,000 images the agent was still blind after 61 s. At 6.5 ms an image, 10 s would take 58 cores, partly of the cluster that serves the guests |
| Ask each OSD for all its watchers | Not tried. It needs an administrator's key, and tells no size |
| Call an older reading `unknown` | Reasoned. Nearly all of such a pool would always be, so no scope would be `complete` and no volume given out |
| Leave an older size out | Reasoned. The repair would then keep the backup's, which is days old |

**It was worse than lateness,** as an independent tester (a model) saw. A volume that was extended in the last 45 minutes kept its old size in the repair, `verify` read the same cache,
and a later extension could truncate it. [A repair now waits for whole readings](../whole-readings.md).

**Test.** tests/machines/test_large.py, with an expected failure for the ordinary read.
