# A host that was off throughout vouches for an old attestation, and an address is given twice

**Found by** an independent tester (a model). Fixed.

**How it shows.** Host a is attested as off, and b is silent, when `data` is copied. Then a is readmitted, b is attested, and a VM on a gets 10.1.0.9. The copies are restored while a is cut off and b is back. The old attestation of a counts again by itself, also after `epoch advance`, and a VM on b gets 10.1.0.9 too. Every word of the operator was true. If b had stayed up, the request is refused. It takes half of the hosts silent when one comes back, and the others late after the restore.

**The promise.** Promises 4 and 5, also through a restore: no address is given out twice. docs/promises.md: attestations count again only once agents show that no host was taken back.

**Cause.** A host that comes back waits only until every reachable agent has synced (`answering` in `rules/grants/proofs.py`), however few those are. But any half of the hosts may vouch, silent ones included (`facts/suspension.py`). The two sets need not meet. By reading, rosters and retirements are the same.

**Fix.** The sets now meet in the [witnesses](../witnesses.md). A host that comes back gets no VM until one of them has synced. An attestation, roster or retirement counts again only once each of them,
and each host that was connected, has vouched. Before there are witnesses, every host that has obeyed must.

The first version waited for a dead witness at every later power cut too, although the operator had spoken again. Newer words now begin afresh.
On paper, "more than half must sync" lost: a lost history can attest the others, and so shrink the whole until the halves miss each other.

**Cost.** If a host that was in service does not come back from a cold start, or its agent loses its disk there, the operator must attest and confirm the roster again. So too if half of the witnesses went dark at once.
A dark rack that left the witnesses before costs nothing. If every witness is silent, a host that is taken back gets no VM until one is back or all are retired.

**Tests.** tests/sim/test_suspension.py, and tests/outsider/test_silent_host_vouches_for_an_attestation.py on real processes.
