# An attestation that nobody can vouch for outlasts a restore

**Found by** an independent tester (a model). Fixed.

**How it showed.** The rebuild is ordered while a and b are dark, a is attested, and `data` is copied. Then a is readmitted and gets a VM. The copies are restored while a is cut off, and a VM on b gets the same address.

**Cause.** `suspension.begin` took a store that no other host had obeyed for a new one, though its generation was signed.

**Fix.** Every cold start after the order suspends the operator's words. With nobody to vouch, they end.
A cold start's entry has no format, so the next entry decides: one of 0.5.0 puts the words back, and that log replays as it did.

**Cost.** After a power cut between the order and the first report of a host that is not attested, the operator attests and confirms the roster again.

**Test.** tests/ledger/test_majority.py crosses attestations and retirements with a second cold start and an advance.
