# The hand-back stopped when nova plugged in a stopped VM's port

**Found by** [the oracle](../openstack-oracle.md), seed 5011, on 2026.2 under OVN. Fixed. It cost time, and gave no wrong answer.

**How it showed.** The watch held a hypervisor again, with `port …: bridge (none) -> br-int`.

**Cause.** nova had begun to delete the VM just before the loss, and had left a stopped domain whose port was off the switch. We first took it for suspended.
A starting nova-compute plugs in the ports of all its VMs, whether they run or not. The watch took any lasting change of an attribute for harm.

**Fix.** A stopped VM's port may gain what only a switch shows: its bridge, segment, pairs and firewall. It passes no traffic, and `verify` has compared its record. A value that the host had shown before must still stay.

**Test.** tests/handback/test_causes.py. The case of Open vSwitch's agent, which adds the segment and the firewall, comes from reading.
