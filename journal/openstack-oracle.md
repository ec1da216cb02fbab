# How are the repair's harms found before users find them?

Each lab test played one scene that somebody had thought of, and checked the fields that they had thought of. After one other scene, an independent tester (a model)
found 40 resources that differed from the lost database, of which the report named 15.

## The design

A seed draws 10 API calls before the dump and 25 after it, in two projects, and whether a host is dark or newer than the dump. The databases are lost and repaired twice.
Every field that the APIs list is compared with its lost value. Then all is edited, hard rebooted and migrated, and domains and flows must be as before the loss.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is compared? | The APIs' listings, and placement's allocations | Rows: ids, caches and history differ by design, so the list of exceptions would be the schema |
| What counts as named? | The id under a heading that warns | The id anywhere: every newer VM is under "Added", which would excuse all its fields |
| What may a seed call? | What the repair restores | What it refuses, such as a newer router under Open vSwitch. Then any refusal is a find |

A warning about one field still excuses the others of that resource. The comparison of domains and flows has no such excuse.

## What the first runs found

| Find | Rule now |
| --- | --- |
| Since 2025.1, neutron's agent drops a port that has left its host from every group's list, and the repair was refused after a migration | A group's rule for its own members stands if any host lists the whole group |
| A port on a newer host, and any recovered port under OVN, had no `datapath_type`. On the newer host nova then failed to plug it | A binding takes its switch's details from the dump's other bindings |
| A host went on listing a renumbered port's old address, and the repair wrote a lasting rule that admitted it | An address that its port has given up gets no rule. At first we took those from what this repair frees, and `verify` showed that the next one brought the rule back |
| A second repair with a host still dark left stand-in ports out of their groups | They rejoin as they are made anew |
| Ports got `recovered-…` groups, and subnets under OVN neutron's default DNS server, unnamed | The report names them |
| `tags` and `volume_glance_metadata` had no treatment | Both are harmless |

Writing the comparison also showed that a deleted port, network, snapshot or idle group's rule would come back unnamed. The report now lists what no machine confirms.

## What it does not cover

No call makes routers, floating IPs, QoS or trunks. Its clouds have one cell. nova adds a USB keyboard at a VM's second start even with its true database, so that is left out.

It has been run on only a few seeds, and took 649 s on `2026.2-ovs` at a load of about 85. That run failed on each port's number on its switch, which is new at
every start and is now left out. Nothing else in the flows differed. Its file is not called `test_…`, and so is not in CI, until it is seen to be steady.

Seed 11 on `2025.1-ovn` fails one check: a q35 VM gained a `pcie-root-port` at its hard reboot. Probably libvirt added a new spare for one that a hot-plugged
device had taken, as it would with the true database. No run without a loss has confirmed that, so the check stays as it is.
