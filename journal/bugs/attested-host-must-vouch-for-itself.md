# An attested host must vouch for its own attestation

**Found by** an independent tester (a model). Fixed.

**How it shows.** One of two hosts is off and attested, and the other serves. After a plain power cut the other vouches, but provisions are refused until the operator speaks again. With one of three they are served, as they were with one of two before each witness had to vouch.

**Promise.** Attestations count again once each agent that was in service, and half of all, have vouched.

**Cause.** Silent hosts stay witnesses unless most remain, even once attested (`facts/witnesses.py`). `suspension.begin` awaits them, though they may not vouch, so every cold start ends the words for good.

**Fix.** The control, with one host of three, failed now and then: the power went between the attestation and the next tick, which drops silent witnesses. An attestation now drops them at once, by the same rule.

That was not enough with half of the witnesses silent, as tests/outsider/test_upgrade_undoes_release.py also showed. Not to await the host would be unsafe: as a witness, it may have got a VM in a lost history with no other host told.
So an attested host leaves the witnesses, if a connected one remains.

**Cost.** Two hosts that are off in turn get no VM until both are up.

**Test.** tests/outsider/test_power_cuts_drop_an_attestation.py.
