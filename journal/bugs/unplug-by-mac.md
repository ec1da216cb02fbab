# An approved unplug removes another port with the same MAC

**Found by** an independent tester (a model), part: the agent, clients and connectors.

**How it shows.** A VM has two cards with one MAC, on different networks. The second card's port is in conflict, and
`resolve port` is approved. The first card, which the plan does not name, is removed from the VM. The approved one
stays. This breaks promise 1.

**Cause.** `calls._interface_xml` takes the first interface with the port's MAC, and ignores the port's id and device.
[Twin MACs](twin-macs.md) were fixed only for reading.

**Test.** tests/real/machines/test_unplug_by_mac.py. With `ROLLCALL_CONTROL=1` it leaves out the trigger, and passes.

**Fix.** If either definition has two cards with the MAC, the card is chosen by the port's id or device, once, before
anything changes. If neither tells, the step fails and nothing is changed, which is the cost. Choosing anew at each call
would have removed the second card as soon as the first had gone.
