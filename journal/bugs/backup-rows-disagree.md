# Of two rows in a backup that disagreed, one was believed by its order

Found by an independent tester (a model), part: clients.

## How it showed

A volume was listed as multi-attach and as not. The row that sorted first won, and a stopped VM's disk went to a second VM.
A silent host in two racks counted only in the last. 0.4.0 had closed that script, since the backup's rack no longer places a host.
But the same mistake remained for a host's kind, and for a subnet's range, pools, gateway and registrar.

## Cause

`is_multiattach` read `backup[0]`, and `Topology.take_backup` overwrote.

## Fix

A volume is multi-attach only if every row says so. `contradictions.py` makes one row of two, in any order: a field on which they
differ is unknown, gateways add up, and only what both allow is in the pool. Refusing such a backup was rejected, because the manual
promises to take it.

## Test

`tests/ledger/test_backup_doubts.py`.

## Cost

A subnet that the backup puts on two networks gives out nothing until an agent or the operator states its pools.

Reads and exports went on showing either row's `multiattach`, so an exported database could allow what the ledger refused. They now show
a row that is not multi-attach, if there is one: `tests/export/test_contradictions.py`. Sorting only the row that fills in a report was not
enough, since a volume that no agent reports shows the backup's first row.
