"""What shows that OpenStack's daemons have done their first round. journal/watching-by-evidence.md has the sources."""

from collections.abc import Collection
from functools import cached_property

from rollcall.backup.openstack.schema import KNOWN_VERSIONS
from rollcall.client.control_plane import Settling
from rollcall.model.handback import EMPTY, Attempt, Duties, Proposal
from rollcall.openstack.live.databases import COMPUTE, VOLUME, LiveDatabases, among

# nova-compute's service versions in Zed and 2025.1 to 2026.2, whose tasks `threats` knows.
_KNOWN_COMPUTES = {"64", "68", "70", "72", "74"}
# Its first heartbeat comes 5 s into a random delay of up to 60 s. Its tasks then get 30 s.
COMPUTES_ROUND_S = 85.0
_BOUND_NETWORKS = (
    "SELECT COUNT(*) FROM networkdhcpagentbindings b JOIN networks n ON n.id = b.network_id"
    " WHERE b.dhcp_agent_id = a.id AND n.admin_state_up AND n.id IN (SELECT network_id FROM subnets WHERE enable_dhcp)"
)
_BOUND_ROUTERS = (
    "SELECT COUNT(*) FROM routerl3agentbindings b JOIN routers r ON r.id = b.router_id"
    " WHERE b.l3_agent_id = a.id AND r.admin_state_up"
)
_SAYS = "JSON_EXTRACT(a.configurations, '$.{}') + 0".format
# By daemon: what is then true of its row in `agents`.
_SIGNS = {
    # Each report dates its start anew, until its loop has been round once.
    "neutron-openvswitch-agent": "a.heartbeat_timestamp > a.started_at",
    # It counts the networks that it finds on disk from the start, but their subnets only once it has configured them.
    "neutron-dhcp-agent": f"{_SAYS('networks')} = ({_BOUND_NETWORKS})"
    f" AND {_SAYS('subnets')} >= GREATEST({_SAYS('networks')}, 1)",
    "neutron-l3-agent": f"{_SAYS('routers')} >= GREATEST(({_BOUND_ROUTERS}), 1)",
}


class FirstRounds:
    def __init__(self, databases: LiveDatabases) -> None:
        self._databases, self._settling = databases, Settling()

    @cached_property
    def _has_known_schemas(self) -> bool:
        select, services = self._databases.select, ("nova", "cinder", "neutron")
        heads = {each: {head for (head,) in select(each, ["version_num"], "alembic_version")} for each in services}
        return any(all(heads[each] <= known[each] for each in services) for known in KNOWN_VERSIONS.values())

    def knows(self, duties: Duties, batch: Proposal) -> bool:
        """Returns whether the batch's daemons are all of a release whose tasks are known."""
        names = set[str]().union(*duties.names(batch).values())
        source = f"services WHERE deleted = 0 AND `binary` = '{COMPUTE}' AND {among('host', names)}"
        versions = {version for (version,) in self._databases.select("nova", ["version"], source)}
        return self._has_known_schemas and versions <= _KNOWN_COMPUTES

    def are_done(self, duties: Duties, attempt: Attempt) -> bool:
        """Returns whether all are, given that each has sent a heartbeat. Only the clock can tell of some daemons."""
        daemons = {name for names in attempt.daemons.values() for name in names}
        if attempt.has_server or not all(attempt.daemons.values()) or daemons - {COMPUTE, VOLUME, *_SIGNS}:
            return False
        names, has_lasted = duties.names(attempt), self._settling.has_lasted
        shown = self._shown(set[str]().union(*names.values())) if daemons & _SIGNS.keys() else set()
        due = ((host, name) for host, own in attempt.daemons.items() for name in _SIGNS.keys() & own)
        are_shown = all(any((each, name) in shown for each in names[host]) for host, name in due)
        if attempt.lane == EMPTY:
            return are_shown and self.knows(duties, attempt)
        have_ended = [
            has_lasted(attempt, True, COMPUTES_ROUND_S, COMPUTE) or COMPUTE not in daemons,
            has_lasted(attempt, are_shown) or daemons == {COMPUTE},  # cinder-volume's cleanup precedes its heartbeat.
        ]
        return all(have_ended) and self.knows(duties, attempt)

    def _shown(self, hosts: Collection[str]) -> set[tuple[str, ...]]:
        signs = " OR ".join(f"(a.`binary` = '{daemon}' AND {sign})" for daemon, sign in _SIGNS.items())
        source = f"agents a WHERE {among('a.host', hosts)} AND ({signs})"
        return set(self._databases.select("neutron", ["a.host", "a.`binary`"], source))
