# A word from before the rebuild outlasts a restore that nobody notices

**Found by** a model, by reading, and then shown in one process. Fixed for attestations, and open for retirements and rosters.

**How it shows.** Host a is retired while the store only observes or stands by, and `data` is copied. Then every other host goes off, and a comes back. The rebuild reaches only a, and gives it an address.
The copies are restored with a off and the others back. No agent remembers that rebuild, so the next one gives the address again.

**Promise.** No address is given twice, also after a restore.

**Cause.** Before the rebuild no agent has a position, so a cold start suspends nothing. The words end only if an agent remembers a generation that the store lacks.

**Fix for attestations.** One from before the last cold start ends with the order to rebuild. **Cost:** the operator attests again.

**Why the rest is open.** A standby keeps its retirements through every upgrade, and its rebuild must need no human. The words would have to be suspended at the order until [more than half have obeyed](silent-hosts-answer-an-inquiry.md),
and a host that is taken back would have to wait for half. That has not been tried. It would keep a cloud that has lost most of its hosts from using new ones.

**Test.** tests/ledger/test_majority.py. The case of an attestation failed without the fix, and that of a retirement is an expected failure.
