# The second hand-back stops when DHCP forgets a stand-in port

**Open.** Under Open vSwitch, after a dark host's return. It costs time, and gives no wrong answer. Seen once, on [the oracle](../openstack-oracle.md)'s seed 0 on 2026.2.

**How it showed.** The watch held the network node again, with `ip … 10.0.63.33: is gone`.

**Cause.** DHCP had an entry for a port that neither the dump nor any host had. While a host was dark, the first repair kept it with a stand-in port. The second found no guest for it, deleted the stand-in and withheld the address.
DHCP's agent then dropped the entry, as the repair meant. The watch passes a new entry that no guest has, but no lost one. A first repair with no dark host makes no stand-in, so it can probably meet the same stop.

**Remedy.** Check that the report lists the address as withheld, and run the hand-back with `--again`.

| Fix | Why it is not made |
| --- | --- |
| Pass any lost entry that no guest has, while every host answers | A machine with no agent, such as a bare-metal node, would lose its lease unnoticed through a wrong database |
| Have the signed verdict list the entries that the repair drops, and pass only those | The better one. It is not built |

It has no test.
