# After a hand-back, a backup that lacks most addresses replaces the good one

**Found by** an independent tester (a model). Fixed.

**How it showed.** A cloud had 5 addresses in use and 60 `reserved`, which nobody released. It was handed back with all 65, and the standby got
that backup, as the manual says. The next night's backup had only the 5. The standby took it. After the next rebuild a reserved address read `absent`,
and a new VM was `created` with it. With one good backup in between that differs by a row, the short one is refused and the address stays reserved.

**The promise.** docs/standby.md: a backup is refused if it "lacks half of a table that no agent or complete rebuild saw shrink". No reserved address is given out.

**Cause.** It is a regression of [the fix for a needless refusal](standby-refuses-what-was-handed-back.md). `_was_searched` in `decide/operator/standby.py`
excuses every row that no agent reported, also those that the rebuild left `reserved`. At Larkspur's size, that is most of the 2 million addresses.

**Fix.** The return to standby records how many of the backup's addresses and attachments had been released. Only that many are excused.

**Cost.** None known.

**Test.** tests/outsider/test_first_backup_drops_reserved_addresses.py, which failed before.
