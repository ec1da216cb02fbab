# Generating an estate in parts

**Problem.** At ten times Larkspur an estate has 33 million live rows. A fleet machine with one core and 4 GiB needs
only its own racks, but a registrar's bindings and a storage node's exports depend on VMs in every rack.

**Choice.** Every machine lays out the whole cloud as numbers, with no entry per address: a port holds a run, given by
a first offset and a count. Ids are a bijective hash of the index, so they need no table. Text is made only for the
chosen hosts, in pieces. Events are written for the whole cloud, since only one VM in 200 takes part, and then filtered.
Seeding each rack on its own was not built: fleet-wide subnets and exact totals would need a second pass over all racks.

One run each, on a busy 32-core machine:

| | Time | Memory |
| --- | --- | --- |
| Larkspur, whole | 4.1 s | |
| Ten times, whole | 43 s | |
| Ten times, one part of 250, on one core | 7.1 s | 0.56 GiB |

**Traps avoided in the scripts.** A VM that appears during the scan is not provisioned by the store, so it could take
an address that the store had just granted, and leave a conflict that nobody planted. Such VMs take the top of their
range. Likewise `recovery` attests a rack that is not really off, so while it is attested, requests name unused addresses.

## What the presets hold

`larkspur` has 4,000 hypervisors in 100 racks, each rack with a switch and a storage node. They hold 120,000 VMs, 300,000 ports,
90,000 volumes and 2,000,000 addresses. 18,000 VMs differ from the backup, and 600 change during the scan. A dark rack holds 1,200
VMs. `planted.json` lists five conflicts and the kinds of leftover.

`libvirt` is as large as `small`, and with `--scale 20` as `larkspur`. Its hypervisors know no owner, name or id of the backup's, and cannot `unassign`.
They do not see the addresses of two ports in three, and a guest that has been stopped all along has no domain.

In the script `incident`, `handback.json` casts the hand-back, whose output is in `handback/`.
