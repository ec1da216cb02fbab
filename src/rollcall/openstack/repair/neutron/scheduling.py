"""Which network node has each router and DHCP server.

A starting agent removes those that are not scheduled to it, and takes those that are scheduled to nobody.
"""

import uuid
from collections import defaultdict
from itertools import count

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.agents import DAEMONS, DHCP_AGENT, L3_AGENT, Agents
from rollcall.openstack.repair.neutron.dhcp import is_sure
from rollcall.openstack.repair.neutron.ports import Ports
from rollcall.openstack.repair.work import Topic, Work

_RESERVED = "reserved_dhcp_port"  # The first of the network's agents that has no port takes it.
_ON_ONE_HOST = ("network:router_gateway", "network:router_interface", "network:router_centralized_snat")
_OF_HA_ROUTERS = ("network:router_ha_interface", "network:ha_router_replicated_interface")


class _Schedule:
    """One of neutron's tables of what each agent hosts."""

    def __init__(self, work: Work, kind: type[schema.RouterHost]) -> None:
        neutron = work.databases.one("neutron")
        self._work, self._sql, self._kind = work, work.writer(neutron), kind
        self.of: dict[str, dict[str, str]] = defaultdict(dict)  # By router or network: each agent's index.
        for row in neutron.rows(kind):
            self.of[row.hosted][row.agent] = row.binding_index

    def place(self, hosted: str, agents: list[schema.Agent], what: str) -> None:
        present, wanted = self.of[hosted], {agent.id for agent in agents}
        if wanted == present.keys():
            return
        self._work.change(Topic.CORRECTED, f"{what} {hosted} is on {', '.join(sorted({each.host for each in agents}))}")
        own, agents_column, index_column = self._kind.__struct_encode_fields__
        for agent in sorted(present.keys() - wanted):
            self._sql.delete(self._kind.table, {own: hosted, agents_column: agent})
            del present[agent]
        for agent in sorted(wanted - present.keys()):
            present[agent] = next(index for index in map(str, count(1)) if index not in present.values())
            self._sql.insert(self._kind.table, {own: hosted, agents_column: agent, index_column: present[agent]})


def repair_schedules(ports: Ports, agents: Agents) -> None:
    """Comes after every address has found its port."""
    routers, servers = _Schedule(ports.work, schema.RouterHost), _Schedule(ports.work, schema.DhcpHost)
    if L3_AGENT in agents.kinds:
        _place_routers(ports, agents, routers)
    if DHCP_AGENT in agents.kinds:
        _place_servers(ports, agents, servers)
    agents.await_reports({agent for each in (routers, servers) for own in each.of.values() for agent in own})


def _place_routers(ports: Ports, agents: Agents, schedule: _Schedule) -> None:
    """A distributed router is scheduled only for its gateway. Of an HA router, only the active copy is seen."""
    seen: dict[str, dict[str, set[schema.Port]]] = defaultdict(lambda: defaultdict(set))
    for each in ports.work.evidence.on_routers:
        if (row := ports.rows.get(each["port"])) and row.device_owner in (*_ON_ONE_HOST, *_OF_HA_ROUTERS):
            seen[row.device_id][each["host"]].add(row)
    redundant = {row.device_id for row in ports.rows.values() if row.device_owner in _OF_HA_ROUTERS} if seen else ()
    for router, on_hosts in sorted(seen.items()):
        at_work, why = [agents.on(host, L3_AGENT) for host in sorted(on_hosts)], ""
        if router in redundant:
            if strangers := [agent.host for agent in at_work if agent.id not in schedule.of[router]]:
                why = f"it would be removed from {', '.join(strangers)}, unless it is added to that agent first"
        elif len(at_work) > 1:
            why = f"it runs on {' and '.join(sorted(on_hosts))}, and the copy that is in use may be removed"
        else:
            schedule.place(router, at_work, "router")
            for row in sorted((row for rows in on_hosts.values() for row in rows), key=lambda row: row.id):
                _bind(ports, row, at_work[0])
        if why:
            ports.work.keep_stopped(f"the L3 agents of router {router}: {why}", daemon=DAEMONS[L3_AGENT])


def _place_servers(ports: Ports, agents: Agents, schedule: _Schedule) -> None:
    by_id = {agent.id: agent for agent in agents.rows.values()}
    routed = {row.network_id for row in ports.work.databases.one("neutron").rows(schema.Subnet) if row.segment_id}
    of_network: dict[str, dict[str, schema.Port]] = defaultdict(dict)
    for row in (*ports.rows.values(), *ports.added.values()):
        if row.device_owner == "network:dhcp":
            of_network[row.network_id][row.id] = row
    for network, servers in sorted(ports.work.evidence.dhcp_servers.items()):
        if not servers or network not in ports.networks.by_id:
            continue
        at_work = {host: agents.on(host, DHCP_AGENT) for host, _ in sorted(servers)}
        dumped = (by_id[agent] for agent in schedule.of[network] if agent in by_id)
        unseen = [agent for agent in dumped if not (is_sure(host := agents.machine(agent)) or host.absent)]
        schedule.place(network, [*at_work.values(), *unseen], "the DHCP of network")
        users = {
            row: {at_work[host] for host, ip in servers if ports.addresses.holder(row, ip) == row.id}
            for row in of_network[network].values()
        }
        for name, ip in sorted(servers):  # A hypervisor claims no DHCP port, so nothing else gives it a newer address.
            if len(own := [row for row in users if at_work[name] in users[row]]) == 1:
                ports.addresses.give(own[0], ip, take=False)
        if why := _give_ports(ports, network, users, is_routed=network in routed):
            ports.work.keep_stopped(f"the DHCP hosts of network {network}: {why}", daemon=DAEMONS[DHCP_AGENT])


def _give_ports(ports: Ports, network: str, users: dict[schema.Port, set[schema.Agent]], *, is_routed: bool) -> str:
    """An agent knows its port by the `device_id`. Returns why not each is sure to get its own.

    A routed network's ids end in the segment's number in some releases, so its port is left for the agent to take.
    """
    if shared := [row.id for row, own in users.items() if len(own) > 1]:
        return f"port {shared[0]} is on several of them, and the copy that is in use may be removed"
    taken, reserved = tuple(_device_id(agent, network) for own in users.values() for agent in own), []
    for row, own in users.items():
        device = _RESERVED if row.device_id.startswith(taken) else row.device_id
        for agent in own:
            wanted = _device_id(agent, network)
            device = row.device_id if row.device_id.startswith(wanted) else _RESERVED if is_routed else wanted
            if row.id in ports.rows:
                _bind(ports, row, agent)
        if device != row.device_id:
            ports.work.script.about(f"Corrected: the agent of DHCP port {row.id}")
            ports.sql.update("ports", {"id": row.id}, {"device_id": device})
        reserved += [own] * (device == _RESERVED)
    if len(reserved) > 1 and any(reserved):
        return "one may take another's port, unless each port is given its agent's `device_id` first"
    return ""


def _device_id(agent: schema.Agent, network: str) -> str:
    """As neutron's `get_dhcp_agent_device_id` makes it."""
    return f"dhcp{uuid.uuid5(uuid.NAMESPACE_DNS, agent.host.partition('.')[0])}-{network}"


def _bind(ports: Ports, row: schema.Port, agent: schema.Agent) -> None:
    fact = ports.work.evidence.ports.get(row.id, Fact())
    ports.work.script.about(f"Corrected: port {row.id} of the {agent.agent_type} on {agent.host}")
    if not ports.bindings.bind_service(row, fact if fact.reported else Fact(), agent.host):
        why = f"port {row.id} is bound to another host, unless its `binding:host_id` is corrected first"
        ports.work.keep_stopped(f"{agent.host}, its {agent.agent_type}: {why}", agent.host)
