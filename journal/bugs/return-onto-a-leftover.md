# A VM that returned onto its leftover stays moving once deleted

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it showed.** Plain `virsh migrate --live` leaves a definition behind. The VM migrates back, too quickly for a scan
to see it arrive, and is later deleted. No fault is needed. It reads `unknown` (`moving`) until `abandon`. This breaks
promise 6.

**Cause.** The host's row goes from `migrating-out` (leftover) to `running`. `stays._follow` counts an arrival only
after none or `migrating-in`, so the flight back never ends.

**Test.** tests/real/machines/test_unseen_arrivals.py, with `-k test_a_vm_that_returned`.

**Fix.** A VM that runs in place of its leftover counts as if a scan had seen it `migrating-in` (`stays.take_returns`).

**Cost.** A leftover that is started by hand passes for an arrival, like any twin when migrations have no id.
