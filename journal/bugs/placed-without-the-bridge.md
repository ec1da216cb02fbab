# A VM is placed on a host that lacks the bridge which `networks` names

**Found by** an independent tester (a model), part: plain libvirt.

**How it shows.** One bundle gives all hypervisors the same `networks`, and only some have a given bridge or libvirt network. A provision that
lands on another ends with `create-failed` ("Cannot get interface MTU"), although a host that can take it has room.

**The promise.** docs/machines.md: `creates_on` lists the networks that a new VM can be wired to, and placement prefers such a host.

**Cause.** `networks` in `hypervisor/actions.py` repeats the setting, and does not look whether the bridge is there.

**Test.** In `tests/real/machines/test_plain_hosting.py`: `test_no_vm_is_placed_on_a_host_that_lacks_the_bridge`.
