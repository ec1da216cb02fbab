# What a source cannot see

**The problem.** In 0.3.0 a source had two answers: rows, or blind. So whatever it did not understand was left out, and the
ledger read that as proof of absence. A comparison with nova's, neutron's and cinder's source, and public bug reports, gave
seven such cases. In four of them a provision then took a volume or an address that was in use. Separately, no real source
named other hosts, so a hypervisor racked after the backup was never waited for, although its neighbour had a tunnel to it.

**Three answers, narrowest first.** Going blind for every odd VM would be right, but one rescued guest would then close its
whole rack. So a source reports the thing exactly if the machine can tell, else marks the VM `unsure`, and only then the host.
Most cases turned out to have an exact answer:

| Case | Where the truth was |
| --- | --- |
| Rescued VM | nova keeps `unrescue.xml` in the VM's folder |
| Suspended VM | libvirt gives the saved definition, also on a read-only connection |
| CloudStack's disk | The serial is the first 20 digits of the image's name |
| Subport | A patch port whose other end is on the trunk's bridge; under OVN, `parent_port` |
| Distributed router's floating address | A route in the `fip-` namespace |
| dnsmasq in a container | Its folder, as seen through `/proc/PID/root`, is the same file as ours |
| Migration's destination | libvirt does not say, but QEMU holds the connection |

A mark on the VM is not always enough. It protects what the backup gives that VM, but a volume attached since is in no
list. While the guest has it open, storage shows a client. A stopped or rescued guest has not, so there the host is unsure.

We do not pair passed-through cards with nova's ports by their order, which a hot plug may break. If the counts agree,
the ports are reported without MACs.

**Stale metadata stays a claim.** With no flows to ask, we considered only holding the address. Every port without port
security, and every cloud on Linux bridges, would then have no live address at all. Instead the port says `owned_by=metadata`,
a repair takes no address from another port on that word, and the hybrid firewall's flows are now read too.

**OVN is a witness's name.** A hypervisor can see that its switch is OVN's, but not whether anyone reads OVN. So it names a
host `ovn`, and every `ovn` source has that alias. The ledger needed no new rule, and the wait clears by itself.

**Not every tunnel.** OVN makes a full mesh, which for 4,000 hosts is 16 million rows, several times the rest of the estate.
Each host names the 64 peers with the lowest hash of its own name and theirs. In a full mesh a host is then named by 64 others
on average, and by none with a chance of about e^-64. The cost is in sparse meshes: a host whose only two peers each have
1,000 tunnels is missed seven times in eight. These figures are arithmetic. Witnesses are the second defence, after the
cables or the operator's roster.

**A dark host was listed twice.** A host that has never reported has given no aliases, so its tunnel's end counted as a second silent host, with no rack. The queue and the roster had both.
OVN's southbound database knows whose each end is, so the `ovn` source gives that with its link to the chassis. The address is not awaited while the chassis is, and counts again if the chassis reports without it.
A row of `known_as` pairs would not hold 4,000. The dump has the Open vSwitch driver's ends, but is no evidence: an unlisted dark host may have been given such an address since. So there the second name stays.

**Aliases are for the right agent.** A storage or network agent on a machine with guests must not clear that machine's name,
or its VMs would pass for gone. So there only the hypervisor's agent gives aliases.

## What the attributes mean

| Table | Attributes |
| --- | --- |
| subnets | `kept_back`, `dhcp_options` (from `dnsmasq`: each subnet's gateway, DNS servers and routes) |
| volumes | `snapshots` (from `rbd`: cinder's, each as `ID,BYTES`) |
| hosts | `report_format`, `starts` (`last` if no create starts a VM before it has all its parts. A script should say so too, or a lost request whose VM has changed stays `uncertain`), `held` and `unheld` (old daemons), `compute_id` (nova's, unless nova-compute runs free), `node`, `bases`, `unfiltered`, `port_options` (its dnsmasq serves some port's own options), `ghost_ports` (switch ports of VMs that are not here), `cannot` (actions that no source here can do; on a port, binding or export, the one that no plan may ask for that row), `creates_on` (networks that a new VM can be wired to, `*` for any or `-` for none; placement prefers such a host) |
| vms | `made_with` (the port and address that Rollcall made it with), `manager`, `domain`, `machine_type`, `firmware`, `disks` (nova's with their `base` file and SCSI `unit`), `scsi_model`, `cpu_topology` (of several CPUs), `video_model` (unless virtio), `guest_agent`, `fittings`, `rescued`, `saved`, `launcher`, `leftover`, `unstarted` (Rollcall defined it, and libvirt's log proves that it never ran); from nova `user`, `user_name`, `project_name`, `flavor`, `flavor_id`, `extra_specs`, `image_properties`, `root_gb`, `ephemeral_gb`, `swap_mb`, `image`, `created` |
| ports | `vif`, `firewall`, `qos`, `security_groups`, `trunk_parent`, `owned_by`, `device`, `index`, `model`, `mtu`, `bridge`, `network_type`, `segment`, `physical_network`, `cut_off`, `addresses`, `unclaimed`, `allowed_ranges`, `exact_pairs`, `unpaired` |
| attachments | `device`, `bus`, `protocol`, `source`, `servers`, `auth_user`, `secret_uuid`, `shareable`, `boot`, `readonly`, `encryption` |
| ips | Of a router, also from `ovs`: `device`, `dynamic` (from a router advertisement), `router_read`, and on one address of each namespace `nat` and `routes` |

Agents read the security rules in force, for [OpenStack's repair](../docs/openstack.md#what-the-repair-does).

| Firewall | Read from | Reported in |
| --- | --- | --- |
| Open vSwitch | Its flows, every 30 s | The port's `firewall` |
| Hybrid | `iptables-save`, `ip6tables-save` and `ipset save`, every 30 s. They must use neutron's backend of iptables | The port's `firewall` |

A `firewall` lists each remote group's members, those after the 16th compressed. If that takes over 48 KiB, as for tens of thousands
of scattered addresses, the lists end in `more`. A port with over 16 KiB of rules even then has no `firewall`.
Under the hybrid firewall, a last word `stateless` says that the port's connections are not tracked.

`dnsmasq` and `ovn` hold every address of a port, a NAT rule or a load balancer. Any other that their settings name, such as `exclude_ips`, a dynamic range or a name server, is `kept_back` and never given out.

dnsmasq lists no DHCP server's or router's own address, so its proof
waits until every switch, or host with that among its `roles`, has answered once or is attested.

An address that dnsmasq gives to one MAC, and that a port with another has, is in conflict.
But dnsmasq outranks nova's metadata and an agent's memory of a stopped VM: the address that it gives such a port is `live`, and the former one `reserved`.
