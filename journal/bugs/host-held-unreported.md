# A host that died between its hold and its report stayed held for good

**Found by** an independent tester (a model). Fixed.

**How it showed.** The hand-back did not name it. Once it answered, neither the queue nor a second `handback` knew of it.

**Cause.** The hosts that were left were fixed at the return to standby, from last reports.

**Fix.** A hold with no outcome counts as held. In standby, so does any held daemon that a host reports later.

**Cost.** None.

**Tests.** tests/handback/test_machines.py. The tester's script is right now, and so is its control.
