# A database that had lost a host's `disabled` passed

**Found by** an independent tester (a model). Fixed.

**How it showed.** `compare` matched a database that had enabled a disabled host, and a standby took a night without that column. The host could then get a new VM.

**Cause.** Only the backup knows that a host is disabled, and nothing set one backup's word against the last one's.

**Fix.** `compare` names such a host, unless the roster has enabled it. A night that lacks the column is refused. One that lacks only the host's row carries it over while the host has an agent:
disabling a host and then deleting it from the database is how hosts leave service, and the store would have begun to fill it.

Two things had kept this open.

| Obstacle | Options |
| --- | --- |
| Blocks leave blanks out, so a night on which the last host was enabled looked like one without the column | Writing `false` for each blank lost: it would reach exports, and from there a roster, which outranks every later backup. **The order now says whether the header had the column** |
| nova-compute, a second repair and the hand-back enable services by themselves | **The conversion writes `temporarily` for their reasons.** That keeps VMs off the host, and `compare` lets it end |

Of two rows for one host, `no` also used to beat `1`, by the alphabet. The disabled one now counts.

**Tests.** tests/standby/test_lost_columns.py and tests/openstack/test_convert.py.
