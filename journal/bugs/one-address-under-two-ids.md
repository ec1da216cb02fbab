# Three rules looked an address up under one subnet's id only

Found by the simulator (`close` seed 41005913, the one failure in 7,361 fresh `mix` seeds at 924dfd4). The developers (models) found the
second and third by looking for the same mistake.

## How it showed

Two subnets overlap on one network. The registrar binds an address under one id, and a hypervisor reports it under the other.

1. A VM once left a host with no cause, and its volume is still exported there. It is `live` on its new host with all that it had, but the
   queue lists it as "on no host", and the cloud stays `open` until `abandon`.
2. A virtual IP is in use, and its binding names a port that no host has. `plan leftovers` offered to unbind it. Under one id it does not.
3. If the address was taken up after the draft, the step was still sent.

## Cause

`traces._lacks_any`, `leftovers._is_held` and `Grounds._to_unbind` read the rows of one key. [Subnets that can meet](../address-spaces.md) need
`Spaces.rivals` too. The first guess for the seed was a lost departure, since the VM had made four moves in a second. That was wrong: printing
its belongings showed one address twice.

## Fix

All three also read the rivals. The other readers of one key were not changed, and were not all examined.

**Tests.** `test_a_vm_does_not_lack_an_address_that_is_bound_under_another_subnets_id` in tests/ledger/test_traces.py, and the two `test_nor_is_…`
in tests/ledger/test_grounds.py. Each failed before. The seed passes.

**Cost.** Nothing where no subnets overlap. Logs of released versions are converted by their own rules, and keep their meaning. In a log that an earlier
build of 0.4.0 wrote, a step of the third kind that is replayed now reads as not sent.
