# On a slow link a create neither begins nor is refused

**Found by** an independent tester (a model), part: recent changes to the core. It came with the store's leave for a create.

**How it shows.** A hypervisor's link has a round trip of about 4 s. The host reads `covered` and takes commands, so it gets
provisions. Each stays `uncertain` and keeps its address: for over 90 s, or until the session happens to end, when it is refused as
`interrupted`. Before the change it was `created` in 10 s. At 3.6 s it is still created, and at 5 s refused as `host-unfit`.

**The promise.** 6, and docs/agents.md: an agent whose link is too slow takes no commands, "and new VMs go elsewhere".

**Cause.** On such a link each renewal is valid when it arrives, but runs out before the next. So `Session.gaps` rises every
second, and leave, which takes a round trip, has always lapsed when it comes. Or `prepare_create` drops the order first. The agent does
not give up either, since `lapsed_renewals` counts only renewals that had run out on arrival.

**Test.** `tests/agent/test_slow_links.py` tries 18 round trips on a simulated clock. Without the fix, four of them fail. The tester's
case on real processes passed four times of four with the fix, but is not kept: it depends on the machine's speed, and took 70 to 157 s.

**Fix.** Only a lapse of 2 s or more voids leave, or drops a create that waits for it. The act itself still needs a valid lease.

**Cost.** Leave may be 2 s older than a lease.
