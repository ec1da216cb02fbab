# A second power cut drops an attestation

**Found by** an independent tester (a model). Fixed.

**How it shows.** A store with no roster has an attested host. After a power cut another host is late, and the power is cut again. Every agent then comes back with its memory, but provisions are refused until the operator attests again. After one power cut they are served, as they were after two before each witness had to vouch.

**Promise.** Attestations count again once each agent that was in service, and half of all, have vouched.

**Cause.** `_is_superseded` in `facts/suspension.py` takes `of_the_list and not list_in_doubt` to mean that the operator has spoken. With no roster or retirement, that holds from the start.

**Fix.** It also asks that a roster has been confirmed. That costs nothing.

**Test.** tests/outsider/test_power_cuts_drop_an_attestation.py.
