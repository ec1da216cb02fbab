# An address that a port holds under a subnet of another network reads `absent`

**Found by** an independent tester (a model), whose part was the last changes. It is what [an earlier fix](stray-witness-is-unbound.md) left.

**How it shows.** Subnets s and t have one range. s states network n, and t states m. A running VM's port is on n, and its host reports its only address under t, as held
(`witness=true`). Under s that address reads `absent`, while a provision of it is refused with `ip-taken`. It is never given out. If the VM also claims an address under t, it reads `reserved`.

**The promise.** Promise 4. An address that is taken in one overlapping subnet [is taken in all](../../docs/evidence.md#3-addresses-belong-to-a-network).

**Cause.** `proofs._namer` and `unbinding` ask `held_astray`, but `identity.locate`, which serves reads, did not.

**Fix.** Where the answer would be `absent`, `locate` asks it too, and answers with the holder's row. No entry is applied by `locate`, so stored logs are not affected.

**Cost.** A read of an address judges it once more. That was not measured.

**Test.** `tests/outsider/test_stray_witness_reads_absent.py`, a strict expected failure before the fix.
