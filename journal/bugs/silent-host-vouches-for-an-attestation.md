# A host that was off throughout vouches for an old attestation, and an address is given twice

**Found by** an independent tester (a model). Open.

**How it shows.** Host a is attested as off, and b is silent, when `data` is copied. Then a is readmitted, b is attested, and a VM on a gets 10.1.0.9. The copies are restored while a is cut off and b is back. The old attestation of a counts again by itself, also after `epoch advance`, and a VM on b gets 10.1.0.9 too. Every word of the operator was true. If b had stayed up, the request is refused. It takes half of the hosts silent when one comes back, and the others late after the restore.

**The promise.** Promises 4 and 5, also through a restore: no address is given out twice. docs/promises.md: attestations count again only once agents show that no host was taken back.

**Cause.** A host that comes back waits only until every reachable agent has synced (`answering` in `rules/grants/proofs.py`), however few those are. But any half of the hosts may vouch, silent ones included (`facts/suspension.py`). The two sets need not meet. By reading, rosters and retirements are the same.

**Test.** tests/outsider/test_silent_host_vouches_for_an_attestation.py.
