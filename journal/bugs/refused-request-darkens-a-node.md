# A refused request makes a storage node unreachable while it removes a leftover

**Found by** an independent tester (a model), part: the record of clients under faults. First seen under load, with no fault.

**How it shows.** `plan leftovers` is removing an export, and a provision names that volume. The request is refused, as it should be. But every volume
of the node now reads `unknown` (`unreachable`) until the action ends.
The agent is healthy throughout. It is wrong on the safe side, and ends by itself.

**The promise.** 6, what the evidence decides is decided. The manual gives no cost for a request that meets a plan.

**Cause.** `Promised.volume` counts every job that names the volume, even one that is about to be refused. So `runs._recall` finds the step stale, and grants
a new session to drop it. The step has begun and cannot be dropped, and the new session has no baseline until the action is over.

**Fix.** A step that has been sent is taken back only for a request that has been granted, or was open at a cold start. The same mistake darkened a registrar, for a request
whose VM id had left the binding that was being removed. A step that has yet to be sent still yields to any request. The rule hangs on `Ask.wary`, so a log of 0.4.0 keeps its answers.

**Cost.** None. A request that is granted just then, as for a multi-attach volume, still ends the session, since the step may not have begun.

**Tests.** `tests/outsider/test_refused_request_darkens_a_node.py`. `tests/ledger/test_recalled_steps.py`.
