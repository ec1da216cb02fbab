# What `verify` compares

**Problem.** Testers showed nine repairs that harmed a cloud after `verify` had passed them, and two VMs that it overlooked. It compared five values of each VM, and started only from nova's rows.

| Option | Outcome |
| --- | --- |
| Repair nova's and cinder's records a second time, as for neutron's | Not tried. It would share each blind spot of the repair |
| Compare what nova builds from, value by value, and also start from the domains | Chosen: verify/domains.py |

A difference that a lock makes safe locks the VM. Any other is refused: a domain that nova lacks or has as deleted, an unfinished evacuation, an attached volume that is `available`, and a floating IP with no allocation.

tests/real/machines/test_verify_both_ways.py corrupts columns after a repair: those in its `FLAWS` one at a time, and ten of neutron's together. Each must be found.

verify/volumes.py refuses a volume that is larger than cinder has it, has a snapshot that cinder lacks, or is on a backend of no known host, and a backend whose volumes lie in two pools.
Writing that showed a fault in the repair: a newer volume in a pool that the dump lacks was given its host's only backend. It is now put in `maintenance`.

[Owners and types](bugs/verify-passes-a-wrong-owner.md) are compared with the dump as well.

## Every shown column

A later tester (a model) counted the columns that policy.py calls shown and nothing compared. The test of nova, placement and cinder now takes its cases from policy.py, so a shown column with no planted flaw fails it.
It had 48 cases, and has 83. `verify` reads more tables and columns for that, which the repair is spared (verify/columns.py).

| Column | Outcome |
| --- | --- |
| Image properties, `os_type`, the flavor's id, PCI requests, the order of `virtual_interfaces`, request specs, migrations, build requests, cinder's connector, key and read-only flag | A difference locks the VM |
| Services, nodes, host mappings, providers, consumers, allocations' amounts, snapshots, cinder's `workers` | Refused. Locking a host's VMs would not make its row right |
| `deleted_at`, `cleaned`, `migration_context`, placement's generations, `mountpoint`, a replicated backend's active side, the rest of `workers` | They were never shown by any machine. policy.py now calls them harmless, with the reason |

A new comparison locks needlessly unless the repair mends what an ordinary dump can have. Asking that found three faults in the repair.
A dump from the middle of a resize kept the new flavor's allocation, and its request spec. A volume that was read-only in the dump and attached writable since would have become read-only at its VM's next move.
Request specs are mended by one statement on the server, since reading them would add about 5 kB a VM to the repair. The cost of either at full size was not measured.

For neutron we put a wrong value in each column of the OVN sample in turn. A guest's port could be unbound or another's, and its address or segment free, unnoticed. verify/ports.py compares those.

## What neutron does not write into OVN

Comparing what neutron would write left out the columns that act only at a later edit or reboot. We read neutron 2026.2's OVN driver for each. verify/ovn_rows.py and verify/pools.py have them, and one test plants a flaw in each.

| Column | Now |
| --- | --- |
| A segment's type | It must be one that OVN binds, with just the physical network and number that such a type has |
| A guest's port's status | It must be `ACTIVE` if it is up in OVN. The other way is not asked, since a guest may shut down between two copies |
| `vif_details` | Its bridge and its hybrid plug must be the host's. No agent reports the datapath, so one host's bindings must agree on it |
| Subnet pools, under both drivers | No pool may count as free the range of a subnet that the dump lacks, or whose pool has changed. Older subnets overlap pools in any cloud |
| `router_extra_attributes` | BFD and several default routes are part of the wiring. That showed a fault in the repair: it kept the dump's BFD, so a router's next edit could have withdrawn its default route. The rest only says where gateways run |
| A forwarding's inner port | It must have the inner address |
| A trunk's row and its subports | They must give the parent and the VLAN that OVN has |
| A network's `admin_state_up` | Not compared. OVN's driver never reads it |

BFD was tried on an edited copy of the northbound database, and not against a real neutron.

## Limits

**With no planted flaw:** neutron's agents, schedules and tunnels' ends. Under Open vSwitch a second repair judges those.
The comparisons of hardware, allocations, local disks and Ceph's connections share their readers with the repair.
