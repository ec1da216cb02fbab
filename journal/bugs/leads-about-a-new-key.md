# A new signing key could drop a revocation, and keep a batch from being held again

**Found by** an independent tester (a model), as leads. Both were shown in one process only. Fixed.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| `epoch renew` succeeded without signing anew a revocation that a lagging replica lacked, while another was silent | A silent replica counted as one that did not list it | It is refused while the silent ones could decide the count | tests/client/test_signing_anew.py |
| An agent that took the new key during a hand-back refused to hold its daemons again | The permit has the old key's signature | It takes `hold` under the very permit with which it released them | tests/handback/test_permits.py |

**Cost.** After a change of key, `epoch renew` and `epoch advance` may have to wait for a replica. An agent that also restarts within that batch
still refuses the old permit, and its host needs `rollcall plan hold`.
That is open, and an expected failure in tests/handback/test_permits.py shows it.
