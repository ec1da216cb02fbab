"""The steps of a plan: one action on one host, with the rows that it would change."""

from collections.abc import Iterable
from functools import cached_property

from rollcall.model.actions import ON_LINKS, UNDONE_BY, is_link_down, once_stopped, starts_at_boot, subject
from rollcall.model.errors import Refused
from rollcall.model.rows import AttachmentRow
from rollcall.model.signed import Changing
from rollcall.model.tables import Key, Row, row_key, unpack_attributes
from rollcall.model.views import Step
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.queries import conflicts, leftovers
from rollcall.replica.queries.lookups import Lookups
from rollcall.replica.rules.addresses import unbinding
from rollcall.replica.rules.conflicts.troubles import power_of
from rollcall.replica.rules.grants import grounds
from rollcall.replica.rules.grants.holders import volume_kind
from rollcall.replica.rules.verdicts import unsure, verdicts

Move = tuple[Changing, Claim]
_BY_HAND = {"unassign": "Change the address in the guest or in its network service, or plan to delete one of the VMs."}
_BY_HAND |= dict.fromkeys(
    ("start", "reboot", *ON_LINKS), "Do it by hand, or add it to the `actions` of that host's script."
)
_REMOVAL: dict[str, Changing] = {"vms": "delete", "ports": "unplug", "volumes": "detach", "attachments": "detach"}
# By action: the table of its claim, the column that names the resource, and what it does to that row.
_ACTIONS = {
    "stop": ("vms", 0, "stop VM {0} ({2})"),
    "start": ("vms", 0, "start VM {0} ({2})"),
    "reboot": ("vms", 0, "reboot VM {0} ({2}) by a reset, which loses what it has not saved,"),
    "link-down": ("ports", 0, "take down the link of port {0} of VM {2}"),
    "link-up": ("ports", 0, "bring up the link of port {0} of VM {2}"),
    "delete": ("vms", 0, "delete the {6} VM {0} ({2}), with its ports,"),
    "unplug": ("ports", 0, "unplug port {0}"),
    "detach": ("attachments", 0, "detach volume {0} from VM {1}"),
    "unassign": ("ips", 1, "unassign {1} from port {2}"),
    "unbind": ("ips", 1, "unbind {1} from port {2}"),
    "unexport": ("exports", 0, "stop serving volume {0} to {2}"),
}


def is_beyond(action: Changing, claim: Claim) -> bool:
    """Whether its agent says that it cannot do that to this row, although it may to others."""
    if action in ON_LINKS and (not claim.row.vm or "trunk_parent" in unpack_attributes(claim.row.attributes)):
        return True  # Only a VM's card has a link.
    return (
        "cannot" in claim.row.attributes and action in unpack_attributes(claim.row.attributes).get("cannot", "").split()
    )


class Steps:
    def __init__(self, rows: Lookups) -> None:
        self._rows, self._world = rows, rows.world

    @cached_property
    def _cannot(self) -> dict[int, list[str]]:
        hosts = self._world.state.map.reported_hosts.items()
        return {
            source: unpack_attributes(row.attributes).get("cannot", "").split()
            for source, row in hosts
            if row.attributes
        }

    @cached_property
    def _all_can_unexport(self) -> bool:
        return not any("unexport" in actions for actions in self._cannot.values())

    def can_do(self, source: Source, action: Changing) -> bool:
        return action not in self._cannot.get(source.id, ())

    def can_make(self, action: Changing, claim: Claim) -> bool:
        return self.can_do(claim.source, action) and not is_beyond(action, claim)

    def _check_move(self, action: Changing, claim: Claim) -> None:
        self.check(claim.source, action, resource := claim.row[_ACTIONS[action][1]])
        if is_beyond(action, claim):
            message = f"{claim.source.host} has no way to {action} {resource}."
            raise Refused(message, code="cannot", next_step="Remove it in the system that made it.")

    def _check_answers(self, source: Source) -> None:
        if not source.reachable:
            message, next_step = f"The plan needs {source.host}, which does not answer.", "Restore it, or retire it"
            raise Refused(message, code="host-unreachable", next_step=f"{next_step} if it is gone for good.")

    def check(self, source: Source, action: Changing, resource: str) -> None:
        self._check_answers(source)
        if not self.can_do(source, action):
            next_step = _BY_HAND.get(action, "Do it by hand on that host.")
            raise Refused(f"{source.host} has no way to {action} {resource}.", code="cannot", next_step=next_step)

    def on(self, source: Source, action: Changing, resource: str, summary: str, rows: dict[str, list[Row]]) -> Step:
        self.check(source, action, resource)
        summary = f"{summary} on {source.host}"
        return Step(host=source.host, boot=source.boot, action=action, resource=resource, rows=rows, summary=summary)

    def step(self, action: Changing, claim: Claim) -> Step:
        source, (table, column, summary) = claim.source, _ACTIONS[action]
        self._check_move(action, claim)
        if table == "ports" and "trunk" in unpack_attributes(claim.row.attributes).get("features", "").split():
            summary += ", with its trunk's subports,"

        def find(table: str, column: int, value: str) -> Iterable[Row]:
            if column == PARENT_COLUMN.get(table):
                found = self._rows.own_children(source, table, value)
            else:
                found = self._rows.own(source, table, claim.row[:2] if table == "ips" else (value,))
            return [each.row for each in found]

        rows = subject(action, {table: [claim.row]}, find)
        return self.on(source, action, claim.row[column], summary.format(*claim.row), rows)

    def of(self, moves: Iterable[Move]) -> list[Step]:
        """A delete that follows its copy's stop is for the stopped copy alone."""
        steps, stopped = list[Step](), set[int]()
        for action, claim in moves:
            steps.append(step := self.step(action, claim))
            if action == "stop":
                stopped.add(claim.number)
            elif action == "delete" and claim.number in stopped:
                step.rows = once_stopped(step.rows)
                step.summary += ", once it has stopped"
        return steps

    def unexports(self, steps: list[Step]) -> list[Move]:
        """End the exports that only the attachments removed by these steps were using."""
        leaving: dict[str, set[AttachmentRow]] = {}
        for row in (AttachmentRow._make(row) for step in steps for row in step.rows.get("attachments", ())):
            leaving.setdefault(row.volume, set()).add(row)
        found, named = list[Move](), self._world.topology.hosts_named
        for volume, rows in sorted(leaving.items()):
            staying = {c.row.host for c in self._rows.current("attachments", (volume,)) if c.row not in rows}
            freed = {row.host for row in rows} - staying
            if freed and not leftovers.follows_clients(self._rows, volume):
                exports = [export for export in self._rows.current("exports", (volume,)) if export.source.reachable]
                exports = [export for export in exports if not freed.isdisjoint(named(export.row.client))]
                exports = [export for export in exports if not unsure.unseen_users(self._world, "exports", export.row)]
                exports = [export for export in exports if not is_beyond("unexport", export)]
                found += [("unexport", export) for export in sorted(exports, key=lambda export: export.row)]
        return found

    def removals(self, table: str, key: Key, sides: conflicts.Sides, keep: str) -> list[Move]:
        """What removes every other side of a conflict."""
        if conflicts.is_on_several_nodes(self._rows, table, key):
            message = "Two storage nodes have this volume, and Rollcall never deletes data."
            raise Refused(message, code="by-hand", next_step="Remove the stale copy on its storage node.")
        self._check_kept(sides, keep)
        if table == "volumes":
            self._check_kind_is_told(key[0], sides)
        losers = [claim for side, claims in sides.items() if side != keep for claim in claims]
        if table != "ips":  # One step takes all the rows that a host has of a port.
            once = {(claim.source.id, row_key(_ACTIONS[_REMOVAL[table]][0], claim.row)): claim for claim in losers}
            # A stop can be undone, so the side that stays answers once more between that and the delete.
            stops: list[Move] = [("stop", c) for c in once.values() if table == "vms" and power_of(c) != "stopped"]
            return stops + [(_REMOVAL[table], claim) for claim in once.values()]
        for side, (claim, *_) in sides.items():
            if claim.role == "binding" and not claim.row.port:
                message = f"{claim.source.host} binds it to the card {side}, and no plan removes such an entry."
                next_step = "Restore any host that may have that card. If none has, delete its port in neutron."
                raise Refused(message, code="by-hand", next_step=next_step)
        ports = {claim.row.port for claim in sides[keep]}
        losers = [claim for claim in losers if claim.role == "claim" or claim.row.port not in ports]
        holders = {claim.row.port for claim in losers if claim.role == "claim"}
        for port in sorted({claim.row.port for claim in losers} - holders):
            if hosts := verdicts.judge(self._world, "ports", (port,)).waiting_for:
                message = f"The registrar binds it to port {port}, which may have it on {hosts[0]}."
                raise Refused(message, code="host-unreachable", next_step="See what `rollcall queue` says of that.")
        kept, unassigned = [claim.row for claim in sides[keep]], [claim for claim in losers if claim.role == "claim"]
        for row in (claim.row for claim in losers if claim.role == "binding"):
            if reason := unbinding.against_duplicate(self._world, row, kept, unassigned):
                next_step = "Clear that up first. If two guests have the address, change it in one, or delete one."
                message = f"The binding to port {row.port} may be in use: {reason}."
                raise Refused(message, code="may-be-held", next_step=next_step)
        losers.sort(key=lambda claim: claim.role != "claim")  # A port is unbound only once it has lost the address.
        return [("unassign" if claim.role == "claim" else "unbind", claim) for claim in losers]

    def is_idle(self, table: str, side: list[Claim]) -> bool:
        """Whether this side of a conflict is stopped, or has its link down."""
        if table == "vms":
            return all(power_of(claim) == "stopped" for claim in side)
        return all(grounds.is_cut_off(self._world, table, claim.row) for claim in side if claim.role == "claim")

    def reversible(self, table: str, sides: conflicts.Sides, keep: str) -> list[Move]:
        """What leaves only one side of a conflict in use. It removes nothing, and its hosts can undo it."""
        if table not in ("vms", "ports", "ips"):
            next_step = "Choose the removal, or stop the other VM with `rollcall plan stop`, which can be undone."
            raise Refused("Rollcall cannot attach a volume again.", code="not-reversible", next_step=next_step)
        self._check_kept(sides, keep)
        if self.is_idle(table, sides[keep]):
            message = f"The side {keep} is stopped or has its link down, so this would leave none in use."
            raise Refused(message, code="kept-side-idle", next_step="Keep the other side.")
        moves: list[Move] = []
        for claim in (claim for side in sides if side != keep for claim in sides[side] if claim.role == "claim"):
            if table == "vms":
                moves += [("stop", claim)] if power_of(claim) != "stopped" or starts_at_boot(claim.row) else []
            elif ports := self._rows.own(claim.source, "ports", (claim.row.port,)):
                moves += [("link-down", ports[0])] if not is_link_down(ports[0].row) else []
            else:
                raise Refused(f"{claim.source.host} reports no port for it.", code="not-reversible")
        for action, claim in moves:
            self._check_move(action, claim)
            self._check_move(UNDONE_BY[action], claim)
        return moves

    def is_reversible(self, table: str, sides: conflicts.Sides, keep: str) -> bool:
        try:
            return bool(self.reversible(table, sides, keep))
        except Refused:
            return False

    def _check_kept(self, sides: conflicts.Sides, keep: str) -> None:
        """Removing the other sides must leave something that is known to be there."""
        if not (users := [claim.source for claim in sides[keep] if claim.role == "claim"]):
            message = f"No host is known to have it on {keep}, so keeping that could leave it with nobody."
            raise Refused(message, code="no-holder", next_step="Keep a port that has the address.")
        for source in users:
            self._check_answers(source)
            if len(self._world.topology.sources[source.host]) > 1:
                message = f"Two machines report as {source.host}, so it is no side to keep."
                raise Refused(message, code="host-cloned", next_step="End that first: see `rollcall queue`.")

    def _check_kind_is_told(self, volume: str, sides: conflicts.Sides) -> None:
        """It reads as a conflict until something shows that it is multi-attach. That is no ground for a detach."""
        windows = grounds.on_multiattach(self._world, volume).windows
        if silent := windows.missing + windows.attested:
            message = f"{silent[0]} has not said whether volume {volume} is multi-attach, so its VMs may all need it."
            next_step = "Restore that host, or retire it if it is gone for good."
            raise Refused(message, code="host-unreachable", next_step=next_step)
        vms = {claim.row.vm for claims in sides.values() for claim in claims}
        if len(vms) > 1 and volume_kind(self._world, volume) != "single":
            message = f"No machine shows that volume {volume} is single-attach, so its VMs may all need it."
            next_step = (
                "Check its type in the system that made it, or ask the VMs' owners, and say so with "
                "`rollcall volume kind`. `rollcall queue` has the commands."
            )
            raise Refused(message, code="may-be-shared", next_step=next_step)

    def can_detach(self, attachments: list[Claim[AttachmentRow]]) -> bool:
        """Whether `plan detach` would draft a plan for them."""
        try:
            self.of(self.unexports(self.of(("detach", claim) for claim in attachments)))
        except Refused:
            return False
        return True

    def why_not(self, table: str, key: Key, sides: conflicts.Sides, keep: str) -> Refused | None:
        """What drafting a plan that keeps this side would be refused with."""
        try:
            moves = self.removals(table, key, sides, keep)
            for action, claim in moves:
                self._check_move(action, claim)
            if not self._all_can_unexport and table != "ips":
                self.of(self.unexports(self.of(moves)))
        except Refused as refusal:
            return refusal
        return None
