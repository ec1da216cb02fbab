# The repair kept the dump's VLAN, MAC, address, device name, flavor or backend without a word

Found by an independent tester (a model), part: machines. Nine scripts.

## How it showed

Each changed one thing after the dump, and found the old value in the repaired database, with nothing in the report. neutron
rewires guests from the old VLAN or MAC when its agent starts. A port with its old and its new address gets two DHCP entries.
Two volumes were both `/dev/vdb`. A volume that a program had open stayed `available`, and an allowed range was dropped.

## Cause

The repair compared only what usually changes: host, power, processors and memory. For the rest, "the dump has this record"
was taken for "the record is right". Two facts never reached it: exports, and ranges in the firewall's flows.

## Fix

| Differs | Restored if | Otherwise |
| --- | --- | --- |
| Segment | The network has one, every running port agrees, and only the number has changed | Those VMs are locked, and neutron's agent is to stay stopped |
| MAC | The VM runs and no other port has it | Locked |
| Old address | The flows or OVN show it gone, and it has a successor or is released. It stays withheld | Locked |
| Device, bus, read-only | Always: the attachment is written anew | |
| Flavor | Any size or its name differs | |
| Allowed range | Always, from the port's `allowed_ranges` | |
| Backend | Never: the type changed with it, and is lost | In `maintenance`, and its VM locked |
| Open for no VM | | In `maintenance` |
| Another VM has the volume | Its old VM is seen without it | The old VM is locked, even a shelved one |

A flavor is compared by name and not by id, since one that was deleted and made again would pass for a resize.

## Tests

`tests/openstack/test_differences.py`, `tests/machines/test_for_the_repair.py` and `tests/ledger/test_unshown.py`.

## Wrong turns

Two scripts, for the backend and the open volume, passed on unfixed 0.4.0. Their rig never confirmed a roster, so every volume
was withheld anyway. With `roster confirm` both failed. The first pattern for ranges needed a comma before `arp`, as in the unit
test's sample. `ovs-ofctl` prints none for a flow of default priority, and only the script on a real switch showed that.

## Cost

More VMs are locked. A renumbered network's old number stays taken, since a silent host may be on it. Under OVN no agent reads
allowed address pairs, so newer ones are still lost.
