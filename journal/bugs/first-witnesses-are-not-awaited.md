# Witnesses that a cold start appoints are not awaited

**Found by** an independent tester (a model), by reading. Fixed, and never released.

**How it would show.** Copies with no witnesses yet, such as those of 0.5.0, are started while half of the hosts are silent. An attested host becomes a witness, is readmitted, and gets a VM with no other host told. If the copies are restored, its attestation counts again and the address can be given twice.

**Cause.** `suspension.begin` chose whom to await before the cold start appointed the first witnesses.

**Fix.** It appoints them and awaits them too. **Cost:** in that case the operator must attest again.

**Test.** None here. The tester's probe, which upgrades real processes of 0.5.0, is refused the address with the fix.
