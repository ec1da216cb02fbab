# `compare` passes a database that has lost `kept_back`, or gives a volume to another project

**Found by** an independent tester (a model). Fixed.

**How it showed.** The backup kept 51 addresses of a subnet back. The reloaded database had neither that column nor pools. `compare` found nothing,
and `handback --backup` and `standby` took it. After the next rebuild, a VM was `created` with one of those addresses. A database that has lost its pools is found.

Likewise, a volume named no project, and its last VM was project p's. The store refused it to another project, and exported `last_project`.
`compare` passed a database in which it is that other project's.

**The promise.** docs/handback.md: "values that no machine shows ... must be as the store has them". docs/backups.md: kept-back addresses "are never given out".

**Cause.** In `queries/comparison.py`, `_unvouched_subnets` compares with the store's pools alone, and `_on_record` does not ask `owners.of_volume`.

**Fix.** Both are findings now, with [others of the kind](compare-passes-lost-limits.md), and so is another registrar for a subnet that no agent reports. A volume with no project still passes.

**Cost.** `compare` looks up the last VM of each volume that names no project.

**Test.** tests/handback/test_compare.py.
