# A new signing key hides earlier changes of members

**Found by** an independent tester (a model). Open: no fix was tried yet.

**How it showed.** A client that was idle during two replacements, and then got the new key, never learnt of the new replicas.

**Cause.** Admissions and removals keep the old key's signature.

**A fix to try.** `epoch renew` signs them again, and the configuration takes the new signatures. `Documents` already keeps both.

**Test.** tests/outsider/test_members_through_faults.py
