# After an agent's restart, a second departure's rows are taken for a repeat

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it showed.** A VM leaves a, and its port is detached on b. While a is cut off, the VM returns, gets the port back,
and leaves again. The agent of a restarts with its disk. The VM is `moving`, but its address reads `reserved`. `release`
frees it, a new VM gets it, and the arrival makes a conflict. This breaks promise 4 and 5.

**Cause.** `Inventory.resume` sends the rows, but `changes._told_before` drops each that once ended on this host with
the same cause, although the passage is new. So the detachment on b stays the last word in `flights.went_along`.

**Test.** tests/outsider/test_second_departure_taken_for_repeat.py.

**Fix.** If a traveller's last passage is a new migration, the ports, addresses and attachments of its last departure are news (`changes._taken_anew`).
The first attempt took every row of any new departure for news. The simulator (`close` 11) then showed a deleted VM in an earlier state than it had been read in.

**Cost.** None.
