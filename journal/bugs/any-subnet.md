# An address of subnet `*` was given out unless a host reported it at that moment

**Found by** an independent tester (a model), part: ledger.

**How it showed.** A host that cannot tell an address's network reports it under `*`. While its VM was between hosts, a new VM got the address,
with no operator involved. The backup's addresses under `*` were given out too. And in its real subnet a held one read `absent`.

**Cause.** The grant had one extra line for `*`, which looked at current rows alone. Reads had none.

**Fix.** `*` is one more subnet under which an address may be named, on every network (`Spaces.namers`), so the same rules hold it as any other:
flights, traces, the backup and releases. An address that would read `absent` takes `reserved` or `unknown` from its twin under `*`.
`release --all` now also covers subnets that only the backup's addresses name. It had skipped them, which would have held these for good.

**Test.** `tests/ledger/test_one_address.py`.

**Cost.** An address that was once under `*` stays reserved in every subnet until `release --all` or `release --subnet '*'`.
A list of addresses makes one more pass over them if any has `*`.
