# An address set by hand inside a guest can be given out again

**Found by** a developer (a model), who had listed it only as a limit of the sources. Since 0.5.0 such a subnet [needs the operator's word](../unfiltered-ports.md).

**How it shows.** A guest on a port with no address filter gives itself an address. No definition, lease or backup names it, so it reads `absent`, and a new VM gets it.
Behind port security the address carries no traffic, so nothing that works is harmed.

**Cause.** The address exists only in the guest's memory. The agent holds what the host's ARP cache shows for a VM that no cloud owns, and that has
only guests which talk to the host itself, over IPv4.

**Tried.** A Linux bridge with two namespaces as guests, one with an address set by hand, and a packet socket on its port:

| The guest | Frames that show the address | In the host's ARP cache |
| --- | --- | --- |
| Is quiet for 15 s | 0 | No |
| Sends a datagram to the other guest | 3, and then none | No |
| Is sent an ARP probe (RFC 5227) | 1 | No |
| Is sent one, with `arp_ignore` set | 0 | No |
| Sends a datagram to its host | 2 | Yes |

- Listening cannot fix it. A quiet guest sends nothing, so its host is the same as that of a guest without the address, and agents start only after the disaster.
  To be right there, the store would have to close every subnet that has an unfiltered port.
- A probe finds more, but not a guest that does not answer, is paused or is stopped. It also sends frames into tenants' networks, with no operator's signature.
- QEMU's guest agent could tell, but is optional, and says what the tenant wants. It was not tried: the lab's guests have no operating system.
- The IPv6 neighbour cache was left unread. A guest's temporary addresses would fill the 64 places that a port has, and crowd out the lasting ones.

**Test.** tests/machines/test_address_set_by_hand.py.
