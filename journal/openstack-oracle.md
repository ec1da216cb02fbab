# How are the repair's harms found before users find them?

Each lab test played one scene that somebody had thought of, and checked the fields that they had thought of. After one other scene, an independent tester (a model)
found 40 resources that differed from the lost database, of which the report named 15.

## The design

A seed draws 16 API calls before the dump and 25 after it (32 under OVN), in two projects, and whether a host is dark, newer than the dump or in a second cell. The databases are lost and repaired twice.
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

## With routers, floating IPs and cells

Seeds 100 to 114, but for 112, which was passed over by mistake. Each ran on the code of its moment, and only seed 100 was run again. Of these 14, two were clean: 111 (2026.2-ovn-cells) and 114 (2025.2-ovs), both with a dark host.
The last five, from 109 on, had every fix of the repair below, and found no further fault in it.

| Seed | Cloud | Find in the repair | Rule now |
| --- | --- | --- | --- |
| 100 | 2026.2-ovs-cells | An L3 agent's worker passed for a daemon with unread settings. A group lacked its newer rule, unnamed | Only a master is asked. The report names the groups to which a recovered rule may belong |
| 101, 103 | 2026.2-ovn-cells, 2026.1-ovn | [nova's copy of a port lacked its floating IP](bugs/cache-loses-dhcp-and-floating-ips.md). A gone VM's port and a floating IP's new one were unnamed. A gateway port read `ACTIVE` | The ports are named, and one from OVN is active only if it is up there |
| 102 | 2026.1-ovs | [A dark host's port regained a deleted rule](bugs/dark-hosts-port-regains-a-rule.md). An idle floating IP was unnamed | Idle floating IPs are listed |
| 104 | 2025.2-ovs | A newer port on no host got a lasting rule in each of its group's members, which would admit the address's next owner | It gets a stand-in, which joins the group |
| 105 | 2025.2-ovn | The dump's copy of a port lagged behind its floating IP | The copy itself is compared |
| 107 | 2025.1-ovn | A subnet that had lost its DNS server got neutron's default, unnamed | Named |
| 108 | zed-ovs | A stopped VM kept a deleted rule, unnamed: after the first repair neutron rewrote its flows, and the second believed them. Rules for a dark member's newer pairs outlasted the second repair | Such flows confirm nothing. A port leaves a recovered group that its own groups cover |

Reading for these calls also showed that the L3 agent would bring back a deleted VM's floating IP. The repair now dissociates it.

Other failures were the oracle's own.

| Seed | Failure | Now |
| --- | --- | --- |
| 11 | A q35 VM gained a `pcie-root-port` at its hard reboot. With no loss, a VM had 5, still 5 after a hard reboot, and 6 after an attachment and another | Exactly one spare is expected after a start |
| 101, 103 | An edit gave the metadata port an IPv6 address, as it does with no loss. The last check booted into a group whose name no machine knows | Left out after edits. It boots only from what is listed |
| 106, 108 | A VM lost the name of a group that gave it no further rule. A rebuilt VM was locked for `hw_input_bus` | The report says that hosts show rules and no groups. That lock is allowed up to 2025.1, and so is a stopped VM's for rules that nothing confirms |
| 108, 109 | Zed copies a config drive by ssh, and takes a new chassis for dead | Such a VM is not moved, and the lab waits. Neither change has been run on Zed |
| 110 | The lost database had a running, migrated port as `DOWN`, and the repaired one as `ACTIVE` | Unchanged, so such a seed still fails |
| 113 | A VM was locked for a volume that the dump gives to another project, as the manual says | The same |

Seed 108 would still fail too: until its second repair, a dark member's pairs are admitted by rules of their own, which are other flows with the same effect.

## Cost

A whole seed took 568 to 1,425 s, on shared cores at loads of 90 to 600. Seeds of one kind now share their migrated databases, which spares about 40 s of processor time each.
nova's periodic tasks run at their usual pace until the loss. We did not measure what that gains.

## What it does not cover

Under Open vSwitch, routers and floating IPs change only before the dump, since the repair refuses later changes and does not restore them. No call makes QoS or trunks, or comes between
the two repairs. nova adds a USB keyboard at a VM's second start even with its true database, so that is left out.

Eight of the first nine seeds found a fault in the repair, so more seeds probably will too. Its file is not called `test_…`, and so is not in CI.

## What it excuses too easily

A second reader (a model) found these. They are not mended.

- Fixed lines of the report excuse any lost security group or idle floating IP, even one that the dump has.
- Two locks are allowed without a check that the VM was rebuilt or stopped.
- It leaves out some changes to floated ports, and to config drives on Zed.
