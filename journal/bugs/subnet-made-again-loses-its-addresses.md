# A running guest's address reads `absent` in a subnet that took a deleted one's range

**Found by** an independent tester (a model). Fixed.

**How it shows.** A switch's script describes `former` (10.2.0.0/25), and later `second` (10.2.0.0/24) in its place. A guest of plain libvirt then starts with 10.2.0.5.
The cloud is `complete`, the address reads `absent` in `second`, and the export has it under a subnet of 10.1.0.0/24. A provision of it is refused.

**The promise.** Promise 5: in a `complete` scope every live address appears exactly once.

**Cause.** `Described` in `replica/facts/fleet/described.py` counts former subnets like reported ones, so `other_subnet` finds two and joins neither.

**Fix.** A subnet that an agent describes now comes before a former one.

**Cost.** One more set of subnets' ids.

**Test.** tests/real/machines/test_subnet_made_again.py, with its control.
