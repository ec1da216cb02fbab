# What was not read is a doubt

**The problem.** 0.4.0's sources [had a word for doubt](what-a-source-cannot-see.md), but used it only for cases on a list. Anything off the
list was left out, and the store took that for absence. Scripts by an independent tester (a model), shaped after public reports of OpenNebula,
LXD, CloudStack, oVirt and OVN, showed five such cases, none of which needs a fault. Three gave away an address or a volume.
Reading the sources for the same shape gave about twenty more.

**The options.** Add each case to the list, or turn the list round: name what is understood or harmless, and doubt the rest. The first is how
0.4.0 came to have these. The second was chosen wherever the input has a closed vocabulary. It fails towards a closed subnet or volume,
so each doubt needed a way out that does not touch the guest.

| Input | Before | Now | Way out |
| --- | --- | --- | --- |
| File systems | 11 kinds were shared, the rest local | Those known to be local are | `plain_disks` |
| A domain's devices | `disk`, `interface` and SCSI host devices were read | Any element that is not known may be a card or a disk. A PCI device goes by its class | `plain_disks`, `seal` |
| A disk's source | One with no name was dropped, as with NBD, vhost-user and NVMe | It is a disk that cannot be placed | `plain_disks` |
| QEMU's options | Regular expressions over the line, and defaults for the rest | Parsed, with `-readconfig` and `<qemu:commandline>`. An unknown option blanks the size and doubts both | The same |
| A DHCP server's settings | The router option | Every address that they name is kept back | None is needed |
| A daemon's name | The program, or Python's script | Any interpreter's script, Java's class, jar or folder, or the service | Name the program, or stop it |

## Disks

A running guest's nameless disk used to doubt only that VM, since storage shows who has a volume open. That holds for RBD's watchers and iSCSI's
sessions. A file server cannot tell, nor can the array under a shared volume group. The grant also heeded a host's doubt only if the storage node
said that it misses clients, which a script has no reason to know that it should say.

1. `volumes.source` says which file a new VM would get for a volume. So a disk that is that very file is that volume. This settles the reported case with no doubt at all.
2. Any other disk that cannot be placed, and that storage cannot see, makes its host unsure. No volume is granted while a hypervisor is.
3. A script that prints no `exports` has not said that there are none. Its volumes need every hypervisor's answer.

**Weighed and not built:** holding only the ids that a file's name suggests, as is done for templates. OpenNebula's ids are numbers and its names hashes, so that
would have given the volume out. For a template the risk is smaller, because clones only read it.

**Cost.** One such disk anywhere stops every provision with a volume, until its host has `volumes.source` or `plain_disks`. Provisions without a volume go on.
That includes guests on local LVM, which kept the cloud from being `complete` before too, and had no way out.

## Headers

Each scan used to start a process and read every stopped guest's header again, within 2.5 s. A slow server then meant doubt for ever, so nova's own
disks were exempt, and [a volume under one could be given out](bugs/novas-disk-on-a-file-server.md). Now each mount has a thread and a reader
that outlast the scan. A scan asks again for every header, and waits as long as before. If the answer is late, the last one stands for up to 60 s. The reader
opens the file, but reads it only if its inode, size or times have changed. So a slow server costs some scans of doubt after a start or a stop, and nothing is exempt.

Keeping a header until its VM runs again would need no server at all. But `qemu-img rebase` works on exactly such disks.
An answer that is 60 s old can miss one too, though only on a server that takes over 1.5 s for a file, or 2.5 s for all.

The first version named the unread disk's file in its doubt. A file called `volume-UUID` then gave the doubt an id, and so ended it. The lab's test of a slow exit caught that.

A stopped guest's file whose folder is empty or missing may be on a server that is not mounted, and is a doubt too. Any missing file would have been simpler, but
then each forgotten definition would close every volume.

qcow2 on a block device was never read. It is now, unless the definition lists the whole chain, as oVirt's does. An inactive device is a doubt.

## Guests without libvirt

The first plan was to doubt any guest with `-readconfig`. But Proxmox gives it to every q35 machine, for a file of PCI bridges. So the file is parsed, if it is
local and no newer than the process. Even that is not the whole machine, since a monitor can add a card later. The kernel lists the taps that a process
has open, so more taps than cards is a doubt, and so is an open block device that no option names.

Guests of other programs, such as Firecracker, are known only by a list of names, and reported with nothing but their existence. Looking for KVM's files in every
process would need no list. It was not built, as the lab has no KVM to test it with. Containers are not seen at all.

A card that cannot be read does not make its host count as silent, as an unwired trunk does. A passed-through card would then close every subnet for good, as
[happened once](bugs/plain-guest-closes-subnets.md). Its VM's ports on record read `unknown`, and the host counts as having [an unfiltered port](unfiltered-ports.md) on any network.

## Daemons

A name that matches no process cannot be a doubt by itself: that is also what a stopped daemon looks like. What can be seen is a service or a shell script of that
name with no process in it that any name matches. That leaves the host unfenced, and `hold` refuses. Signalling the whole control group was rejected, since it holds
the daemon's dnsmasq servers and, in some clouds, its guests. Signalling only the main process would hold a wrapper and call the host fenced.
The path through systemd is tested with a stand-in for the control group, as the lab has no systemd.

nova's folders are now checked whenever nova is not running free, and not only under a hold. **What stays:** on shared storage, with nova dead before the agent
started, no folder shows whose it is. A VM that nova left without a domain then reads as deleted. The doubt that a hold raises there ends only when nova has
run for 11 minutes, so for a nova that is gone it would never end.

## What a registrar keeps back

The first idea needed no change to the store: report the rest of the range as `allocation_pools`. But an agent's pools outrank the backup's, so that would have
widened them. `kept_back` only subtracts. A libvirt network's DHCP range is not kept back, since a new VM gets a host entry there. Its leases and reservations are
held, now also those of cards that no guest here has.

**Cost.** A few addresses in a subnet, such as its name server's.

## An address that does not fit

`networks` says which network a bridge carries, but a bridge may carry two. A plain guest's address that fits no range of its network in the backup, but does fit another's, is filed under `*`
and so is taken in every subnet. Moving it to that other subnet would be a guess, since tenants' ranges overlap. **Cost:** an address in a range that is newer than the backup shows under `*` if another network has the same range.

## Scripts

A table that had rows and is left out makes the host blind. The agent notes such tables on its disk, since a broken script and a restart may well come together.
**Cost.** A script that prints only the tables that have rows must change. The tests' own scripts did, and so has any that clears a machine with `{}`.

## Cables

LLDP forgets a host that is off, so that source says that it `omits` cables, and its rack needs a roster. **Cost:** one `roster confirm`. A script's cables were
at first still believed, since a script promises to fail if it cannot see everything. But one that reads LLDP cannot know, so it now [takes the operator's word](bugs/what-nobody-knows.md). The drill's are whole.

## Tests

tests/machines/test_unplaced.py, test_kept_back.py, test_legacy.py, test_exec.py, test_links.py and test_witnesses.py, and in tests/real/machines test_unheld_addresses.py, test_cards_unread.py and test_legacy.py.

## What libvirt places in 0.5.0, case by case

A guest that was started without libvirt is read from QEMU's options and `-readconfig` files, and Rollcall cannot act on it. An option or
device that is not understood may be a card or a disk, and so may a passed-through PCI device, by its class.

A definition that a migration leaves behind is a `leftover`, not a stopped VM. The agent notes those in its state folder, since libvirtd forgets.

A disk is a volume by its serial, by `volume-UUID` in its name, or by being the image that `volumes.source` gives for it.
A plain guest's serial that is no volume of the backup yields to [its path](../docs/backups.md#ids-that-a-machine-does-not-know), and neither is given out.
A VM also holds each volume that it reaches otherwise, with the way in the attachment's `features`: `backing-store`, `data-file`,
`copy-target`, `host-device`, `link-target` or `next-boot`. One that cinder has migrated since the backup reads `unknown`.

| An image with no id | Is taken for |
| --- | --- |
| A local file with no hard link, nova's own, or one in `plain_disks` | No volume |
| A volume's base in RBD, on a file server or in the folder of its id; a further file that QEMU has open | A template. The host lists in `bases` the ids that its name allows, and those are not given out until a minute after its last VM has gone |
| Any other disk of a plain guest whose `path` is in [the backup](../docs/backups.md#ids-that-a-machine-does-not-know) | That volume |
| An open disk in RBD or iSCSI | Any volume that storage shows this host to have. The VM is unsure |
| Any other | Any volume. The host is unsure |

The bases of a disk that is not open are in its header (qcow2, qcow, QED or VMDK). Until that has been read, the host is unsure. File servers and
devices are read in the background, as the file's owner if root is denied. While one is slow, its last answer stands for up to 60 s.

| The VM is | Its addresses come from | Also held |
| --- | --- | --- |
| nova's | OVN, or nova's metadata and the firewall's flows | Those on which these disagree, and allowed address pairs |
| Any other | Its card's `<ip>` elements, and its filter's `IP` and `IPV6`. If those are several, the backup says which are shared | Its ARP entries and leases |

On each entry of `networks`, the host's own addresses are held, and all that a libvirt network leases or names.

If a held address's network is in
doubt too, as when a plain guest's address fits only another network's range, it is held in every subnet.

Sources name the other hosts that they know of: tunnel peers, OVN chassis, LLDP neighbours, storage clients and migrations'
destinations.
