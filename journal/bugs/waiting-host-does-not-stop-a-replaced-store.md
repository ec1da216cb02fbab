# A replaced store goes on after a host that awaited a signature shows it the new generation

**Found by** an independent tester (a model). Fixed. It came with [fresh signatures](../fresh-signatures.md).

**How it showed.** A host is enrolled again during an incident, and so awaits a signature. A reboot has the same effect. It then obeys a new store with the same signing key,
dials the old one, and declines it with the later generation. The old store still creates VMs on its other host.
It closes with `rolled-back` if `epoch renew` ran before the host left, and in 60201a99.

**The promise.** A store stops provisioning if an agent has the operator's signature on a later generation (docs/agents.md).

**Cause.** `_knows_better` in replica/facts/fleet/sessions.py needs `source.obeys`, which is false for any host that was unfit at its last report.

**Fix.** It counts an unfit host too, which has saved the generation. The other readers of `obeys` that were looked at count it already, or ask whether a host takes commands.

**Test.** The first of tests/outsider/test_host_that_awaited_a_signature.py.
