# A VM that came to hide its ports did not close its subnets

**Found by** a developer (a model), while testing [the fix for moved hosts](bundle-keeps-old-rack.md).

**How it showed.** In a test of the ledger alone, a host that had already reported gained a VM that is `unsure` of its ports. The
subnets in its reach did not wait for it, so an address that the VM hides could be given out. A ledger loaded from a snapshot did wait.

**Cause.** `Cover` keeps each rack's answer until the roll names that rack as changed. `Topology._doubt_vm` touched the host, but
its status and baseline were the same, so the roll named nothing. The doubt's end was missed likewise.

**Fix.** `_doubt_vm` marks the host's rack as changed. That costs one more recount when such a row comes or goes.

**Test.** `test_a_vm_that_hides_its_ports_holds_up_every_rack_that_its_host_could_be_in` in `tests/ledger/test_cables.py`.
