# Safe by default

## The problem

The repair kept each value of the dump unless somebody had written a rule against it. 48 bug notes had the repair in their title, and seven harms were still open.
After one scene of ordinary use on 2025.1, an independent tester (a model) found 40 resources that differed from the lost database. The report named 15.
One was a volume whose owner had cleared `delete_on_termination`: deleting its VM destroyed it.

## The rule

`repair/policy.py` says of each column that it is harmless, shown by a machine, or given a safe value. A test fails on a column that it lacks, in any table that the repair
reads or writes, or that has a row in one of our two real dumps. The repair takes three things from it: the safe values, what is unread under the cloud's driver, and the
report's list of what is lost. The comparisons themselves are still code, and the table only claims that they exist. An oracle will have to check that.

| Option | Outcome |
| --- | --- |
| Only the columns that we read | Too few. The dump acts through the others too: `forced_down` and an agent's `admin_state_up` were not read |
| Every table of the schema | About 400, most of them vendors' leftovers that no release uses. Such a list would be filled in unread |
| The tables that we touch, and any that a real dump fills | Chosen. A lab that uses a new feature brings its tables under the test with its dump |

## What going through the columns found

All by reading. The SQL is tested on MariaDB, and none of the harms was reproduced under running services.

| Column | The harm of an old value | Now |
| --- | --- | --- |
| `delete_on_termination` | A volume is destroyed | Cleared |
| `transfers` | A cancelled offer can be accepted. After an accepted one, the old owner gets the volume back | Withdrawn, and the volume stays `awaiting-transfer`, in which nobody can use it |
| `networkrbacs`, `securitygrouprbacs` | A project gets back onto a network, or into a group that others admit | Withheld, unless a VM uses the share: neutron refuses to end one that is in use |
| `services.forced_down` | Running VMs can be evacuated, and then run twice | Cleared |
| `agents.admin_state_up` | The DHCP or L3 agent removes all that it serves | Enabled, if its host is seen to serve |
| `dnsnameservers`, `subnetroutes` | Guests get the old ones at their next renewal | Read from dnsmasq, and corrected |
| `snapshots` | cinder deletes a volume that has newer ones | Read from Ceph, and added |
| QoS, trunks, ports' DHCP options, local IPs | neutron's agents put the old ones back | Unread, so neutron must stay stopped if the dump has any |

## At every repair

A later repair of one loss reads a fresh dump, whose values are right. The repair of a second loss reads a stale one. We first tried to tell them apart, and
[that was a bug](bugs/second-loss-skips-safe-values.md): the two dumps can be the same file.

| Option | Outcome |
| --- | --- |
| A mark in a table of our own | Restoring an older dump leaves the table, so the mark outlives its repair |
| A row in placement's `projects` that names the store and generation | Built, and removed. Every later backup has it, so a second loss in that generation got no safe values |
| The id of the store's backup in that mark | Fails if the operator exports without loading the newer backup |
| The dump's age | An owner can clear a flag a minute after it, and clocks differ |
| An option that calls the dump fresh | Safe, but `restore-flags.sql` already lets the operator say so |
| Safe values every time | Chosen. After a fresh dump the operator runs all of `restore-flags.sql`. Forgetting it destroys nothing |

Each repair writes that file, also an empty one, so that it always belongs to the `repair.sql` beside it.

`restore-flags.sql` finds a mapping by its VM, volume, device and bus, so it skips a volume that has been attached in another way since.

`--lock-all` locks in the owner's name, and not with the repair's own lock. That one tells a later repair that the VM's host may be behind the dump, and only an administrator can lift it.

## Not read counts as different

Taken literally, this would refuse every repair: any cloud may have gained its first QoS policy since the dump. So a feature of which the dump has no row is taken to be
out of use, and the report says that its first use is lost. Hosts do show a first trunk, and dnsmasq a port's first DHCP option, so those keep neutron stopped. DNS servers are in nearly every cloud, so they had to be read. The first comparison of routes
refused the lab's routed networks: neutron writes a route for each subnet of another segment, and tells only some servers. Routes by the gateway are now only added there. Under OVN the core of the network is unread,
and [every repair is refused](bugs/nothing-fences-ovn.md) until the operator says that neutron stays stopped.

The rule needs a row's silence to mean something. So agents now give a `report_format`, the repair refuses any other, and its guesses for older agents are deleted.
The sample exports are older than that. They were given `report_format` and `dhcp_options` by hand, from their own `gateways`.

## What it costs

An unchanged cloud keeps volumes that would have gone with their VMs, and loses its unused shares and open transfers, until the operator runs one more file.
A cloud with QoS or trunks needs the operator's word, as one with a newer router does.

## What it did not end

[A transferred volume](bugs/detached-volume-returns.md), [a first QoS policy](bugs/first-qos-policy-is-lost.md) and [some hardware](bugs/unseen-change-of-hardware.md) each needed a further rule.
