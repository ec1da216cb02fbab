# The audit log hid its newest provisions, and dropped its oldest records

**Found by** independent testers (models): `clients/audit_hides_newest_provisions`, and K6. Fixed.

**How it showed.** With 100 decisions on record, `audit` left out the provision that came after them. And beyond 20,000 provisions or 100,000 decisions, the oldest were gone for good.

**Cause.** Provisions got only the room that other records left. Each kind was a list with a bound, and strangers shared theirs with the commands that agents refused.

**Fix.** The answer is the newest records of all kinds. Older ones are compressed, 1,000 at a time, and stay in the snapshot. `--until INDEX` pages back to them.

A file beside the log was not chosen: a replica that rejoins with an empty disk would lack it.

Callers that were turned away are the exception. They need no certificate, so keeping each would let anyone fill the store. Each batch of them becomes one record with their number.

**Cost.** Memory grows by under 100 bytes a provision. The two tests that no container grows now bound these batches by their records.

**Test.** tests/ledger/test_audit.py.
