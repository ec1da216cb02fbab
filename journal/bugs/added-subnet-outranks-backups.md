# The last incident's `subnet add` outranks newer backups, so an address is given out twice

**Found by** an independent tester (a model). Fixed.

**How it showed.** In one incident the operator ran `subnet add --rack r1`. After the hand-back the cloud stretched that subnet to r2, and the standby's
backups said so. In the next incident r2 was dark, with a VM newer than the backup. The store still took the reach to be r1, and gave that VM's address to a new one.
With no `--pool` this lasts until the second backup. With a `--pool` that the database has since dropped, it lasts for good.

A registrar's last row stays in the same way. A subnet with a pool, which its registrar stopped serving and which four later backups described
with no pool and no registrar, read `absent` with its old range, also in the export. That was seen once.

**The promise.** 5: no address is given out twice.

**Cause.** `describe` in `facts/fleet/catalogue.py` prefers `former_subnets` and `added_subnets` to the backup, and the reach of an added subnet is trusted
after the store has ceased to be its only allocator. `_is_restated` in `decide/ageing.py` never drops a row that has `kept_back`, or pools that the backup lacks.

**Fix.** A hand-back, and the end of a standby, mark every such row as outdated. Unless an agent reports the subnet, its reach is then trusted no more than a backup's, and it has no witness.
The backup's racks place its VMs, and an address must be in the backup's range and pools too. Dropping the row would lose the pools and kept addresses that only it has.

**Cost.** In a later incident that subnet waits for every rack.

**Test.** tests/outsider/test_added_subnet_outranks_backups.py.

## The old range in an export

The row was kept for its pools, and with it its range, network and registrar. So an export showed a range that the database had changed nights ago, and a renumbered subnet gave out nothing.

**Fix.** When a row with no limits of its own would be dropped, one with limits is restated instead (`AgedOut.restated`). It takes the backup's columns, and keeps its own attributes.
Its pools go if the backup has some, or if they lie outside the new range.

**What lost.** Preferring the backup whenever the row is outdated. Just after a hand-back the backup is older than the row.

**Cost.** As for any row, it takes the second nightly backup. If a range has grown and the backup names no pools, only the old pools are used.

**Test.** `test_so_does_a_range_although_its_pool_is_kept` in tests/standby/test_ageing.py. All four cases failed before.
