"""neutron's own agents. They are released one after another, and a held one renews nothing.

So the database must be right for each before any other starts. See journal/half-released-cloud.md.
"""

from collections.abc import Collection

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import NETWORK_NODE_AGENTS, OVS_AGENT
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.sql import NOW
from rollcall.openstack.repair.work import MARK, Topic, Work, derived_id

DHCP_AGENT, L3_AGENT = NETWORK_NODE_AGENTS
DAEMONS = {DHCP_AGENT: "neutron-dhcp-agent", L3_AGENT: "neutron-l3-agent", OVS_AGENT: "neutron-openvswitch-agent"}
_TOPICS = {DHCP_AGENT: "dhcp_agent", L3_AGENT: "l3_agent", OVS_AGENT: "N/A"}
# An agent's first report overwrites both. The load makes the scheduler prefer one that has reported.
_AWAITED = {"heartbeat_timestamp": "2200-01-01 00:00:00", "load": 1_000_000}
_LONG_AGO = "2000-01-01 00:00:00"


class Agents:
    def __init__(self, work: Work) -> None:
        neutron = work.databases.one("neutron")
        self._work, self._sql = work, work.writer(neutron)
        self.rows = {(agent.host, agent.agent_type): agent for agent in neutron.rows(schema.Agent)}
        self.kinds = {kind for _, kind in self.rows}  # Those of the dump.
        hosts = work.evidence.hosts
        self._facts = hosts | {fact["openstack_host"]: fact for fact in hosts.values() if fact["openstack_host"]}

    def machine(self, agent: schema.Agent) -> Fact:
        return self._facts.get(agent.host, Fact())

    def on(self, host: str, kind: str) -> schema.Agent:
        """The one that is seen at work on a host, as Rollcall names that. It is added if the dump lacks it."""
        name = self._work.evidence.hosts.get(host, Fact())["openstack_host"] or host
        if known := self.rows.get((name, kind)) or self.rows.get((host, kind)):
            return known
        added = self.rows[name, kind] = schema.Agent(name, kind, f'{{"{MARK}": true}}', "1", derived_id(kind, name))
        self._work.change(Topic.ADDED, f"the {kind} on {name}")
        row = {"id": added.id, "host": name, "agent_type": kind, "binary": DAEMONS[kind], "topic": _TOPICS[kind]}
        times = {"created_at": NOW, "started_at": _LONG_AGO, "heartbeat_timestamp": _LONG_AGO}
        self._sql.insert("agents", {**row, **times, "admin_state_up": 1, "configurations": added.configurations})
        return added

    def await_reports(self, hosting: Collection[str]) -> None:
        """`hosting` are the ids of those that have a router or a DHCP server.

        neutron gives a dead agent's to a living one, though they run on where they are.
        """
        self._work.script.about("neutron must not take a held agent for dead")
        for agent in self.rows.values():
            is_awaited = agent.id in hosting and not self.machine(agent).absent
            if is_awaited != (agent.heartbeat_timestamp == _AWAITED["heartbeat_timestamp"]):
                values = _AWAITED if is_awaited else {"heartbeat_timestamp": _LONG_AGO, "load": 0}
                self._sql.update("agents", {"id": agent.id}, values)

    def enable(self) -> None:
        """neutron tells a disabled DHCP or L3 agent that it has nothing to serve, and the agent removes all it has."""
        evidence = self._work.evidence
        serving = {(host, DHCP_AGENT) for servers in evidence.dhcp_servers.values() for host, _ in servers}
        serving |= {(each["host"], L3_AGENT) for each in evidence.on_routers}
        serving |= {(evidence.hosts.get(host, Fact())["openstack_host"], kind) for host, kind in serving}
        for (host, kind), agent in self.rows.items():
            if agent.admin_state_up == "0" and (host, kind) in serving:
                self._work.change(Topic.CORRECTED, f"the {kind} on {host} is enabled, since it is at work")
                self._sql.update("agents", {"host": host, "agent_type": kind}, {"admin_state_up": 1})
