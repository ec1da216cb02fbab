# A new signing key could drop a revocation, and keep a batch from being held again

**Found by** an independent tester (a model), as leads. Both were shown in one process only. Fixed.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| `epoch renew` succeeded without signing anew a revocation that a lagging replica lacked, while another was silent | A silent replica counted as one that did not list it | It is refused while the silent ones could decide the count | tests/client/test_signing_anew.py |
| An agent that took the new key during a hand-back refused to hold its daemons again | The permit has the old key's signature | It takes `hold` under the very permit with which it released them | tests/handback/test_permits.py |

**Cost.** After a change of key, `epoch renew` and `epoch advance` may have to wait for a replica.

**An agent that also restarted** within that batch still refused the old permit, since only its process remembered it. The mark that it saves before a release
was a 64-bit XXH3 of the permit's id, which a holder of the old key could match with any other terms. The mark now goes on with 144 bits of the SHA-256 of the whole text,
and `hold` is taken by that. Saving the permit itself was no option: it lists the hosts that are kept, and the agent's page has 4 KB.
