"""What a machine has, and no agent reads, counts as different from the dump: neutron must not start on it."""

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import L3_AGENT, OVS_AGENT
from rollcall.openstack.repair import policy
from rollcall.openstack.repair.work import Work

_SHOWN = [(table, each) for _, table, _, each in policy.entries() if isinstance(each, policy.Shown)]
# The tables of the features that no agent reads under any driver. Only whether they have rows is wanted of them.
FEATURES: dict[type[schema.Record], str] = {
    msgspec.defstruct(table, [("id", str)], bases=(schema.Record,), namespace={"table": table}, frozen=True): each.what  # type: ignore[misc]
    for table, each in _SHOWN
    if not each.read_under
}
# Agents read what these do on a host. Any other extension may have been put to its first use since the dump.
_READ_EXTENSIONS = {(OVS_AGENT, "qos"), (L3_AGENT, "port_forwarding")}
_AGENT_TYPES = {
    "neutron-openvswitch-agent": OVS_AGENT,
    "neutron-linuxbridge-agent": "Linux bridge agent",
    "neutron-sriov-nic-agent": "NIC Switch agent",
    "neutron-macvtap-agent": "Macvtap agent",
    "neutron-l3-agent": L3_AGENT,
}


class _Configurations(msgspec.Struct):
    extensions: list[str] = []


def note_unread(work: Work) -> None:
    """An optional feature of which the dump has no row is out of use, unless a host shows it or could hide it."""
    neutron = work.databases.one("neutron")
    drivers = work.drivers - {policy.Driver.OVN} if work.northbound else work.drivers
    unread = [each.what for _, each in _SHOWN if each.read_under and not drivers <= set(each.read_under)]
    unread += [what for kind, what in FEATURES.items() if any(neutron.rows(kind))]
    for what in dict.fromkeys(unread):
        work.keep_stopped(f"every host: no agent reads {what}, and neutron would set them as in the dump")
    for host, fact in sorted(work.evidence.hosts.items()):
        if fact.as_reported("port_options") and not fact.absent:
            where = "`tag:port-` in dnsmasq's opts files, `id:` in its host files"
            work.keep_stopped(f"{host}: it serves ports' own DHCP options, which are not restored ({where})", host)
    _note_extensions(work)
    for port, fact in sorted(work.evidence.ports.items()) if policy.Driver.OVS in work.drivers else ():
        if fact.reported and fact["qos"] and fact["network_type"]:
            work.keep_stopped(f"{fact['host']}: port {port} has QoS that is not restored ({fact['qos']})", fact["host"])


def _note_extensions(work: Work) -> None:
    """Those of the dump, and those that each host's settings name now."""
    hosts = {fact["openstack_host"] or host: fact for host, fact in work.evidence.hosts.items() if fact.live}
    loaded: dict[tuple[str, str], list[str]] = {}
    for host, fact in hosts.items():
        for daemon, *extensions in (word.split(",") for word in fact.as_reported("extensions").split()):
            loaded[host, _AGENT_TYPES.get(daemon, daemon)] = extensions
    for agent in work.databases.one("neutron").rows(schema.Agent):
        key = agent.host, agent.agent_type
        if key not in loaded and agent.host in hosts and agent.agent_type in _AGENT_TYPES.values():
            why = "its settings cannot be read, so it may have an extension that is newer than the dump"
            work.keep_stopped(f"{agent.host}, its {agent.agent_type}: {why}", agent.host)
        dumped = msgspec.json.decode(agent.configurations or "{}", type=_Configurations).extensions
        loaded[key] = [*loaded.get(key, ()), *dumped]
    for (host, kind), extensions in sorted(loaded.items()):
        for extension in sorted(set(extensions)):
            if (kind, extension) not in _READ_EXTENSIONS:
                why = f"nobody reads what its extension {extension} has set, and it would go by the dump"
                work.keep_stopped(f"{host}, its {kind}: {why}", host)
