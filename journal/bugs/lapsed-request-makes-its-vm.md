# A lapsed request made its VM

**Found by** an independent tester (a model). Fixed.

**How it showed.** A script handed its create to a manager and exited, and its agent was killed. After a power cut the request read `lapsed`, its address went to another, and the manager built the VM.

**Cause.** A create became pending only once its agent had seen it end uncertain.

**Fix.** The agent notes a script's create after it has leave, and before it runs. A cold start also makes each uncertain job's unseen rows pending, in case that disk is lost. libvirt's create needs no note, since the next agent waits for it. So a host says `migrations` and `starts` only as the source that creates does.

**What lost.** A note in the save before leave is asked would cost nothing, but would outlast each create that the store then refuses.

**Cost.** One more save for each create by a script. An agent that dies between that save and the script leaves a request that needs `abandon`.

**Tests.** tests/agent/test_results.py, tests/ledger/test_unseen_outcomes.py and tests/machines/test_acting.py. The tester's `lapsed_request_makes_its_vm` ran right afterwards, unadapted, and so did its control.
