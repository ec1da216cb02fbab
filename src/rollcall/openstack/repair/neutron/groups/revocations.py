"""Carries what tenants revoke between two repairs to the ports of a host that was isolated or held meanwhile.

Its flows cannot tell a revoked rule from one that the first dump lacked. So a repair notes, in a table of its own, how
it leaves the groups. The next one takes from such a host's flows whatever has gone from those since, and notes the
result for `verify`. The hand-back removes the table with the last host.
See journal/bugs/revocation-misses-an-isolated-port.md.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import product

import msgspec

from rollcall.backup.openstack.schema import OF_AN_UNSEEN_PORT, Admission, Standard
from rollcall.model.ids import LEAP
from rollcall.openstack.firewall.model import Model, Recent
from rollcall.openstack.firewall.revoking import Change, revoke
from rollcall.openstack.firewall.rules import VIA, Rule, View
from rollcall.openstack.firewall.tables import Tables, read_places
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.neutron.groups.plan import Plan
from rollcall.openstack.repair.neutron.groups.reading import Dumped, copy_of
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
        if then := self._groups.get(known) or (self._of_seen_ports.get(port) if view.is_behind else None):
            groups = self._groups_now(known) if known in self._now.places.networks else then  # It is added again.
            rules_then = {Rule._make(text.split(",")) for group in then for text in self._rules.get(group, ())}
            rules_now = {rule for group in groups for rule in self._dumped.rows.get(group, ())}
            change = Change(rules_then, rules_now, self._of_projects[view.project], self._members_then, self._departed)
            if self._model.unshown(now, rules_now):  # Or else its host has heard of it all.
                now = revoke(now, usable(self._work.evidence, fact), change)
        if now != view:
            self.narrowed[port] = Admission(_FLOWS, port, "|".join((digest, now.firewall, now.memberless)), host)
        return now

    def write(self, plan: Plan) -> None:
        """Replace the table's rows."""
        work = self._work
        for port, row in sorted(self.narrowed.items()):
            work.note(Topic.CORRECTED, f"port {port} on {row.host} loses what has been revoked since the last repair")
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
