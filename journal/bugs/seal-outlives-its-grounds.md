# A seal that rests on a host being off or gone goes on once the operator takes that back

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** In a subnet with no registrar, host b has an address that no report names. The provision of that address answers
`created`, with the proof `sealed`, while b is awaited and has not reported. It takes one of these:

- b reports, falls silent, and takes the address. It is switched off, attested, and the subnet is sealed. It is switched on again and
  readmitted, and its agent has yet to connect.
- b never reports. It is retired, and the subnet is sealed. It turns out to exist, so the operator confirms a roster that names it.

**The promise.** 4 and 5. "A readmitted host must report once first" (docs/architecture.md). "A roster file that names a retired host has it
waited for again" (docs/evidence.md).

**Cause.** `_sealed_proof` in `ledger/proofs.py` waits for `reach.unheard` among `once_attested`. `unheard` is those never covered in this
generation, not those that have not answered since the seal, and a retired host is not in `once_attested`. By the code, the same goes
for a host that a cable, a roster or a new backup first names after the seal.

**Fix.** `Map.excused` has the index of the last `attest`, `readmit` or `retire` of each host. A sealed subnet waits for such a host in its reach while it is
expected, not attested, and has answered no later call.

**Cost.** After `readmit`, sealed subnets with that host in reach are blocked until it answers, even if it had reported earlier.

**Not changed.** A host that is first named after the seal does not block it. That is what every newly racked machine looks like, and the seal says that only
the store gives it addresses. One that was there all along was missing from a list that was proven or confirmed whole: see [what nobody knows](what-nobody-knows.md).

**Test.** `tests/outsider/test_seal_outlives_its_grounds.py`.
