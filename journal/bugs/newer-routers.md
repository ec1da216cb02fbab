# After the repair, neutron's L3 agent removes newer routers and floating IPs

**Found by** a developer (a model), by reading, and then shown in the lab.

**How it showed.** After the dump, a tenant adds a router and a floating IP. The cloud reads `complete`, and the repair is written. When the L3 agent
starts, it removes both, and the running guests behind them are cut off. Only the manual said so.

**Cause.** The agent makes its routers as the database has them. The repair restores no router, and did not look at them. A silent or skipped
network node did not stop it either, although nothing then tells that node's newer routers and DHCP servers.

**Fix.** The manifest's `unshown` has `routers`: the addresses on routers' devices now. Each must be its port's after the repair, or a floating IP of
that router. If one is not, the repair is refused until the operator says that the agent is kept stopped (`--isolated @unrestored`). An unseen host of a
DHCP or L3 agent needs `--isolated HOST`, as a hypervisor does. Restoring was not tried: no agent reports a router's id, owner, routes or translations.

**Tests.** tests/real/cloud/test_newer_routers.py, tests/openstack/test_routers.py and tests/ledger/test_unshown.py.

**Cost.** An export reads the witnesses' attributes once more. A cloud with a newer router or floating IP needs the operator's word, and has no L3 agent
on that host until they are made anew. Routers that are as in the dump need nothing.

## Translations and routes

**How it showed.** The first fix compared only addresses. A floating IP that had moved to another VM behind the same router went back to the former one. One that was
dissociated came back, and so did a removed forwarding, route or interface. Newer forwardings and routes were lost.

**Fix.** The agent reads the NAT rules and the main routing table of each `qrouter-` and `snat-` namespace that has an address. The repair compares their union for
each router with what the database will have, in both directions, and refuses as above. So it does for a router's port that no host has, and for source NAT. A router
that is unread is refused too. Rules count as read only if neutron's own chain is among them, since the wrong kind of iptables prints none.

Three differences harm nothing, and pass: a translation to a port that is proven gone, a dumped route whose next hop is on none of the router's networks, and an address
from a router advertisement, which the first fix refused although the agent leaves it.

Restoring was not chosen. A rule does not tell its owner, and a floating IP may have passed to another project. A router that no host has may be deleted, or its node restarted.

**Redundant and distributed routers** were tried once in the lab, on one network node with keepalived: HA, DVR and both, each with floating IPs and routes. The comparison
of addresses refused none needlessly. A first draft of this fix did, since it put the lists on the row of the `ha-` device, which no export lists.

**Tests.** The same files, and tests/machines/test_routers.py.

**Cost.** Two more programs for each router. Routers take turns, for half a second of a scan, so on a node with hundreds a reading can be minutes old, and the first export
may have to wait that long. A cloud whose routers differ in these ways needs the operator's word, and so does one whose network node has lost its routers by a restart.
Routers under OVN are not compared: no L3 agent rewrites them.
