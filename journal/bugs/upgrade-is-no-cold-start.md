# The cold start that opens a 0.3.0 folder has none of a cold start's guards

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Copy `data` before the upgrade, as the manual advises, upgrade, provision, and later restore that copy under this version.
Host b, which got the VM, is silent by then.

- A provision was open in the copy, and was carried out on b after the upgrade. After `epoch advance` the store carries it out again by itself, on host a. One
  VM id is then on two hosts.
- A sealed subnet gives b's address to a second VM, if no agent that answers knows of the lost history.

If this version wrote the copy, the first stays `uncertain` and the second is refused.

**The promise.** 5, through a restore. "A sealed subnet with no registrar waits until every host in its reach has answered since", and "a request that was
open in the copy may need `abandon`" (docs/promises.md).

**Cause.** `Migration.takes_entry` gives the released ledger every entry before the first *data* entry of today's format. That includes the new version's own
`cold` entry. So `State.cold` stays 0, and no job is marked `revived`. By the code, an override on such folders is the same.

**Fix.** Every upgrade stops all replicas, so the converter ends with the very steps of a cold start.

**Cost.** After an upgrade, a sealed subnet with no registrar waits for the hosts in its reach, as after any cold start.
`test_a_released_address_of_a_sealed_subnet_is_given_out` expected a grant beside a silent host, which is this bug. It now expects the refusal, and
after `attest` a grant that rests on the seal.

**Test.** `tests/outsider/test_upgrade_is_no_cold_start.py` (set `ROLLCALL_ALL_ESTATES=1`).
