# A database that has lost a host's `disabled` passes

**Found by** an independent tester (a model). Open.

**How it shows.** `compare` matches a database that has enabled a disabled host, and a standby takes a night without that column. The host may then get a new VM. No address or volume is given twice.

**Cause.** Only the backup knows that a host is disabled, and nothing sets one backup's word against the last one's.

**Why it is open.** OpenStack's conversion writes a blank for an enabled host, so a night on which the last disabled host was enabled looks like one that lost the column.
And the repair and the hand-back disable and enable services themselves, which a comparison would have to excuse.

**What helps.** `disabled` in the roster outranks every backup.

**Test.** An expected failure in tests/standby/test_lost_columns.py.
