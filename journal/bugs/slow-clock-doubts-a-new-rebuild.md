# A host with a slow clock takes no commands after a second incident's rebuild

**Found by** an independent tester (a model). Fixed. It came with [fresh signatures](../fresh-signatures.md).

**How it showed.** After a hand-back a host reboots, and its clock is 30 s behind. After the next `rebuild` it is `host-unfit`: "it was booted, enrolled or restored after
the generation was signed". It was booted before. With a right clock, and in 60201a99, it creates the VM.

**The promise.** Only a host that was booted after the signature waits (docs/agents.md).

**Cause.** `Freshness.accepts` refuses a signature from the future, with no slack, and is not asked again in that session.
By reading, any clock that is behind the operator's by more than the signature's time on the way is enough.

**Fix.** A signature is fresh if the store had none earlier on the same Hello, which needs no clock. For a host that connects just after the signing,
a signature may be five minutes ahead, and the boot is then dated five minutes later. A host that connects then with a slower clock, or within five minutes of its boot, still waits.

**Test.** tests/outsider/test_slow_clock_doubts_a_new_rebuild.py
