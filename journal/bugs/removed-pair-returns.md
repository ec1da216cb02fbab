# An allowed address pair that was removed comes back

**Found by** [the oracle](../openstack-oracle.md), seed 212, under Open vSwitch. Fixed.

**How it showed.** An owner removed a pair after the dump. After the repair the port could send from that range again, and its group's members admitted the range.

**Cause.** The repair saw that the pair had gone, and only locked the VM. A lock stops no agent of neutron's.

**Fix.** The pair is deleted and named, if the port's host has it no more. For a stopped or unseen port, it is enough that hosts list the port in a group and not the pair.
A port whose pairs cannot be read whole from iptables keeps them, and its VM is locked.

**Cost.** A pair that is given to a dark host's port between two repairs is removed by the second, whose report says so.

**Tests.** tests/openstack/test_kept_from_the_dump.py and test_lists_of_members.py.
