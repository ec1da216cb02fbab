"""The ends of tunnels. A starting Open vSwitch agent drops each tunnel whose far end the database lacks.

In a full mesh it goes by the table of endpoints. With l2population it goes by the other agents' `tunneling_ip`.
"""

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import OVS_AGENT
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.agents import DAEMONS, Agents
from rollcall.openstack.repair.work import Topic, Work

_TABLES = {"vxlan": schema.Endpoint, "gre": schema.GreEndpoint, "geneve": schema.GeneveEndpoint}
_VXLAN_PORT = 4789  # neutron stores this whichever the agents use.


class _Settings(msgspec.Struct):
    tunneling_ip: str | None = None
    tunnel_types: list[str] = []
    l2_population: bool = False


def repair_tunnels(work: Work, agents: Agents) -> None:
    evidence, daemon = work.evidence, DAEMONS[OVS_AGENT]
    settings = {
        agent: msgspec.json.decode(agent.configurations or "{}", type=_Settings)
        for agent in agents.rows.values()
        if agent.agent_type == OVS_AGENT
    }
    if not (types := sorted({kind for each in settings.values() for kind in each.tunnel_types} & _TABLES.keys())):
        return
    is_sparse = any(each.l2_population for each in settings.values())
    ends: dict[str, str | None] = {}  # Each with its host, if that is known.
    for agent, own in settings.items():
        machine = agents.machine(agent)
        if own.tunneling_ip and (own.tunneling_ip in _aliases(machine) or not (_aliases(machine) or machine.absent)):
            ends[own.tunneling_ip] = agent.host
    for host, fact in sorted(evidence.hosts.items()):
        aliases, has_agent = _aliases(fact), daemon in " ".join((fact["held"], fact["unheld"], fact["extensions"]))
        if not (fact.live and has_agent and aliases) or not aliases.isdisjoint(ends):
            continue
        if len(named := aliases & evidence.tunnel_ends) == 1:
            agent = agents.on(host, OVS_AGENT)
            ends[min(named)] = agent.host
            _renumber(work, agent, min(named), types)
        elif named or host in evidence.tunnel_hosts:
            why = f"they would drop their tunnels to {host}, unless its agent is given its `tunneling_ip` first"
            work.keep_stopped(f"every host: {why}", daemon=daemon)
    silent = {host: fact for host, fact in evidence.hosts.items() if fact["state"] == "unknown"}
    for host, fact in sorted(silent.items()):
        own_ends = {ip for ip, name in ends.items() if name in (host, fact["openstack_host"])}
        for ip in sorted({host, *_aliases(fact), *own_ends} & evidence.tunnel_ends):
            ends.setdefault(ip, None)  # Its agent fills that in.
            if is_sparse:
                why = f"with l2population they would cut off the newer ports of {host}, which has not reported"
                work.keep_stopped(f"every host: {why}", daemon=daemon)
    for kind in types:
        _add_endpoints(work, kind, {ip: host for ip, host in ends.items() if ip in evidence.tunnel_ends})


def _aliases(host: Fact) -> set[str]:
    return set(host.as_reported("aliases").split())


def _renumber(work: Work, agent: schema.Agent, ip: str, types: list[str]) -> None:
    work.change(Topic.CORRECTED, f"the tunnels of {agent.host} end at {ip}")
    sql = work.writer(work.databases.one("neutron"))
    for member, value in (("tunneling_ip", ip), ("tunnel_types", types)):
        sql.merge_json("agents", {"id": agent.id}, "configurations", [member], msgspec.json.encode(value).decode())


def _add_endpoints(work: Work, tunnel_type: str, ends: dict[str, str | None]) -> None:
    neutron, kind = work.databases.one("neutron"), _TABLES[tunnel_type]
    sql, dumped = work.writer(neutron), {row.ip_address: row.host for row in neutron.rows(kind)}
    named = set(dumped.values())
    for ip in sorted(ends.keys() - dumped.keys()):
        work.change(Topic.ADDED, f"the {tunnel_type} endpoint {ip}")
        if (host := ends[ip]) in named:  # A host has one row, and its old address may be another's now.
            sql.update(kind.table, {"host": host}, {"host": None})
        port = {"udp_port": _VXLAN_PORT} if tunnel_type == "vxlan" else {}
        sql.insert(kind.table, {"ip_address": ip, "host": host, **port})
