# A database that is right for held daemons

**Problem.** The repair left alone whatever a daemon renews as it starts. The oracle starts all daemons at once, so that passed. The hand-back starts them
over hours, and each one acts on the rows of those that are still held. Four scripts showed it on real services: a [router](bugs/moved-router-is-torn-down.md),
a [DHCP server](bugs/hand-back-doubles-a-dhcp-server.md), a [hypervisor's](bugs/newer-hypervisor-is-cut-off.md) and a [port's](bugs/port-left-down-is-cut-off.md) tunnels.

**Decision.** The repair writes those rows from what the machines show. `verify` covers them, since their tables are now shown ones.
Where the machines do not tell enough, the agents stay held and the reason is named.

| Option | Why not |
| --- | --- |
| Release all network nodes in one batch | Under Kolla that ends every dnsmasq at once, and a wrong database would harm all nodes before the watch can stop it |
| Tell the operator to switch off `allow_automatic_dhcp_failover` | The default would stay unsafe |
| Set a held agent's heartbeat to the repair's time | It is dead again 150 s later, and a batch takes 660 |
| Disable held agents | A disabled agent removes all that it hosts when it starts |
| Keep every Open vSwitch agent alive too | neutron would bind new ports to hosts that cannot wire them. Nothing is moved away from a dead one |
| Have agents report their tunnels' near ends | Agents of 0.5.0 report the far ends and their own addresses, which tell the same. But each names only 64 peers, so with l2population a newer host may be named by nobody. The agents then stay held |

**A trap.** A newer DHCP port used to be added as `reserved_dhcp_port`. With two servers on a network, the first agent takes whichever reserved port comes first,
which may be the other's. So each port gets its agent's `device_id`. This comes from neutron's source, and was not run.

**Cost.** neutron does not fail over from a network node that is silent at the repair, until that node reports, or is retired for a second repair.
It may also give such a node new routers. With l2population, a silent host that others have tunnels to keeps all Open vSwitch agents held until the operator signs for it.

**Controls.** Those of the four scripts are right on real services.
