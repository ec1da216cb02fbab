# A new signing key hides earlier changes of members

**Found by** an independent tester (a model).

**How it showed.** A client that was idle during two replacements, and then got the new key, never learnt of the new replicas.

**Cause.** Admissions and removals keep the old key's signature.

**Fix.** `epoch renew` and `epoch advance` sign anew each admission, removal and revocation that a majority of the replicas list. The old
signature is no evidence, since that key may have leaked. The ledger keeps them with the signed revocations, so the log's configuration does not change.
Revocations had the same fault, which the manual left to the operator's memory.

The first version sent them with the generation. A standby has none, and that is where a key is most often replaced. They now go in a decision of their own.

On a standby, `epoch renew` from a client that still had the old key found nothing to sign, and exited 0. It now has the store check its key.

**Cost.** Two more reads of each replica for each `epoch` command, which waits for a replica that hangs.

**Test.** tests/outsider/test_members_through_faults.py and tests/client/test_signing_anew.py. The first, and the tester's script, left out the manual's `epoch renew`.
Without it nothing is ever signed with the new key, so both now take that step.
