# After an agent's restart, a VM that had passed through its host stayed moving once it was deleted

**Found by** an independent tester (a model), part: the ledger's rules of evidence, leases, late requests and exports.

**How it showed.** A VM moved from a to b to c, with migration ids, while b was cut off from the store. The agent of b was
restarted with its disk. The VM was later seen to be deleted on c, but read `moving` and kept the cloud from `complete`, until
`abandon`. Both runs of the load ended with such VMs. This breaks V18.

**Cause.** `departures` keeps unsaved migrations away, but not arrivals. So the flight into the host never ends.

**Test.** `tests/outsider/test_restart_drops_arrival.py`. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** An arrival that the machine lists as a change, with a migration's id or as `migrating-in`, is numbered and kept like a departure.
A restarted agent repeats it only if the VM is still there, or a later change tells how it left. Otherwise the safe `moving` could become a
wrong `absent`.

**Cost.** One more write of `departures` for each such arrival.

**Still open** for an arrival that only a whole scan shows, as under libvirt. It has no number when it is first told, so a store could not know its
repeat, and with no id one arrival would end two flights. The libvirt source would have to list arrivals as changes. That was not tried.
`test_an_arrival_that_only_a_whole_scan_shows_is_kept_too` in tests/agent/test_departures.py is expected to fail.
