# A subnet that came back to a network was no neighbour there

**Fixed.** It was in 0.6.0. Replicas could answer differently, according to what each had been asked.

**Found by** a random test that compares a ledger's neighbours with those of its own snapshot. It was written to guard a new cache, and failed on the old code too.

**Cause.** A subnet strays onto a network when one of its ports is there. The kernel shows Python a new claim only if its network differs from that
of the subnet's last. When the last such port had gone and somebody asked, Python dropped its example. The kernel still remembered the network,
so the next port there was never shown. The subnet was then no neighbour of those on that network, and their addresses were given out without its proof.
An address that a report named was still seen, since `namers` goes by every network that a subnet was ever on.

**The fix.** Dropping the example also clears the kernel's note (`Claims.await_place`). A hold that becomes a claim again is shown as well.

**Test.** `tests/ledger/test_crowds.py`: the scripted story, and seed 2 of the random one, failed before.
