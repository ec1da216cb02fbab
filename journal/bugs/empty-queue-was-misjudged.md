# The word that a queue is empty counted too readily, and too seldom

**Found by** an independent tester (a model), on real processes, before [`queued`](../record-of-steps.md) was released. Fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A host with a queued create was installed afresh without `act`, around a restore. Its address was given twice | A source with no actions counted as having an empty queue. But today's settings say nothing of what an earlier agent ordered | Only a source whose kind never acts late counts so. The host's last report must have listed its queue too, since the new settings may lack the source |
| A host that printed `queued` still needed `abandon` after a reboot, which is the only time that it loses the copy in /run | The store took "its rows may be another machine's" for "it is another machine", and the first is true after every reboot | It compares the boards |

The simulator showed neither. Its hosts lose /run with no reboot, and keep their settings.

**Tests.** tests/sim/test_forgetful_host_is_missed.py and tests/machines/test_exec.py.

## A third shape

The same tester then installed the host afresh without the source that acts. Its other source listed an empty queue, as both had before, so the request
lapsed and its address was given out again. A report now carries a digest of its sources' settings in place of a flag, and an empty queue counts
only under the same digest. Any change of those settings around a restore costs one `abandon HOST`, but only if the agent's files were lost too.
