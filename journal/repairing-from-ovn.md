# Repairing neutron from OVN

## The problem

Under OVN the repair knew ports, addresses and the rules of old groups. Starting neutron enabled a disabled port and removed a route, and later edits sent a floating IP back
([the bug](bugs/nothing-fences-ovn.md)). So every repair was refused until an operator promised to compare the rest by hand. Yet the northbound database has nearly all of it, under neutron's ids.

## How it reaches the repair

| Option | Outcome |
| --- | --- |
| More attributes on address rows, as `acls` was | Not built. A router with no port, or a group with no member, has no address to ride on: the tester's deleted rule was in such a group |
| New tables in the store | Not built. Every replica would hold a second copy of OVN that no rule reads |
| The repair connects to OVN | Not built. The operator's machine would need OVN's keys, which can also write |
| A copy in a file, that the `ovn` agent vouches for | Chosen. The checklist already asked for the copy, since neutron overwrites the evidence |

The repair deletes what the copy lacks, so an old copy would do harm. The agent keeps a digest of neutron's rows, an XOR that costs one hash for each change, and the repair
computes the same from the file. An empty database that was made anew would pass that, so the copy must also have half of the ports that nova's VMs have.

## One wiring, read twice

`ovn/wiring.py` names all that neutron writes into OVN. `running.py` reads it from the copy, and `recorded.py` works it out from neutron's tables. The repair writes the
difference, and [`verify`](verifying-the-repair.md) requires that none is left. So the repair has no list of what it cannot restore: that stays different. A row that neutron would
overwrite, and that the reader does not understand, is a difference too.

Both sides are ours, so a field that both leave out goes unseen. tests/real/cloud/test_ovn.py therefore asks neutron: it compares OVN's logical flows and tables after the start,
after an edit of every resource, and after `neutron-ovn-db-sync-util` in repair mode. As a second check, we read the lost databases of Zed and 2025.1 with `recorded.py`. Each differed
from its own northbound database only in three subnets' default DNS servers.

## What OVN does not tell

| | Choice | Why |
| --- | --- | --- |
| Whether a subnet's DNS servers are its own or neutron's default | They become its own | Taking the commonest value for the default is wrong in a cloud with one subnet, whose server was changed |
| Whether a floating IP was deleted or dissociated | Dissociated | Its project keeps the address, and nothing is exposed |
| A QoS policy's id | Any policy of the project with the same limits, or a new one | Editing the dump's policy would change its other holders |
| The owner of a group or router | The one project that has all its ports, or none | |
| The MAC of a port with neither security nor DHCP | A new one, unless a host shows it | OVN does not act on it |

## Wrong guesses

- **That a deleted network could be kept, since nothing is on it.** On Zed, neutron's maintenance task made its switch anew a second after it started. Such a network is now deleted, and whatever is kept
  loses its row in `ovn_revision_numbers`.
- **That an edit changes nothing in a healthy cloud.** The first oracle failed on all three releases: editing a stateful IPv6 subnet gives the metadata port an address, and on 2025.1 the sync takes it away again.
  The test now edits and syncs before the loss too, and requires the same flows after each step.
- **That `neutron:cidrs` has all of a port's addresses.** Zed ends a virtual port's at the virtual one. The repair turned its IPv6 address into a pair, `verify` agreed, and only neutron's edit showed it.
- **That each entry of `port_security` begins with a MAC.** 2026.2 adds `VRRPv3 …`, which agents took for one.
