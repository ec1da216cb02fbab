# A repeated start counts as done by the first one's result, and a rival is started

**Found by** an independent tester (a model). Fixed.

**How it shows.** A script queues a `start`, which is uncertain. The plan is run again, as the manual says. The first start lands while the script queues the second, so that reads done, and nothing is pending. The guest shuts down, and `plan start` of its copy on another host is carried out, although the second start is still queued: both copies then run. If the first lands a moment later, the rival is refused.

**The promise.** docs/agents.md: no rival is started while an uncertain action may yet take effect. The script keeps its contract: it carries out its orders in turn, and exits with 0 when `command` shows the result.

**Cause.** `PendingSteps.end` in `agent/core/pending.py` drops a step that `as_repeat` has marked if it is done, though the one result may be that of the earlier try. So one result ends two orders.

**Fix.** A script's repeated step stays pending even if it reads done. No scan can tell whose result it shows.

**Cost.** On a script's host, running the plan again no longer frees a rival. That takes `abandon`, which the queue offers. libvirt queues nothing, so nothing changes there.

**Test.** tests/outsider/test_repeat_is_credited_with_the_first_result.py.
