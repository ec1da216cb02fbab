# A subnet that is in use reads `absent` once its registrar is retired, and the next backup lacks it

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** Only the registrar reports a subnet. It is retired, and the subnet is sealed, as the queue says. VMs run in it and provisions succeed,
but `get subnet` says `absent`. So does the export, whose readers are told to filter on `state`. As the next backup it has the live addresses and no subnet, so
the range, the gateway and the pools are lost.

**The promise.** 4, and docs/export.md: the export is exact, and can be the next backup.

**Cause.** `judge_subnet` in `queries/readings.py` calls a subnet that no agent reports `absent` if its row names a registrar. It looks neither at
whether that is retired, nor at the seal, nor at live addresses. `strip_verdicts` then skips the row.

**Fix.** A subnet that is sealed and whose registrar is retired, or in which an agent has an address, reads `reserved`, as one with no registrar did. It costs one pass over
the addresses for a subnet that has had some and that nobody describes.

**A first attempt** let any seal count. No seal is ever lifted, so a subnet that its answering registrar had deleted read `reserved` for good.
With the registrar retired nobody is left to tell of a deletion, and the subnet stays on record like one that never had a registrar.

**Tests.** `tests/outsider/test_subnet_absent_with_its_registrar.py` and `tests/ledger/test_sealed_subnets.py`.
