# An export loses gateways and pools, and a rolled-back store overwrites a newer one

**Found by** an independent tester (a model), part: the operator's tools.

## Gateways and pools

**How it shows.** A store refuses 10.1.0.1, since it is a gateway or outside the pools. Its export has neither fact, and a store
that is rebuilt from that export gives the address to a VM. It takes one of these:

- The backup names one gateway, and an agent another.
- Two agents report the subnet, only one of them sees its gateway or pools, and that one no longer reports it at the next rebuild.

**The promise.** The export is "exact", and "can serve as the next backup". "A gateway address that any source has ever named is
never given out" (docs/evidence.md). A controller that is seeded from the SQL export lacks them too.

**Cause.** `_small_table` in `store/archive.py` writes `Subnet.row`, which is the first of the agents' rows in sorted order, and so the
one with no attributes. The backup fills in only attributes that it lacks. Allocation goes by all rows and by `former_gateways`.

**Fix.** Where the other sources say more than that row, the export has the gateways of all, and the pools that allocation goes by.

## A rolled-back store

**How it shows.** Restore the store from a copy that is older than the last export. In the phase `rolled-back`, `export` to the same
folder succeeds once the log has grown past the export's index. The folder loses the VMs and the added subnets that are newer than
the copy. Of an added subnet's range it may have been the only record.

**The promise.** "A folder is not replaced by an older state" (docs/export.md).

**Cause.** `_why_poorer` in `export/archive.py` compares generations and log indexes, and the indexes of two histories say nothing
of each other. `Surveys.export` does not look at `rolled_back`. After `epoch advance` the generation is higher, so by the code
the folder is then replaced at once.

**Fix.** The manifest lists the log's terms, each with a digest of its nonce. A store replaces its own export only if it has the same terms
up to that export's index. Refusing in the phase `rolled-back` would not do: it ends with `epoch advance`, and begins only if an agent notices.

**Cost.** After a restore or an override that lost what a folder has, exports need another folder. An export of 0.3.0 lists no terms, and is
judged by generation and index alone.

## A store that was resumed from memory

**Found by** a model that read the fix above. It was reproduced on a ledger and the real export code, not on suspended machines.

**Cause.** Such a store stays in its term, so its terms are those of the export.

**Fix.** The manifest also has a mark for each of the last 10,000 decisions and 10,000 provisions, made of its index and time. The store must have the
folder's last of each kind. Reports are not marked, since agents give them again. A running digest of the log would not show that one history
begins with the other, and asking the store about the folder's index would have changed the API.

**Cost.** Up to 220 kB in the manifest. A folder is not guarded against the loss of a decision, or provision, once 10,000 later ones of that kind were made.

**Tests.** `tests/outsider/test_export_as_the_next_backup.py`, and the last of `tests/export/test_last_good.py`.
