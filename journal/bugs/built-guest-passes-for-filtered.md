# A VM that Rollcall built passes for filtered

**Found by** an independent tester (a model). Fixed.

**How it showed.** Its guest took another address from a DHCP server on the wire. A roll call proved that address free, and a second VM got it.

**Cause.** Such ports were left out on purpose, so that a first provision would not close its subnet.

**Fix.** They count like any other.

**Cost.** A subnet with no registrar needs a `seal` from its first unfiltered VM on. The labs' tests that build several VMs now seal first.

**Tests.** tests/machines/test_reach.py. The tester's script `built_guest_passes_for_filtered` and its control pass.
