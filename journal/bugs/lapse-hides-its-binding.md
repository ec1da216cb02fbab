# A lapse did not list its binding

**Found by** an independent tester (a model). Fixed.

**How it showed.** The power failed during a bind. The request lapsed with no evidence, and its address stayed bound.

**Cause.** Only an order's outcome added to that list.

**Fix.** A lapse or a refusal lists every reported binding of its ports. An order that was under way at the cold start is listed as one that it may leave.

**Cost.** None.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `lapse_hides_its_binding` ran right afterwards, unadapted, and so did its control.
