# A start takes the address of a running guest with no filter

**Found by** an independent tester (a model), with the script `field/start_takes_running_guests_address`. Fixed.

**How it showed.** The backup and the ARP cache both gave the address to a running guest. Both guests then ran with it.

**Cause.** `starts` counted only claims, and read the backup only for `shared`.

**Fix.** The [one list of holders](../holders.md) counts witnesses, and the backup's and history's word on a card whose addresses its host cannot see.

**Cost.** A stale ARP entry or backup row refuses a start, until that guest is stopped or its link is down.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
