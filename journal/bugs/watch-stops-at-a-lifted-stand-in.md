# The second hand-back stops when DHCP forgets a stand-in port

Fixed. Under Open vSwitch, after a dark host's return. Seen once, on [the oracle](../openstack-oracle.md)'s seed 0 on 2026.2.

**How it showed.** The watch held the network node again, with `ip … 10.0.63.33: is gone`.

**Cause.** DHCP had an entry for a port that neither the dump nor any host had. While a host was dark, the first repair kept it with a stand-in port. The second found no guest for it, deleted the stand-in and withheld the address.
DHCP's agent then dropped the entry, as the repair meant. The watch passes a new entry that no guest has, but no lost one. A first repair with no dark host makes no stand-in, so it can probably meet the same stop.

| Fix | Outcome |
| --- | --- |
| Pass any lost entry that no guest has, while every host answers | Rejected. A machine with no agent, such as a bare-metal node, would lose its lease unnoticed |
| Have the signed verdict list the entries that the repair drops, and pass only those | Rejected too. That machine would still lose its lease, only by the repair's own doing. So the stop was right, and the repair wrong |
| **Keep a stand-in for every entry of a newer port that no host has** | Built. Only those that a firewall listed had one |

**Tests.** tests/openstack/test_unconfirmed.py, and real DHCP in tests/real/cloud/revocations.py.
