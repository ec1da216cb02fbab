# A source lists what is harmless, and not what matters

**The problem.** An independent tester (a model) found ten ways in which a real machine's address or volume was given to a new VM, nearly all with no fault.
Each source read a list of the devices, ports or columns that were known to matter, and took the rest for nothing.

| Option | Judgement |
| --- | --- |
| Add the ten cases to those lists | The next layout gives something away again |
| Make the host unsure at anything unknown | One odd port closes every subnet in its reach, and a tenant could cause that |
| Hold each unplaced address in every subnet, as a row | Built for a host's own addresses, and undone: `diff` listed them as created |
| **List what is harmless, and keep back the rest where it is** | Chosen |

- OVN's tables and columns come from the server's schema. Any address in one that is not listed as harmless is kept back, on the switches that lead to it.
- A switch port with an id is searched for in every namespace, unless it is known to be a guest's. Only a failed search is a doubt.
- A port of Open vSwitch is a trunk unless its mode is known not to be. A filter leaves IPv6 open unless it is seen to check or drop it.
- No host's own address is given out, whatever its device.

**Cost.** Some addresses are kept back that nothing uses, and more subnets need a `seal`. An ordinary host stays sure.
