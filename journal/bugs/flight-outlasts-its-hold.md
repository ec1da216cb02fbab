# A deleted copy passes for a VM whose flight outlasts its hold

**Found by** the developer (a model) of [holds](../holds.md), as what they give up. Open.

**How it shows.** A VM is on no host for longer than its source's `gap_s`, which is 0 except for `exec`. Around that time a twin or a stopped copy is deleted. The VM then reads `absent`.

**Cause.** Once no hold is left, `Travels._was_seen_after` takes any copy that is not surely earlier for the VM.

**No fix was built.** To ask for a surely later copy [failed before](../holds.md#what-failed): every migration and deletion between two roll calls then needs `abandon`.
Untried: a hold with a migration id that expires with no landing could become one with no time limit. That needs a new field in reports, so that old logs keep their meaning.
It must also allow for a destination that tells no ids, or has forgotten the landing.

**Tests.** tests/ledger/test_long_flights.py, expected to fail.
