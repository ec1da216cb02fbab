# A VM that returned onto its leftover stays moving once deleted

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** Plain `virsh migrate --live` leaves a definition behind. The VM migrates back, too quickly for a scan
to see it arrive, and is later deleted. No fault is needed. It reads `unknown` (`moving`) until `abandon`. This breaks
promise 6.

**Cause.** The host's row goes from `migrating-out` (leftover) to `running`. `stays._follow` counts an arrival only
after none or `migrating-in`, so the flight back never ends.

**Test.** tests/real/machines/test_unseen_arrivals.py, with `-k test_a_vm_that_returned`. With `ROLLCALL_CONTROL=1` it
leaves out the trigger, and passes.

**Not fixed.**
