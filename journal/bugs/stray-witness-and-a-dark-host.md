# A silent host's address is given out, although a witness shows that its subnet is on that network

**Found by** a developer (a model), from what [an earlier fix](stray-witness-is-unbound.md) left.

**How it shows.** Subnets s and t have one range. s states network n and has a registrar, and t states m. A port on n holds an address under t, by a witness only.
A host that t reaches is silent, and has 10.1.0.5 under t on n. A provision in s gets 10.1.0.5. If t has a registrar, the address is not bound there.
With a claim in place of the witness, the request is refused.

**The promise.** Promise 5, and rule 3 of the evidence: a new address needs a proof from each subnet that contains it.

**Cause.** `Spaces.neighbours` found a subnet on another network than its own only by claims and by the backup.

**Fix.** It also asks `HeldAstray` for the overlapping subnets that state another network or none, or that nobody describes, and under which a port on this one holds an address now.
In `apply` that hangs on `across`, as the earlier fix does.

**Cost.** While such a witness is reported, s waits for t's proof too. After it has gone, each question about s's neighbours scans t's addresses, until the replica restarts.

**Tests.** `tests/outsider/test_stray_witness_and_a_dark_host.py` and the last four in `tests/ledger/test_held_astray.py`, which failed before.
