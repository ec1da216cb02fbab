# The address of a VM that migrated off its registrar was released and given to another

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A hypervisor was the registrar of its own VM. The VM migrated away, and the binding stayed for a while and
then ran out, in flight. The VM read `moving`, but its address read `reserved`. `release --all` freed it, a provision took it,
and the arrival made a conflict. With another host as the registrar it stays `moving`. This breaks V6 and promise 5.

**Cause.** `Claims.recast_guests` turns the one row from a claim into a binding when the port leaves, and leaves no ended claim
behind. A flight carries only ended claims and held addresses.

**Test.** `tests/outsider/test_registrars_guest_in_flight.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

Not fixed.
