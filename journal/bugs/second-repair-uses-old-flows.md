# A second repair undoes what a tenant did to a stopped VM's port

**Found by** an independent tester (a model), whose part was the connectors and the OpenStack repair. Fixed.

**How it shows.** Between two repairs a tenant stops a VM, and then changes its port.

| The tenant | The second repair |
| --- | --- |
| Renumbers it | Gives it the old address back, beside the new one. It locks the VM, because the port "seems to have" the *new* address "no more" |
| Removes an allowed address pair | Puts the pair back, and notes that the port "may use" the address. The VM is not locked |

**Promise.** docs/openstack.md: "What was done in between stays", and an address that only a stopped VM shows, and that the dump contradicts, stays as in the dump.

**Cause.** The agent keeps a port's last flows when its VM stops (`_Learned`), and goes on reporting them, with `owned_by=flows`. `Assignments.repair` takes
them for current: `_follow_dhcp` looks only at ports that are owned by `metadata`, and neither `_give_claimed` nor `_allow` leaves a port that is not in use alone.
The same repair added a `recovered-…` security group, so old firewall rules may come back in the same way.

**Fix.** Nothing tells whether the dump or the agent's memory is the newer, so the memory no longer changes a stopped VM's port that the dump has.

| It shows | The repair |
| --- | --- |
| Another address | Follows DHCP, whose leases for such ports the export now carries. With no lease, the VM is locked |
| A pair, a firewall rule, a firewall or OVN groups that the dump lacks | Keeps the dump's, and locks the VM |
| Further members of a group that a rule names | Keeps the dump's, and lists the port. Members change in any cloud |

**Cost.** If a pair or rule was added after the dump, and the VM stopped after its agent had seen that, it is now listed for an operator and no longer written.
A tenant who removes one from a stopped VM between two repairs finds the VM locked.

**Test.** tests/openstack/test_former_owners.py, and tests/real/cloud/test_between_repairs.py, the two cases of this name. They pass for a VM that runs. The lab's userspace switch does not notice
that a tap has gone, and keeps its flows current, which hides the bug. So the test has it open the device anew. That gives `ofport` -1, as the kernel's datapath should by itself.

In one of this file's four runs, the set-up failed after the second repair: neutron's switch agents on all three nodes ended with "Switch connection timeout". The cause is not known.
That run's logs were not kept, and it did not recur in one run at a load of 150 on 32 cores, where the switches reconnected within 20 s of each restart. neutron gives that message only after 300 s
with no connection, and the switch retries every 8 s, so slowness alone does not explain it. If it recurs, keep the logs (`ROLLCALL_LAB_LOGS`) and read the `rconn` lines of ovs-vswitchd.
