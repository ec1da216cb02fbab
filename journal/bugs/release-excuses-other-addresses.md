# A release in one subnet excuses a backup that lacks another's reserved addresses

**Found by** an independent tester (a model). Fixed.

**How it showed.** One subnet had 60 addresses in use and one `reserved`. Another had 100 `reserved`. `release --subnet` of the first freed that one address.
After the hand-back, a nightly backup had only the 60, of 161. The standby took it. After the next rebuild an address of the second subnet read `absent`,
and a new VM was `created` with it. If the release names the one address, the backup is refused and the 100 stay reserved.

**The promise.** docs/standby.md: a backup is refused if it lacks half of a table. No reserved address is given out.

**Cause.** It is another shape of [first-backup-drops-reserved-addresses](first-backup-drops-reserved-addresses.md). `_released` in `ledger/standby.py` counts
every row of a released subnet, also those in use. `_shrinkage` takes that count off the rows that no agent reported, which are other rows.

**Fix.** Only released rows of the backup that no agent has reported are counted.

**Cost.** The return to standby reads each such row once. Not measured.

**Test.** tests/outsider/test_release_excuses_other_addresses.py, which failed before.
