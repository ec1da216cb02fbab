# A misspelt pool makes an empty subnet read as full

**Found by** an independent tester (a model), part: the operator's tools and the clients.

**How it shows.** subnets.csv has the column `allocation_pools`, with one of these. `doctor` and `rebuild` take it with no note.

| The cell | Addresses given out, of 80 |
| --- | --- |
| `10.1.0.20 - 10.1.0.99`, or `10.1.0.20,10.1.0.99` | The two ends |
| An en dash, `10.1.0.20-99`, a CIDR, or neutron's `[{"start": …, "end": …}]` | None |
| `N/A` or `-` | None |

Every further provision is refused for good with `subnet-full`, "Subnet s has no free address". Nothing is given out twice.

**The promise.** "A pool that is not written as `FIRST-LAST` […] is refused. A cell with no address in it limits nothing"
(docs/backups.md), and promise 6.

**Cause.** `with_limits` in `backup/limits.py` checks only columns of other names, such as `pool`. The documented column is passed on as it is,
and `ranges.pool` takes a word that it cannot read for a pool with no address. An export writes `none` for such a pool, which must stay readable.

**Test.** `tests/outsider/test_misspelt_pool_fills_a_subnet.py`.

**Fix.** `check_pools` reads the documented column by the rule of the others. Spaces around the dash are dropped, a cell with no address
limits nothing, and the rest is refused, as is a pool that runs backwards. `none` and `[]` still allow no address.

**Cost.** A backup whose cell is rewritten gets another id. Stored logs mean what they did. This first fix mishandled
[one address](pool-of-one-address.md) and [old exports](old-export-with-a-misspelt-pool.md).
