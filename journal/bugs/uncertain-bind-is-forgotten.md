# An uncertain bind is forgotten, and its address is bound twice

**Found by** an independent tester (a model). Fixed.

**How it showed.** A registrar's script handed a bind on and exited with 0. The request was refused with `bind-failed`. The next request for that
address was `created`. Then the first bind took effect. The registrar bound the address to two ports, and the running VM's address read `unknown (conflict)`.
If the first bind takes effect before the second request, that is refused.

**The promise.** An agent tells every store of an uncertain action until its result shows, so no rival is given its address.

**Cause.** `CHANGED` in `model/pending.py` has no `bind` or `export`. `_settle_order` in `decide/provision/jobs.py` frees the address as if the bind had failed.

**Fix.** Every action is pending until its result shows. The address reads `reserved` and goes to no other port.
A volume whose export is pending goes only to that client. See [pending actions](../pending-actions.md).

**Cost.** An address or volume stays held if the order never lands and is not repeated, until `abandon`.

**Tests.** tests/outsider/test_uncertain_bind_is_forgotten.py and tests/sim/test_no_action_is_forgotten.py.
