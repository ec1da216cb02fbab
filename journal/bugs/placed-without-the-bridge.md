# A VM is placed on a host that lacks the bridge which `networks` names

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** One bundle gives all hypervisors the same `networks`, and only some have a given bridge or libvirt network. A provision that
lands on another ends with `create-failed` ("Cannot get interface MTU"), although a host that can take it has room.

**The promise.** docs/machines.md: `creates_on` lists the networks that a new VM can be wired to, and placement prefers such a host.

**Cause.** `networks` in `hypervisor/actions.py` repeated the setting, and did not look whether the bridge was there.

**Fix.** An entry of `networks` counts only if it is a Linux bridge, a running libvirt network, or a bridge of Open vSwitch that is not neutron's.
The create goes by the same rule: of several entries for one network it took the first, and now takes the first that is here.

**Cost.** One more call to libvirt in each scan. `creates_on` still only ranks hosts, so if no host with the bridge has room, the create fails as before.

**Tests.** In `tests/real/machines/test_plain_hosting.py`: `test_no_vm_is_placed_on_a_host_that_lacks_the_bridge` and `test_each_host_wires_a_new_vm_to_the_bridge_that_it_has`.
