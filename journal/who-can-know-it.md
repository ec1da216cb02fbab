# When a machine and the backup both have a value, which counts?

## The problem

The rule was "a report outranks the backup", with `unseen` for what an agent knew that it could not tell. An independent tester (a model) took layouts from public
reports of CloudStack, OpenNebula and OpenStack sites, and found five places where an agent gave a figure for a question that it had never been asked. A host's physical
memory answered "how much may be sold?". So we went through every column, and asked who can know it.

## The columns

| Column | Who can know it | Was it right? |
| --- | --- | --- |
| hosts: `kind`, `rack` | The operator, in the agent's settings or a roster. Cables can dispute a rack | Yes |
| hosts: `vcpus` | The database. libvirt's count stands in | Yes, but nova's figure included reserved CPUs |
| hosts: `ram_mb` | The database. libvirt's count stands in | **No.** Physical memory counted |
| hosts: `disabled` | The database, or a roster | **No.** There was no such column |
| hosts: its roles | The database, one by one | **No.** [ironic took all of its host's roles with it](bugs/ironic-drops-its-controller.md) |
| vms: that it exists | The machine, if it would show a stopped one | **No.** [A stopped VM was written off](bugs/stopped-vm-is-written-off.md) |
| vms: `host`, `power`, `vcpus` | The machine | Yes. `<vcpu current>` was read already |
| vms: `ram_mb` | The machine gives a range, and the database a point in it | **No.** [The ceiling counted](bugs/balloon-ceiling-is-the-size.md) |
| vms: `name` | The database. nova writes it into a domain only when it defines that anew | **No,** for nova. Found by this review: the export and `diff` showed a name from before a renaming. The repair had kept the dump's |
| vms: `project` | nova's domain, since a VM never changes its project. Elsewhere the database, or metadata that the operator names | Yes |
| ports: `host`, `vm`, `network`, `mac` | The machine, unless it says `unseen` | Yes, but [a MAC's spelling counted](bugs/capital-macs.md) |
| ips: `port`, `shared` | The machine where a filter or registrar shows them, and otherwise the database | Yes |
| subnets: `cidr`, `racks`, `registrar` | The agent that describes it | Yes |
| subnets: gateways, `kept_back` | Either. Both count | Yes |
| subnets: `allocation_pools` | The database. No built-in source reports any, and a script that does is taken at its word | Yes |
| volumes: `host`, `size_gb`, `multiattach` | The node. See [whose volume](whose-volume.md) | Yes |
| volumes: `project` | The database, or a node that records it | **No.** [With no record, anybody could have it](bugs/image-is-a-second-volume.md) |
| attachments: `host` | The machine | Yes |

## A host's memory

| Option | Why not |
| --- | --- |
| The smaller of the two | A site that overcommits memory would lose a third of its room at nova's former default of 1.5, and vCPUs would follow another rule |
| **The backup's, with the physical figure standing in** | It cannot notice that memory was removed since. Set `ram_mb` in that agent |

That made OpenStack's figure matter. `compute_nodes.memory_mb` is the physical size, so the conversion now takes `(total - reserved) * allocation_ratio` from
placement's inventories, and nova's row only if placement has none.

## A disabled host

It is a column of hosts.csv, from nova's `disabled` or `forced_down`. Any word that is not plainly false closes the host, since sites put a reason or a date there.
A roster outranks the backup, so that reopening needs no new command. A host that was disabled after the backup is not known.

**Tests.** tests/ledger/test_what_was_sold.py and tests/openstack/test_convert.py. The tester's two scripts on a host's memory, and the one on a disabled host, ran right afterwards.
