# A domain that is made anew loses its address

**Found by** an independent tester (a model), on real libvirt. Fixed.

**How it showed.** A backup's VM was joined to its domain. The old panel then started it anew with its name and MAC but a new UUID, as `virsh create` does for an XML with no `<uuid>`.
The VM read `absent` and the cloud `complete`. After the runbook's `release --all`, another customer's VM got the running guest's address. A store that had never seen the first domain held it.

**Cause.** `Lookalikes` sought a likeness only for a VM or port that no agent had ever reported. A report that had ended ruled one out.

**Fix.** Only a current report does. That also covers a card that comes back with another MAC, which the new test showed to lose its address too.
The two domains' UUIDs count as a difference, so `match --all` leaves the pair to a person: a deleted VM's name and MAC may have gone to a newer one.

**A regression,** which a second tester (a model) found: `match --all` then joined a removed card's port to a second card that had been reported beside it. Two cards' MACs now count as a difference too.

**Test.** tests/ledger/test_domain_made_anew.py crosses four ways of joining with both kinds of ending and both hosts. 17 of its 24 cases failed without the fix, and the others are controls.

**Cost.** A deleted VM whose name or MAC a newer one has reads `unknown` until a `match`. So does one with neither a UUID nor a MAC in the backup, while any guest is joined to nothing.
