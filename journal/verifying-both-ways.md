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

**Not compared.** Image properties other than the firmware, request specs, `virtual_interfaces`, the amounts of allocations, services, and subnet pools' prefixes. These have not been tried.
Under Open vSwitch, neutron's records are still judged by a second repair. The comparisons of local disks and of Ceph's connections share their readers with the repair.
