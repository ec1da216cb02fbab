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

**An arrival that only a whole scan shows,** as under libvirt, had no number, so a store could not have known its repeat. `Departures` now
follows which VMs are here, and makes a numbered change of each arrival and of the end of each `migrating-in`. Without the second, a repeated stay
would never have landed. A change that only adds a further row of a VM that is here, as libvirt's sightings do, gets no number: repeated, it would
pass for an arrival and could end another VM's flight. Plain arrivals alone are not written, since their rows tell as much, so a create costs no write.

Tests: tests/agent/test_departures.py, and `test_a_vm_that_passed_through...` in tests/real/machines/test_unseen_arrivals.py.

If the VM leaves while no agent runs, and the machine does not say so later, its stay ended with no cause. The fourth rule counts that as no arrival.

In 1,500 random stories of one VM on three hosts with whole scans, late reports and restarts, it never read `absent` while alive, and always did
once deleted. Before, about three in ten ended `moving`. A first version left two, which had
a VM that was already `migrating-out` again at the restart, and only `running` counted as still here.
