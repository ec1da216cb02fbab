# After the repair, neutron's L3 agent removes newer routers and floating IPs

**Found by** a developer (a model), by reading, and then shown in the lab. One part is open.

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

**Open.** A floating IP that has moved to another VM behind the same router looks unchanged, so the L3 agent leads it back to the former VM. The lab
test for it is expected to fail. The same holds, by reading, for newer port forwardings and static routes. The `ovs` source would have to read each router's NAT rules
and routes. Routers under OVN are not compared.
