# A start takes a reserved address

**Found by** an independent tester (a model), with the script `suspects/start_takes_a_promised_address`. Fixed.

**How it showed.** A stopped VM was started with an address on which a scheduler was building.

**Cause.** `starts` looked at reserved volumes, but not addresses.

**Fix.** The [one list of holders](../holders.md) has reservations and grants under every subnet of the network.

**Cost.** None.

**Tests.** tests/ledger/test_hazards.py.

**Rerun.** The script showed the bug before the change. It and its control pass after it.
