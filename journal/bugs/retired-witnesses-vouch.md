# Witnesses that a lost history retired vouch for an old attestation

**Found by** an independent tester (a model). Open.

**How it shows.** Host a is attested as off when `data` is copied, and the empty hosts b and c then go off. The operator readmits a and retires b and c, as the refusal of a VM on a advises. A VM on a gets 10.1.0.9. The copies are restored while a is cut off, and b and c are back. The old attestation counts again, also after `epoch advance`, and a VM on b gets 10.1.0.9 too. If b and c stay up, it is refused.

**Promise.** No address is given twice, also after a restore.

**Cause.** Once all witnesses are retired, `witnesses.tick` appoints new ones, though none of the old has synced anything. The copy still asks only the old ones.

**Why it is open.** The restored store has the same evidence as after a plain power cut in which b and c were off. So only the lost history could prevent it, by giving no VM to a host that is taken back once all witnesses are retired, for the rest of the incident.
That has not been tried. The refusal now advises retiring only hosts that are gone for good, which is no fix.

**Test.** tests/outsider/test_retired_witnesses_vouch.py.
