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

**Not compared under OVN:** networks' `admin_state_up`, a segment's type, ports' statuses and `vif_details`, subnet pools, `router_extra_attributes`, a forwarding's inner port, and a trunk's own row.
**With no planted flaw:** neutron's agents, schedules and tunnels' ends. Under Open vSwitch a second repair judges those.
The comparisons of hardware, allocations, local disks and Ceph's connections share their readers with the repair.
