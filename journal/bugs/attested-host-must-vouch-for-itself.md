# An attested host must vouch for its own attestation

**Found by** an independent tester (a model). Open.

**How it shows.** One of two hosts is off and attested, and the other serves. After a plain power cut the other vouches, but provisions are refused until the operator speaks again. With one of three they are served, as they were with one of two before each witness had to vouch.

**Promise.** Attestations count again once each agent that was in service, and half of all, have vouched.

**Cause.** Silent hosts stay witnesses unless most remain, even once attested (`facts/witnesses.py`). `suspension.begin` awaits them, though they may not vouch, so every cold start ends the words for good.

**Partly fixed.** The control, with one host of three, failed now and then: the power went between the attestation and the next tick, which drops silent witnesses. An attestation now drops them at once, by the same rule.

**What is left** needs half of the witnesses silent at once, and gives a refusal, never a wrong answer. Not to await the host would be unsafe: as a witness, it may have got a VM in a lost history with no other host told.
We tried taking every attested host out of the witnesses, and undid that. Two hosts that were off in turn then got no VM until both were up.
The tester's case also still failed, probably because no witnesses had been appointed yet. Appointing them at the attestation is untried.

**Test.** tests/outsider/test_power_cuts_drop_an_attestation.py. One case of tests/outsider/test_upgrade_undoes_release.py passed before this bug, and is now an expected failure.
