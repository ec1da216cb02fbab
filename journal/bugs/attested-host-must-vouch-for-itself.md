# An attested host must vouch for its own attestation

**Found by** an independent tester (a model). Fixed, at a cost that no fix can avoid.

**How it showed.** One of two hosts is off and attested, and the other serves. After a plain power cut the other vouches, but provisions are refused until the operator speaks again. With one of three they are served.

**Promise.** Attestations count again once each agent that was in service, and half of all, have vouched.

**Cause.** Silent hosts stayed witnesses unless most remained, even once attested (`facts/witnesses.py`). `suspension.begin` awaits them, so every cold start ended the words for good.
Before the first witnesses were appointed, it awaited every host.

**Fix.** An attestation or a retirement appoints the witnesses if there are none, and takes its hosts out of them, provided that another is connected.

**Cost.** If b outlasts a's attestation and then goes off, a gets no VM until b is back, or an agent under b's name. With more hosts that was so already. Any one witness will do, for one call.

**Why not both.** Copy the store while a is attested and b serves. Let b go off, and a come back and get a VM. Restore the copy, with a off and b back. Every disk and message is now that of a plain power cut.
So either b's word is not enough after a power cut, or a must wait for b. We chose the second. Every upgrade is a cold start, while the other case needs two halves that are never up together. It is also what the promise says.

**Failed attempts.** The first took attested hosts out but appointed no witnesses, so the tester's case still failed. It was undone for that, and for the cost above, before we saw that the cost is necessary.
On paper, a lease lost: a would wait a while, and b would vouch only after a shorter gap. But an agent that lost power too cannot tell how long the gap was.

**Tests.** tests/outsider/test_power_cuts_drop_an_attestation.py and tests/outsider/test_upgrade_undoes_release.py.
The set-up of tests/outsider/test_silent_host_vouches_for_an_attestation.py required that a be served in just that case. Its steps stay, and it now requires exactly one of the two grants.
A further case, in which b goes off before the attestation, requires what it did before.
