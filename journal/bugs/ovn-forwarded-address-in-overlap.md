# An address that OVN forwards is given out, if another network has its number

**Found by** an independent tester (a model). Fixed.

**How it showed.** A load balancer forwarded 10.1.0.60, and an unrelated tenant's port had the same number. It read `absent`, and was given out.

**Cause.** Forwarded addresses counted as placed if any switch had the number.

**Fix.** Only a switch that leads to the rule, itself or through a router, can place it. Otherwise it is held in every subnet.

**Cost.** None measured.

**Tests.** tests/real/machines/test_odd_layouts.py. The tester's script `ovn_forwarded_address_in_overlap` and its control pass.
