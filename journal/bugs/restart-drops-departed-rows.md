# After an agent's restart, the address of a VM in flight was given to another

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** While a host was cut off from the store, a VM started there and migrated away. The agent wrote `departures`,
and was restarted. The VM then read `moving`, but its address read `absent` and was granted. When the VM arrived, the address was
in conflict. This breaks V6 and promises 4 and 5.

**Cause.** The kept departure is replayed with no arrival before it. The store has the digest of the host without the VM, so
`Session._baseline` locates the version after the departure, and `Inventory.since` sends none of its rows. Only the passage is
told, so the flight carries no port, address or attachment.

**Test.** `tests/outsider/test_restart_drops_departed_rows.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** In a baseline, `Inventory.resume` takes the difference of rows from the located version, but the departures from the
first unsaved migration that is older than the process. The store already knows a repeat, as it must after a `Recall`. A machine's
own history with no arrivals had the same gap. `tests/agent/test_resuming.py` shows that one.

**Cost.** A restarted agent's first report repeats the rows of the migrations that its machine remembers.
