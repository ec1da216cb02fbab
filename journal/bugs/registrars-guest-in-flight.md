# The address of a VM that migrated off its registrar was released and given to another

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A hypervisor was the registrar of its own VM. The VM migrated away, and the binding stayed for a while and
then ran out, in flight. The VM read `moving`, but its address read `reserved`. `release --all` freed it, a provision took it,
and the arrival made a conflict. With another host as the registrar it stays `moving`. This breaks V6 and promise 5.

**Cause.** `Claims.recast_guests` turns the one row from a claim into a binding when the port leaves, and leaves no ended claim
behind. A flight carries only ended claims and held addresses.

**Test.** `tests/outsider/test_registrars_guest_in_flight.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** When a VM's port leaves a registrar, `changes._end_guests_claims` adds an ended claim for each of that registrar's
bindings to it, with the port's cause. The ledger then holds what it would with another host as the registrar, and no rule changes.
`tests/ledger/test_registrars_guests.py` also has a VM that came and left between two reports, which had the same fault.

**Wrong guess.** The first fix ran only for registrars that had ever had a VM in a scan, as `recast_guests` does. That missed the
VM that only passed through.

**Cost.** One more row of history for each such address. A registrar's removed blocks are unpacked once more. Not measured.
