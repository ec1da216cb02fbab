# A new VM on an untagged bridge gets every VLAN

**Found by** an independent tester (a model). Fixed.

**How it showed.** It heard another tenant's VLAN, and could send to it.

**Cause.** In Open vSwitch, a port with no tag is a trunk of all VLANs.

**Fix.** It gets tag 0, which makes it an access port for untagged traffic, also through a libvirt network. A libvirt network that is a trunk takes no new VM.

**Cost.** VMs that 0.5.0 built stay trunks until their cards get that tag. They count as open on every VLAN.

**Tests.** tests/real/machines/test_only_what_was_asked.py. The tester's script `new_vm_gets_every_vlan` and its control pass.
