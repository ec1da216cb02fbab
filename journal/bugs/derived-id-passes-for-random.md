# A derived VM id passes for a random one, and is made again

**Fixed.** A derived id is no longer a version 4 UUID, so another request that names it must prove it free. The test passes.

**Found by** an independent tester (a model), by reading the rules of [eras](../eras.md), and shown on real processes. Open.

**How it shows.** A request with no `vm` makes a VM on b. The store is restored from before that, and b is silent. After `epoch advance`, a request of the new era
gives the first answer's `vm`. It is `created` on a, so two running VMs have one id. That breaks promise 5. The promises except a random UUID that is sent again, but
say that a derived id cannot be made again. With the id `web` nothing is made.

**Cause.** `request_ids.vm_for` marks a derived id as a version 4 UUID, and any such id that a caller gives is taken to be new.

**What might end it.** Derive ids in a form that no random UUID has, as for ports. One that is given as `vm` would then wait for every hypervisor, like a name.
Ids that a release derived must stay as they are.

**Tests.** In `tests/outsider/test_lost_vm_has_changed.py`, `test_a_derived_vm_id_is_not_made_again_under_a_second_request_id` is expected to fail.
