"""Carries what tenants revoke between two repairs to the ports of a host that was isolated or held meanwhile.

Its flows cannot tell a revoked rule from one that the first dump lacked. So a repair notes, in a table of its own, how
it leaves the groups. The next one takes from such a host's flows whatever has gone from those since, and notes the
result for `verify`. The hand-back removes the table with the last host.
See journal/bugs/revocation-misses-an-isolated-port.md.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property, partial
from itertools import product

import msgspec

from rollcall.backup.openstack.schema import OF_AN_UNSEEN_PORT, Admission, Standard
from rollcall.model.ids import LEAP
from rollcall.openstack.firewall.model import Model, Recent
from rollcall.openstack.firewall.revoking import Change, likely_groups, revoke
from rollcall.openstack.firewall.rules import VIA, Rule, View, peer_of, version_of
from rollcall.openstack.firewall.tables import Tables, read_places
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.groups.plan import Plan
from rollcall.openstack.repair.neutron.groups.reading import Dumped, copy_of
from rollcall.openstack.repair.neutron.groups.writing import in_words
from rollcall.openstack.repair.neutron.pairs import usable
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.work import Topic, Work, is_derived, stand_in_id

# The kinds of rows: an unseen port's groups, and a port's flows without what has been revoked.
_GROUPS, _FLOWS = OF_AN_UNSEEN_PORT, "flows"
_RULES, _MEMBERS, _PORTS = "rules", "members", "ports"  # Likewise, of a group. The members are addresses.
_LEAPS = "leaps"  # And one for how many repairs the database has had.
_COLUMNS = "id INT AUTO_INCREMENT PRIMARY KEY, kind TEXT, subject TEXT, value MEDIUMTEXT, host TEXT"


def prepare(work: Work) -> None:
    """Make the table if it is needed. This comes before the transaction, which it would end."""
    if _is_noted(work):
        work.script.about("Room to note whom each security group admits")
        work.script.add(f"CREATE TABLE IF NOT EXISTS {_table(work)} ({_COLUMNS})")


def _is_noted(work: Work) -> bool:
    return Driver.OVS in work.drivers


def _table(work: Work) -> str:
    return work.writer(work.databases.one("neutron")).table(Admission.table)


class Revocations:
    def __init__(self, work: Work, dumped: Dumped) -> None:
        self._work, self._dumped, self._neutron = work, dumped, work.databases.one("neutron")
        self._rows = list(self._neutron.rows(Admission))
        # Restoring an older dump leaves our table as it was. Each repair advances every revision.
        if any(int(row.value) > self._leaps for row in self._rows if row.kind == _LEAPS):
            self._rows = []
        self._flows = {row.subject: row.value.split("|") for row in self._rows if row.kind == _FLOWS}
        # `verify` must not take the repair's own changes for tenants'.
        noted = [] if work.is_verifying else self._rows
        self._groups, self._rules, self._members, self._ports = (
            {row.subject: set(row.value.split()) for row in noted if row.kind == kind}
            for kind in (_GROUPS, _RULES, _MEMBERS, _PORTS)
        )
        self.narrowed: dict[str, Admission] = {}  # By port.
        self._guesses: list[tuple[str, str, list[Rule]]] = []  # Each a port, a likely group, and the rules that go.

    @cached_property
    def _leaps(self) -> int:
        return max(map(int, self._neutron.column(Standard, "revision_number")), default=0) // LEAP

    @cached_property
    def _now(self) -> Tables:
        return Tables(self._neutron, read_places(self._neutron, {}))

    @cached_property
    def _model(self) -> Model:
        return Model(self._now, {}, Recent(set(), set(), set()))

    @cached_property
    def _departed(self) -> dict[str, set[str]]:
        return {group: left for group, own in self._members.items() if (left := own - _members(self._now, group))}

    @cached_property
    def _of_seen_ports(self) -> dict[str, set[str]]:
        found = defaultdict(set)
        for group, ports in self._ports.items():
            for port in ports:
                found[port].add(group)
        return found

    @cached_property
    def _of_projects(self) -> dict[str, list[str]]:
        found = defaultdict(list)
        for group in sorted(self._members, key=lambda each: (is_derived(each), each not in self._departed, each)):
            found[self._dumped.projects.get(group, "")].append(group)
        return found

    @cached_property
    def _edited(self) -> dict[str, dict[str, set[Rule]]]:
        """By project that has deleted a rule, the rules that its own groups had, if those still exist."""
        found: dict[str, dict[str, set[Rule]]] = defaultdict(dict)
        for group in self._rules.keys() & self._dumped.projects.keys():
            if not is_derived(group):
                found[self._dumped.projects[group]][group] = self._rules_then(group)
        return {project: own for project, own in found.items() if any(map(self._deleted_rules, own))}

    @cached_property
    def _by_members(self) -> dict[frozenset[str], str]:
        """The groups that have lost one, by all that they had in a version of IP. A lone address may be anyone's."""
        lists = (
            (frozenset(peer for peer in self._members[group] if version_of(peer) == version), group)
            for group, version in product(sorted(self._departed), "46")
        )
        return {peers: group for peers, group in lists if len(peers) > 1}

    @cached_property
    def _pairs(self) -> dict[tuple[str, str], set[str]]:
        """By project and allowed pair, the addresses of the running ports that have it."""
        work, found = self._work, defaultdict[tuple[str, str], set[str]](set)
        for port, fact in work.evidence.ports.items():
            server = work.servers.get(fact["vm"])
            if server and fact.reported and work.evidence.is_in_use(fact):
                own = {each.ip for each in work.evidence.addresses_by_port.get(port, ()) if each.claimed}
                for pair in usable(work.evidence, fact) - own:
                    found[server.project, peer_of(pair)] |= own
        return found

    def _holders(self, project: str, pair: str) -> set[str]:
        return self._pairs.get((project, pair), set())

    def _listable(self, view: View) -> list[str]:
        """Return the groups that the view's lists can be: the project's, and any other's that has just such members."""
        shared = (self._by_members.get(flow.peers.listed) for flow in view.flows if flow.is_list)
        return [*self._of_projects[view.project], *filter(None, shared)]

    def _rules_then(self, group: str) -> set[Rule]:
        return {Rule._make(text.split(",")) for text in self._rules.get(group, ())}

    def _deleted_rules(self, group: str) -> set[Rule]:
        return self._rules_then(group).difference(self._dumped.rows[group])

    def _members_then(self, group: str) -> set[str]:
        return self._members.get(group) or _members(self._now, group)

    def apply(self, port: str, fact: Fact, host: str, view: View) -> View:
        """Return the port's view without what has been revoked. A stand-in may have been in its groups for it."""
        if not self._rows:
            return view
        digest, now = hashlib.sha256(view.firewall.encode()).hexdigest(), view
        stand_in = stand_in_id(fact["network"], fact["mac"])
        known = stand_in if stand_in in self._groups else port
        if (noted := self._flows.get(port)) and noted[0] == digest:
            now = view._replace(firewall=noted[1], memberless=noted[2])
        if known in self._groups or view.is_behind or stand_in in self._now.places.networks:
            then = self._groups.get(known) or self._of_seen_ports.get(port, set())
            groups = self._groups_now(known) if known in self._now.places.networks else then  # It is added again.
            rules_then = {rule for group in then for rule in self._rules_then(group)}
            rules_now = {rule for group in groups for rule in self._dumped.rows.get(group, ())}
            if self._model.unshown(now, rules_now):  # Or else its host has heard of it all.
                members = self._members_then, self._departed, partial(self._holders, view.project)
                change = Change(rules_then, rules_now, self._listable(now), *members)
                addresses = usable(self._work.evidence, fact)
                now = revoke(now, addresses, change)
                if port not in self._of_seen_ports:
                    now = self._without_likely_rules(port, now, addresses, change, then | groups)
        if now != view:
            self.narrowed[port] = Admission(_FLOWS, port, "|".join((digest, now.firewall, now.memberless)), host)
        return now

    def _without_likely_rules(
        self, port: str, view: View, addresses: set[str], change: Change, known: set[str]
    ) -> View:
        """Return the view without the rules that have gone from groups which no repair has known the port to be in."""
        others = {group: rules for group, rules in self._edited.get(view.project, {}).items() if group not in known}
        likely = likely_groups(view, change, others)
        standing = change.rules_now.union(*(self._dumped.rows[group] for group, is_sure in likely.items() if is_sure))
        for group in sorted(likely):
            gone = self._deleted_rules(group)
            left = revoke(view, addresses, change._replace(rules_then=gone, rules_now=standing, departed={}))
            if left != view:
                self._guesses.append((port, group, sorted(gone - standing)))
            view = left
        return view

    def write(self, plan: Plan) -> None:
        """Replace the table's rows."""
        work = self._work
        for port, row in sorted(self.narrowed.items()):
            work.note(Topic.CORRECTED, f"port {port} on {row.host} loses what has been revoked since the last repair")
        for port, group, rules in sorted(self._guesses):
            why = f"it passed all that security group {group} did, which has lost that since the last repair"
            what = " and ".join(map(in_words, rules))
            work.note(Topic.LOST, f"Port {port} loses its rule {what}: {why}. If it was in another, add it again.")
        if self._rows or _is_noted(work):
            work.script.about("Whom each security group admits, for a later repair")
            work.script.add(f"DELETE FROM {_table(work)}")
        for row in (*self.narrowed.values(), *(self._as_left(plan) if _is_noted(work) else ())):
            work.writer(self._neutron).insert(Admission.table, msgspec.structs.asdict(row))

    def _as_left(self, plan: Plan) -> Iterator[Admission]:
        """Yield the groups as the plan leaves them, with what has been revoked since an earlier repair."""
        scene, dumped, tables = plan.scene, self._dumped, plan.scene.tables
        originals = {copy_of(group): group for group in dumped.projects}
        groups = {
            port: {originals.get(group, group) for group in tables.groups.get(port, ())}
            | (self._groups.get(port, set()) - self._groups_now(port))
            for port in (scene.unseen | scene.stand_ins if self._work.evidence.has_blind_spot else ())
        }
        rules = {
            group: {*map(str, tables.rules.get(group, ()))}
            | (self._rules.get(group, set()) - {*map(str, dumped.rows.get(group, ()))})
            for group in set(tables.rules).union(*groups.values())
        }
        members = {
            group: _members(tables, group) | self._departed.get(group, set())
            for group in {*tables.ports, *tables.ranges, *self._departed}
        }
        seen = {group: {port for port in ports if port in scene.projects} for group, ports in tables.ports.items()}
        yield Admission(_LEAPS, "", str(self._leaps + 1))
        for kind, lists in ((_GROUPS, groups), (_RULES, rules), (_MEMBERS, members), (_PORTS, seen)):
            yield from (Admission(kind, key, " ".join(sorted(own))) for key, own in sorted(lists.items()) if own)

    def _groups_now(self, port: str) -> set[str]:
        return {self._dumped.copies.get(group, group) for group in self._dumped.groups.get(port, ())}


def _members(tables: Tables, group: str) -> set[str]:
    """Return them as either firewall lists them."""
    forms = (tables.members(group, version, is_hybrid=kind) for version, kind in product("46", (False, True)))
    return {peer for peers in forms for peer in peers if not peer.startswith(VIA)}
