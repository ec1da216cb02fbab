# A request of one incident made its VM in the next

**Found by** an independent tester (a model). Fixed.

**How it showed.** A hypervisor lost power during a create, and the cloud was handed back without it. The next rebuild ordered that create again, on an address that another VM had by then.

**Cause.** The return to standby left open jobs as they were, and a new grant stamped them with the new generation.

**Fix.** The hand-back ends them as a cold start does, so only reports decide them. See [the decision](../what-ends-with-an-incident.md).
An order to rebuild that was sent before a hand-back, and arrives after it, is refused too.

**Cost.** Such a request is `lapsed`, and its caller must ask again.

**Tests.** tests/standby/test_next_incident.py. The tester's script is right now, and so is its control.
