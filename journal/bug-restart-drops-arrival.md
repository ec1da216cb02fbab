# After an agent's restart, a VM that had passed through its host stayed moving once it was deleted

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A VM moved from a to b to c, with migration ids, while b was cut off from the store. The agent of b was
restarted with its disk. The VM was later seen to be deleted on c, but read `moving` and kept the cloud from `complete`, until
`abandon`. Both runs of the load ended with such VMs. This breaks V18.

**Cause.** `departures` keeps unsaved migrations away, but not arrivals. So the flight into the host never ends.

**Test.** `tests/outsider/test_restart_drops_arrival.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Not fixed**, and not tried. Arrivals would have to be kept and numbered too. A replayed arrival whose VM left while no agent ran
would also need its end, or the safe `moving` could become a wrong `absent`.
