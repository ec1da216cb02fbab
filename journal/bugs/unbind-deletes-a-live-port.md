# An approved unbind of one address deletes a running VM's whole OVN port

**Found by** an independent tester (a model). Fixed.

**How it showed.** OVN is the registrar. Rollcall builds a VM at 10.1.0.50. Its logical port later also lists 10.1.0.111, which another guest has. The
queue advises `resolve ip 10.1.0.111 --keep` that guest's port, and the plan has one step: "unbind 10.1.0.111". It is done, and the built VM's logical
port is gone, with 10.1.0.50. The VM runs on with no port in OVN. In the control the stale binding has a port of its own, and only that goes.

**The promise.** No live resource is reconfigured without approval: the approval named one address, and not the port or its other address.
docs/machines.md: OVN's source "unbinds only what it bound", and Rollcall never bound 10.1.0.111.

**Cause.** `_unbind` in agent/machines/network/ovn.py deletes the logical port if the address is among its addresses. `Mirror.addresses` reports every
address of a port with `rollcall:port` as Rollcall's. The hypervisor does not claim the second address (built-vms-second-address.md), so the binding
looks stale.

**Fix.** A logical port of Rollcall's with several addresses reports each with `cannot=unbind`, and `_unbind` refuses it too.

**Cost.** The operator takes such an address off the port in OVN.

**Test.** tests/real/machines/test_unbind_deletes_a_live_port.py, with its control.
