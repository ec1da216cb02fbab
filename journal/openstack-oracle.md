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
| 110 | The lost database had a running, migrated port as `DOWN`, and the repaired one as `ACTIVE` | A status may differ if it now agrees with the switch before the loss |
| 113 | A VM was locked for a volume that the dump gives to another project, as the manual says | The oracle checks that it was transferred, follows the report's remedy, and allows no lock. That remedy had left out the volume's snapshots |

In seed 108, a dark member's pairs were admitted by rules of their own. That is allowed until the second repair, and only for a rule that passes just what the group's passed.

## With fewer excuses

A second reader (a model) found three things excused too easily.

| Excuse | Now |
| --- | --- |
| A fixed line of the report covered any lost group or idle floating IP | Only one that the dump lacks. A VM's groups may differ only by those that it joined or left since |
| Locks were allowed by a word in their line | Each reason must be true of that VM: stopped, rebuilt, or with that device |
| Floated ports were not renumbered, nor config drives moved on Zed | neutron refuses the first, which cost us three seeds to learn, so a call dissociates, renumbers and associates. The lab has a stand-in for `scp` |

It had also never compared whom a group's rule admits. It does now, and the lost records judge each change, since hosts' lists are often stale before the loss.

Seeds from 200 on, each on the code of its moment. A multiple of 3 has a dark host. The last column is a second run after the fix. A call was added after seed 214, so earlier seeds drew anew.

| Code | Seed and cloud | Verdict | Again |
| --- | --- | --- | --- |
| aadac9f2 | 202 2026.1-ovs, 203 2026.1-ovn, 206 2025.1-ovs, 207 2025.1-ovn, 208 zed-ovs, 214 2025.2-ovs | Clean | |
| | 200 2026.2-ovs-cells, 211 2026.2-ovn-cells | Repair: a newer hypervisor's cell was unknown, so its VMs were not added. It now joins the hosts that share its message bus | 200 clean |
| | 204 2025.2-ovs | Repair: refused for a floating IP that it had just dissociated. Next, a deleted member's address got a lasting rule, and a `withheld-…` group was unnamed. The oracle also skipped the report's `discover_hosts` | Clean at the third run |
| | 212 2026.1-ovs | Repair: [a removed pair came back](bugs/removed-pair-returns.md) | Clean |
| | 201 2026.2-ovn, 209 zed-ovn-cells | Oracle: a lost port's status lagged | |
| | 205 2025.2-ovn, 210 2026.2-ovs-cells, 213 2026.1-ovn | Oracle: neutron refused a call, before the loss | |
| 5e5b980f | 215 2025.2-ovn, 221 2026.2-ovn-cells | Clean | |
| | 216 2025.1-ovs | Repair: `verify` took a list for a recovered group's. Next, a group with only unseen members was not recognized | Failed, cause not found |
| | 218 zed-ovs | Repair: nor was one whose only seen member had been renumbered. Oracle: a newer host's provider has a new id on Zed | Clean |
| | 222 2026.1-ovs-cells | Repair: it ignored a newer port's list, which `verify` then read | **Still fails.** The first report locks a stopped VM, but does not name its port, which has the dump's rules |
| | 217 2025.1-ovn, 219 zed-ovn, 220 2026.2-ovs-cells | Oracle: lost statuses and nova's floating IPs lagged. A rebuilt VM's lock for `hw_video_model` is now allowed too | |
| 45107ef2 | 223 2026.1-ovn, 224 2025.2-ovs, 225 2025.2-ovn (these without its last two commits), 227 2025.1-ovn, 229 zed-ovn | Clean | |
| | 226 2025.1-ovs, 228 zed-ovs | Repair: as 216's second | 226 clean. 228's saved export gives the right groups |
| a6a13605 | 231 2026.2-ovn-cells, 232 2026.1-ovs-cells, 233 2026.1-ovn-cells | Clean | |
| | 230 2026.2-ovs | Repair: refused, since a list that lacked a member matched a smaller group | Clean |
| | 234 2025.2-ovs | Repair: [a rule outlasts a deleted member](bugs/rule-outlasts-a-deleted-member.md) | **Open** |
| b8241271 | 236 2025.1-ovs, 237 2025.1-ovn | Clean | |
| | 239 zed-ovn | Clean | |
| d6e7e4d6 | 240 2026.2-ovs | Not finished | |
| | 241 2026.2-ovn | Clean | |

We stopped 235 and 238 to make room. Under OVN the only fault was the cell. Under Open vSwitch most were in telling which group a list of addresses is.
If a list has no member that the dump knows, each address still gets a rule, and the oracle would fail. Guessing the default group could admit strangers.

## Strict, and through the hand-back

| Was | Now |
| --- | --- |
| One warning with a resource's id excused all its fields | tests/real/oracle/report.py says which fields each kind of line covers |
| Locks were harmless | Only a lock that an owner set after the dump may be lost |
| Locked VMs were neither rebooted nor migrated | They are unlocked and used too. Only a device that the lock names may differ |
| All daemons started at once | Both repairs end in `rollcall handback --repair`, also under OVN |
| The flows were read once before the loss | They are read until two readings agree, some rounds of the agents apart |
| No QoS | Seeds from 2000 on draw limits under OVN. Earlier ones draw as before |

Each seed ran on the code of its moment, five at a time on six shared cores, and took 684 to 1,473 s. "Table" means that the report did name the difference, and report.py lacked that line.
With the line added, the saved listings were judged again.

| Seed and cloud | First run | Second run |
| --- | --- | --- |
| 700 2026.2-ovs, 110 2026.2-ovs-cells, 113 2026.1-ovn | Clean | |
| 108 zed-ovs | Repair: [a lifted lock kept its reason](bugs/lifted-lock-keeps-its-reason.md). Table | Not run |
| 222 2026.1-ovs-cells | The same, and [nova kept a former address](bugs/cache-keeps-a-former-address.md) | Clean |
| 701 2026.2-ovn | Repair: a newer network's new tunnel number was unnamed, and is named now. Oracle: it told an unset flag from a cleared one. Table | Not run |
| 702 2026.1-ovs | Repair: [a rule for a pair outlasted the second repair](bugs/members-pair-outlasts-the-second-repair.md). Table | Clean |
| 216 2025.1-ovs | Agent: [it read another VLAN's members](bugs/another-vlans-members-are-admitted.md). Table | **Fails:** [a group of newer members is not known](bugs/group-of-newer-members-is-not-known.md) |
| 234 2025.2-ovs | The same, and [a gone member's pair returned](bugs/gone-members-pair-returns-on-a-dark-host.md) | Clean |
| 2001 2026.2-ovn | Table only | Not run |
| 2006 2025.1-ovs | Repair: [a gone volume was unnamed](bugs/volume-of-a-gone-vm-is-not-named.md) | Not run |

In all of these runs both hand-backs passed, every VM came back from its reboot and migration with the same domain, and a new VM booted on every host. No other fresh seed was run.

## With the oracle unchanged

No check or excuse was changed for these. Five or six ran at a time on eight cores, and took 298 to 1,708 s. From afe49117 on, a run went on after its first failure.
Seeds of 2026.1 and 2025.2 were not run.

| Code | Seed and cloud | Verdict | Again |
| --- | --- | --- | --- |
| 2e9d9d29 | 108 zed-ovs, 701 and 2001 2026.2-ovn, 2006 2025.1-ovs | Clean | |
| | 3006 2025.1-ovs, 3008 zed-ovs, 3010 2026.2-ovs, 3016 and 3026 2025.1-ovs-cells, 3017 2025.1-ovn, 3021 2026.2-ovn | Clean | 3026 clean on afe49117 |
| | 3000 2026.2-ovs | Repair: [a guessed owner was unnamed](bugs/held-volumes-owner-is-not-named.md) | Clean on afe49117 |
| | 3009 zed-ovn | Repair: [a former host took an unseen VM's port](bugs/former-host-takes-an-unseen-vms-port.md) | On 6e8a50ac that is gone. It **fails** since a newer port reads `DOWN` until the second repair. Cause not found |
| | 3020 2026.2-ovs | **Fails:** [the repair is refused](bugs/every-host-forgot-a-member.md) | |
| | 3018 zed-ovs | **Fails:** after the dark host's return the cloud is not `complete` in 300 s, with an empty queue. Cause not found | The same, twice |
| | 3007 2025.1-ovn | **Fails:** a VM lists a newer group under its new name. The report says that the name is lost, but the oracle compares a VM's groups by name | |
| | 3011 2026.2-ovn | **Fails:** a VM lists the port that "seems to have left it", as its lock says. The oracle lacks that line | |
| afe49117 | 3030 2026.2-ovs | Clean | |
| | 216 2025.1-ovs | Its members are admitted by a group now. It **fails** since [a rule for IPv6 members, of which there are none, is lost](bugs/group-of-newer-members-is-not-known.md) | |
| | 3029 zed-ovn | **Fails:** [`verify` refuses an unused subnet](bugs/unused-newer-subnet-stops-verify.md) | |
| | 3036 2025.1-ovs-cells | **Fails.** Repair: [lost extra specs were unnamed](bugs/resized-vms-extra-specs-are-not-named.md). A VM's power state also reads 0 until the second repair | Not run |
| | 3040 2026.2-ovs | **Fails** as 3011 | |
| | 3028 zed-ovs | **Fails:** a VM that is locked for its watchdog also loses a PCI bridge, probably the watchdog's | |
| | 3027 2025.1-ovn-cells | **Fails:** the oracle resets a stopped VM to active, and nova stops it before the oracle has looked | |
| | 3038 zed-ovs-cells | **Fails:** a migration after the second repair was not seen within 300 s. Cause not found | |
| f31d382f | 3041 2026.2-ovn | Clean | |
| | 3031 2026.2-ovn | **Fails:** a deleted port, which the repair keeps and names, gets its QoS rule in OVN again. No guest has that port | |

afe49117 and 6e8a50ac are commits from before a rebase. Both have "Withhold every kind of share, and verify volumes against storage", and the second has the fix for 3009.

## The failed seeds again

Three to six labs ran at a time on six cores, and took 525 to 2,280 s. Each check that was wrong was replaced, in a commit of its own.

| Seed | The check was | It is |
| --- | --- | --- |
| 3007 | A VM's groups were compared by name, which is harmless on the group itself | By id |
| 3011, 3040 | No line covered a port that "seems to have left" its VM | The VM must be as lost once that port is taken away, and the lost database must not give it that port |
| 3027 | A stopped VM that was reset had to be `ACTIVE`, until nova stopped it | It must become `SHUTOFF` |
| 3028 | A watchdog's lock did not cover its PCI bridge | It covers a bridge that holds nothing else |
| 3031 | A QoS rule counted though no switch had its port | It counts if one has |
| 3009 | A suspended VM's port was up because OVN still said so | A port with no guest is down |
| 3036 | A locked VM had to keep its power state | It may have none, if it is unconfirmed and its record is on another host |
| 3029 | The report had no line for a subnet that is not added | That line covers the subnet, and its place in its network's list |

| Seed and cloud | Verdict | Again |
| --- | --- | --- |
| 3007 2025.1-ovn, 3011 2026.2-ovn, 3027 2025.1-ovn-cells, 3028 zed-ovs | Clean | |
| 3029 zed-ovn | Clean, with [the subnet named](bugs/unused-newer-subnet-stops-verify.md) | |
| 3009 zed-ovn | Oracle: the suspended VM's port, this time after the second repair. The earlier run's logs are gone, so it may have been another port | Clean |
| 3018 zed-ovs | **Fails:** [a port without flows blocks the external subnet](bugs/unwired-port-blocks-other-networks.md) | Not run. It must fail still |
| 3020 2026.2-ovs | No refusal this time. Repair: [a stopped member's pair was lost](bugs/stopped-members-newer-pair-is-lost.md), whose fix was undone too | Clean, but with a change that was [undone](bugs/every-host-forgot-a-member.md). It can be refused again |
| 216 2025.1-ovs | Repair: [the rule that admits nobody](bugs/group-of-newer-members-is-not-known.md) | The machine ran out of memory and stalled for 54 s, and the second hand-back left a blind storage node held. A third run was clean, but with a guess that was taken out. **It must fail again** |
| 3038 zed-ovs-cells | Clean | |
| 3040 2026.2-ovs | Both repairs were right. **Fails** as 3038 had: a migration was not seen in 300 s | Not run |
| 3036 2025.1-ovs-cells | Oracle: the power state | Both repairs were right. **Fails** as 3040 |
| 3031 2026.2-ovn | A volume was not made, in that stall and before the loss | Stopped before the loss, so its new check has not been run on that seed |
| 4000 2026.2-ovs | Both repairs were right. **Fails** as 3040 | |
| 4001 2026.2-ovn | Stopped before the loss | |

In 3040 nova moved six VMs from one host in turn, at 40 to 70 s each on cores that another load shared. The oracle asks for all at once, and gives each 300 s. That is the likely cause in 3036, 3038 and 4000 too. The limit is unchanged.
No seed has run on the code as it is since those two changes were taken back. The oracle had passed both: its tenants make no rule that names another group.

## With no excuses

An independent tester (a model) listed what the checks hid. Each went.

| Was | Now |
| --- | --- |
| The report's prose was read by patterns, and no new value was checked | Each difference needs an entry of [report.json](report-as-data.md) with that very value |
| With a dark host, any newer resource could be missing | Only one that is on that host, with its addresses or volume withheld |
| Since 2025.1, any admission could be lost after the migrations | neutron's agents are restarted first, which ends their forgetting. None may be lost |
| A member's admission was right whatever its protocol and port | Flows are parsed into traffic, for egress too. A change must agree with the lost records |
| A named difference could admit anyone | access.py works out who may reach each port, group and volume. Nothing may open, whatever the report says |
| The operator released every detached volume | Not one that was transferred |
| All migrations had 300 s at once | Those from one host are asked for in turn |
| Rules named no group, and all were for ingress | Seeds from 4002 on draw both, and ports that leave the default group |
| The loss came between calls | In 4 seeds of 13, nova's conductors end during a boot, attachment, reboot, stop or deletion |

Four things are not counted as opened: a dark host's ports, a stopped VM that is locked, a resting port's egress, and what a running port's flows passed before the loss.
The last two were not exempt when 4002 first ran. A resting port's peers have rules of their own, and no repair can tell a stale flow from a true one.

Up to five labs ran at a time on six cores, and whole seeds took 463 to 1,411 s. Each ran on the code of its moment. The commits are from before a rebase, but for 13f749f0, 954e7080 and 05f5d98d.

| Seed and cloud | Code | Verdict |
| --- | --- | --- |
| 4002 2026.1-ovs, dark | ee784df1 | **Fails.** report.json lacked the groups that the repair made, and unseen volumes. A port admitted a member that the lost records did not, but that its flows had |
| 4003 2026.1-ovn | ee784df1 | **Fails.** It could not state one kept attachment beside a seen one |
| 4004 2025.2-ovs-cells, in a stop | ee784df1 | **Fails.** The same groups, and two deleted rules came back, which the old oracle had excused |
| 4005 2025.2-ovn-cells, dark | ee784df1 | **Fails.** As 4002's volumes |
| 4006 2025.1-ovs-cells | caaaf7f1 | Clean |
| 4007 2025.1-ovn, in a stop | 9282628f | Clean |
| 4008 zed-ovs, dark | caaaf7f1 | **Fails.** A port had left its VM, and the repair said nothing, since the dark host might have it. `verify` then put the VM in `ERROR` |
| | c4f58bd2 | **Fails.** The second repair locked that VM for the groups of the port that it had just unplugged. Oracle: as 4012. Stopped before the reboots ended |
| 4009 zed-ovn | 4af32ef0 | Clean |
| 4010 2026.2-ovs, in a stop | 13f749f0 | **Fails.** The repair kept a stopped VM's port out of a group, and the hand-back's watch stopped for that |
| | 05f5d98d | The first repair and hand-back were right. Stopped there, to spare the machine |
| 4011 2026.2-ovn, dark | 13f749f0 | Clean |
| 4012 2026.1-ovs | 954e7080 | **Fails.** Oracle: it wanted the second report to name a rule that the first had withheld, and that no later dump has. Stopped before the reboots ended |
| 4013 2026.1-ovn, in a deletion | 05f5d98d | Clean |

So five of twelve were clean, one of them under Open vSwitch. Each failure has had a fix, but no failed seed has been run to its end since. No seed drew a loss in a boot, an attachment or a reboot.

## The same seeds again, on newer code

A second reader (a model) first read the two excuses that had been added after failures.

| Excuse | Verdict |
| --- | --- |
| A rule that the first report withholds counts as stated after the second | Right. It covers only that rule's id, and a running port's loss still fails |
| A running port may pass what its flows passed before the loss | Right. No repair can tell a stale flow from a true one |
| A resting port may send anything | **Too wide.** Now it may send only what its groups let it in the dump or in the lost database |
| A dark host's ports, locked VMs, and groups' rules for egress and for their own members are not judged | **Too wide** under OVN, which has them all. Nothing is exempt there now |

Seeds from 4009 on ran with the stricter check, and the saved listings of 4002 to 4008 pass it.

Three seeds and often one other lab ran at a time on five cores, and each seed took the main branch of its moment. They had all been drawn before, so none is fresh.

| Seed and cloud | Code | Seconds | Verdict |
| --- | --- | --- | --- |
| 4002 2026.1-ovs, dark | ab3dd61f | 816 | Clean |
| 4003 2026.1-ovn | ab3dd61f | 647 | Clean |
| 4004 2025.2-ovs-cells, in a stop | ab3dd61f | 1,216 | Clean |
| 4005 2025.2-ovn-cells, dark | 7815a699 | 1,100 | Clean |
| 4006 2025.1-ovs-cells | 0bd73b51 | 1,329 | Clean |
| 4007 2025.1-ovn, in a stop | 146f5abd | 876 | Clean |
| 4008 zed-ovs, dark | 15cc03ea | 1,212 | **Fails.** [The second hand-back stopped](bugs/watch-stops-at-a-repaired-firewall.md) at a rule that had only changed its form |
| 4009 zed-ovn | c293e460 | 695 | **Fails.** The second hold was refused. The agent took the lab's own process for a supervisor that was about to start neutron's server again |
| 4010 2026.2-ovs, in a stop | c293e460 | 1,168 | Clean |
| 4011 2026.2-ovn, dark | f47ed4ef, before a rebase | 1,267 | Clean, with no range withheld for the dark host's sake |
| 4012 2026.1-ovs | 244aa9e1 | 1,259 | Clean |
| 4008 again, with its fix | 7bd9ac46 | 1,213 | Clean |
| 4013 2026.1-ovn, in a deletion | 6c6358f8 | 617 | Clean |

Both failures were needless refusals of the product's, and neither a wrong repair. For 4009, a hold no longer fails for a daemon that has only ended, and the lab gives neutron's server a parent that ends with it.
So ten of twelve were clean at their first run, on eight commits, and 4009 has not been run again. Twelve in a row on one commit has not been shown.

Seed 0 on 2026.2 under Open vSwitch was run once beside these, and **fails**: [its second hand-back stops at a lifted stand-in](bugs/watch-stops-at-a-lifted-stand-in.md).

## Fresh seeds

The oracle was unchanged, and none of these had been drawn before. Three ran at a time on six cores, beside one other lab and unit tests. Each took the main branch of its moment.
The first try of 5001 to 5006 ended in the lab's installation, before any cloud had started.

| Seed and cloud | Code | Seconds | Verdict |
| --- | --- | --- | --- |
| 5001 2026.2-ovn, dark, in a call | f3e03fb8 | 639 | Clean |
| 5002 2026.1-ovs | f3e03fb8 | 835 | Clean |
| 5003 2026.1-ovn | f3e03fb8 | 645 | Clean |
| 5004 2025.2-ovs, dark | 039ec966 | 1,104 | Clean |
| 5005 2025.2-ovn-cells, in a call | 039ec966 | 955 | Clean |
| 5006 2025.1-ovs-cells | ad72fa88 | 1,424 | Clean |
| 5007 2025.1-ovn-cells, dark | 3523bb58 | 1,021 | Clean |
| 5008 zed-ovs, in a call | 3f571142 | 1,169 | Clean |
| 5009 zed-ovn | d83357a6 | 713 | **Fails.** An owner had set `delete_on_termination` after the dump. The volume is kept, which is safe, but no entry said so. One does now. Not run again |
| 5010 2026.2-ovs, dark | e919c929 | 1,311 | Clean |
| 5011 2026.2-ovn, in a deletion | 40a7f5d9 | 587 | **Fails.** [The hand-back stopped at a stopped VM's port](bugs/watch-stops-at-a-stopped-vms-port.md) |
| 5012 2026.1-ovs | 40a7f5d9 | 1,360 | Clean |
| 5011 again, with its fix | 5cdb352b | 1,099 | Both repairs and hand-backs passed. It **fails** since [a half-deleted VM looks sound](bugs/half-deleted-vm-looks-sound.md), and cannot start |
| 5011 a third time, with that fix | ebe0882a, before a rebase | 1,285 | Clean. But this time the deletion had ended before the loss, so the run did not reach that case |
| 0 2026.2-ovs, dark, again | 7e7849e0 | 1,622 | Clean, with [its fix](bugs/watch-stops-at-a-lifted-stand-in.md) |
| 5013 2026.1-ovn, 5015 2025.2-ovn | 5cdb352b, aeabda8c | | Stopped after 15 minutes, to free the machine. No verdict |

So ten of twelve were clean, and all six under Open vSwitch among them. Twelve in a row has not been shown.

## Twelve on one commit, twice

None of these had been drawn before. Six or seven ran at a time on seven cores, beside unit tests. Each row is the seed's first run.

| Seed and cloud | Code | Seconds | Verdict |
| --- | --- | --- | --- |
| 6000 2026.2-ovs, dark | 62844afa | 934 | Clean |
| 6001 2026.2-ovn | 62844afa | 645 | Clean |
| 6002 2026.1-ovs, in a call | 62844afa | 800 | Clean |
| 6003 2026.1-ovn, dark | 62844afa | 434 | **Fails.** [An unseen VM's newer port was not named](bugs/unseen-vms-newer-port-is-not-named.md) |
| 6004 2025.2-ovs | 62844afa | 766 | Clean |
| 6005 2025.2-ovn | 62844afa | 716 | Clean |
| 6006 2025.1-ovs-cells, dark, in a call | 62844afa | 1,533 | Clean |
| 6007 2025.1-ovn-cells | 62844afa | 1,244 | Clean |
| 6008 zed-ovs-cells | 62844afa | 1,096 | **Fails.** [A lock got a second reason](bugs/second-repair-gives-a-lock-a-second-reason.md) |
| 6009 zed-ovn, dark, in a call | 62844afa | 1,316 | Clean |
| 6010 2026.2-ovs | 62844afa | 1,342 | Clean |
| 6011 2026.2-ovn | 62844afa | 1,140 | Clean |
| 6012 2026.1-ovs, dark, in a call | 48e9ea93 | 327 | **Fails.** [A deleted VM kept a deleted rule in its group](bugs/deleted-vm-keeps-its-group-open.md). We began the second twelve anew after its fix |
| 6013 2026.1-ovn | 48e9ea93 | 548 | Clean |
| 6014 2025.2-ovs | 353d92d2 | 946 | Clean |
| 6015 2025.2-ovn, dark, in a call | 353d92d2 | 573 | Clean |
| 6016 2025.1-ovs | 353d92d2 | 817 | Clean |
| 6017 2025.1-ovn-cells | 353d92d2 | 795 | Clean |
| 6018 zed-ovs-cells, dark | 353d92d2 | 973 | Clean |
| 6019 zed-ovn-cells, in a call | 353d92d2 | 944 | Clean |
| 6020 2026.2-ovs | 353d92d2 | 848 | Clean |
| 6021 2026.2-ovn, dark | 353d92d2 | 677 | **Fails.** [The second hand-back stopped at a client that Ceph listed again](bugs/watch-stops-at-a-returning-client.md) |
| 6022 2026.1-ovs, in an attachment | 353d92d2 | 405 | **Fails.** Oracle: the running port of that VM kept a former member that its flows had, and the oracle had left those flows out |
| 6023 2026.1-ovn | 353d92d2 | 626 | Clean |
| 6024 2025.2-ovs, dark | 353d92d2 | 493 | **Fails.** Oracle: a VM had moved to the dark host, and was judged as if it had not. Its port had a deleted rule for its group, whose only member it was |
| 6025 2025.2-ovn, in a call | 353d92d2 | 501 | Clean |

So ten of the first twelve were clean, and nine of the second. **Twelve in a row has not been shown.** Of 26 seeds, four failed for the product and two for the oracle. Only 6012 opened anything.
Five of those six had a dark host or a call that was cut short, and a run that stops at its first failure can hide a second, as these show.

| Run again | Code | Verdict |
| --- | --- | --- |
| 6008 | 542aa285 | Clean |
| 6003 | 542aa285 | The first repair passed. **Fails:** the second [gave nova no interface for that port](bugs/unseen-vms-newer-port-is-not-named.md), so `verify` locked the VM |
| 6012 | 542aa285 | **Fails** before it reaches its case. Oracle: a floating IP's status changed between the dump and its listing |
| 6003, 6012, 6021, 6022, 6024 | 89f17660, with [the oracle's three faults mended](replaced-checks.md#the-oracle-and-revocations-between-two-repairs) | All clean. 6021's fault depends on timing, so its run may not have reached it |

## Cost

A whole seed took 568 to 1,425 s, on shared cores at loads of 90 to 600. Seeds of one kind now share their migrated databases, which spares about 40 s of processor time each.
nova's periodic tasks run at their usual pace until the loss. We did not measure what that gains.

On 9 cores of their own, seven labs left half the time idle. From 2025.1 to 2026.1, oslo.messaging looks for each call's reply only twice a second. The lab now makes that 50 times.

| Seed 203 up to the loss, one run each | Time | Processor |
| --- | --- | --- |
| As it was | 293 s | 192 s |
| With prompt replies | 154 s | 174 s |
| With Python's collector at a threshold of 100,000, alone or with a larger cache of SQL | Both runs failed, the first at an error 500 from keystone | |

Whole clean seeds on those releases took 656 to 928 s before, and 346 to 648 s after. They were different seeds. We had suspected the emulated guests, but of seed 221's 526 s of processor time they took 30.
neutron's API took 102, nova's services about 150 and Rollcall's replicas 50. A lab takes 3.5 GB under OVN, and up to 6.7 under Open vSwitch.

## What it does not cover

Under Open vSwitch, routers and floating IPs change only before the dump, since the repair refuses later changes and does not restore them. No loss comes in a migration. No call makes trunks, or comes between
the two repairs. There is one network node, and no machine has two agents. nova adds a USB keyboard at a VM's second start even with its true database, so that is left out.

Over half of the seeds under Open vSwitch found a fault in the repair, so more probably will too. Its file is not called `test_…`, and so is not in CI.
