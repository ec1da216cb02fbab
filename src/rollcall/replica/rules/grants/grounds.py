"""What must still be true when a step of a plan is sent, and which hosts must say so.

The operator approved the removal of a duplicate or of a leftover. The agent that removes it sees only its own machine,
so it cannot tell that the duplicate has become the last copy, or that the leftover has found a user.
"""

from functools import cached_property
from typing import Any, NamedTuple

from rollcall.model.actions import is_link_down
from rollcall.model.rows import TYPED, AttachmentRow, ExportRow, IpRow
from rollcall.model.signed import Approval, is_leftover
from rollcall.model.tables import COLUMNS, Key, Row, row_key, unpack_attributes
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.requests.reserved import Holder
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.rules.addresses import unbinding
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cover import Windows, join
from rollcall.replica.rules.grants import forgotten, starts
from rollcall.replica.rules.grants.holders import blind_to_guests
from rollcall.replica.rules.moves import traces
from rollcall.replica.rules.verdicts import unsure
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World

_GONE = "the side that was to stay has gone or changed"


class Respondents(NamedTuple):
    windows: Windows
    hosts: list[str] | None  # Whom to call. None: everyone.


class Promised:
    """What provisions under way may use. One that waits to try again has no reservation, but keeps what it has made."""

    def __init__(self, world: World, *, granted_only: bool = False) -> None:
        self._world, self._granted_only = world, granted_only

    @cached_property
    def _jobs(self) -> list[Job]:
        """A job also counts if a lost history may have granted it."""
        jobs = self._world.state.requests.jobs.values()
        return [job for job in jobs if not self._granted_only or job.host or job.in_doubt]

    @cached_property
    def _ports(self) -> set[str]:
        told = {each.row[2] for each in pending.creates(self._world, "ips")}
        return told.union(port for job in self._jobs for port in job.ports)

    @cached_property
    def _volumes(self) -> set[str]:
        volumes = [volume for job in self._jobs for volume in job.request.all_volumes]
        volumes += (each.row[0] for each in pending.creates(self._world, "attachments"))
        return {name for volume in volumes for name in self._world.claims.names.all(volume)}

    def binding(self, row: IpRow) -> bool:
        """Returns whether a provision or a reservation may need this binding."""
        return row.port in self._ports or any(map(self._is_wanted, self._world.reserved.addresses.get(row[:2], ())))

    def volume(self, volume: str) -> bool:
        """Returns whether a provision or a reservation may need this volume."""
        return volume in self._volumes or any(map(self._is_wanted, self._world.reserved.volumes.get(volume, ())))

    def _is_wanted(self, holder: Holder) -> bool:
        """The cancel of a reservation whose VM has vanished waits for that VM's traces to go."""
        copies = self._world.claims.find("vms", (holder.request.vm,))
        return isinstance(holder, Job) or not (holder.cancelled and copies and all(each.ending for each in copies))


def needs_proof(step: Approval) -> bool:
    """Returns whether other hosts must answer before this step is sent."""
    return bool(step.kept) or is_leftover(step) or step.action == "start"


def is_open_to_all(world: World, export: ExportRow) -> bool:
    """Returns whether any host could use this export.

    An iSCSI target that anyone may use, and nobody is logged in to, has its own node for a client.
    """
    volumes = world.claims.current("volumes", export[:1]) if export.host == export.client else []
    return any(unpack_attributes(claim.row.attributes).get("exports") == "volatile" for claim in volumes)


def on_multiattach(world: World, volume: str) -> Respondents:
    """Returns who can tell whether two VMs may share the volume: its node, or any that could have it.

    A backup may predate a retype.
    """
    key = world.claims.names.own("volumes", (volume,))
    if nodes := sorted({claim.source.host for claim in world.claims.current("volumes", key)}):
        return Respondents(world.cover.hosts(nodes, table="hosts"), nodes)
    listed = absences.unheard_holders(world, "volumes", world.backup.find("volumes", key))
    return Respondents(join([world.cover.hosts(listed, table="hosts"), absences.anywhere(world, "volumes")]), None)


def _is_said_to_be_shared(world: World, volume: str) -> bool:
    """A plan that takes it from a VM was drafted on the word that it is not, so only a contrary word ends that plan."""
    key = world.claims.names.own("volumes", (volume,))
    if (told := volume_kinds.told_by_node([claim.row for claim in world.claims.current("volumes", key)])) != "unknown":
        return told == "multi"
    marks = volume_kinds.told_by_disks([claim.row for claim in world.claims.current("attachments", key)])
    return "multi" in (*marks, world.state.operator.volume_kinds.get(key[0]))


def is_cut_off(world: World, table: str, row: Row) -> bool:
    """Returns whether the link of this port, or of this address's port, is down on the row's host."""
    ports = world.claims.current("ports", (_port(table, row),))
    return any(is_link_down(port.row) for port in ports if port.source.host == _host(table, row))


def _port(table: str, row: Row) -> str:
    return row[2 if table == "ips" else 0]


def _rows(tables: dict[str, list[Row]], table: str) -> list[Any]:
    return [TYPED[table](row) for row in tables.get(table, ()) if len(row) > len(COLUMNS[table])]


def _kept(step: Approval) -> list[tuple[str, Row]]:
    return [(table, row) for table in JUDGED for row in _rows(step.kept, table)]


def _host(table: str, row: Row) -> str:
    return row[HOST_COLUMN[table]]


class Grounds:
    """For the steps of one plan, until the next entry is applied."""

    def __init__(self, world: World, first: Approval, *, is_sent: bool = False) -> None:
        """To take back a step that `is_sent` costs its host's session, so no request that may be refused does that."""
        self._world, self._promised = world, Promised(world, granted_only=is_sent)
        self._tidies = is_leftover(first)  # Other plans remove the exports that their own earlier steps have freed.

    def respondents(self, step: Approval) -> Respondents:
        """Returns the hosts that must answer before this step is sent, with their windows."""
        world, cover = self._world, self._world.cover
        if step.action == "start":
            return Respondents(starts.windows(world, step.rows), None)
        hosts, anywhere = {_host(table, row) for table, row in _kept(step)}, []
        for _, _, port, *_ in _rows(step.rows, "ips") if step.action == "unbind" else ():
            if holders := world.claims.current("ports", (port,)):
                hosts.update(claim.source.host for claim in holders)
            else:
                kinds = absences.HOLDERS["vms" if traces.owners(world, port) else "ports"]
                anywhere.append(cover.anywhere(*kinds, table="ports"))
        for row in _rows(step.rows, "exports"):
            hosts.update(world.topology.hosts_named(row[2]))
            if self._tidies:  # A VM that has the volume may have set out for the client.
                hosts.update(claim.source.host for claim in self._attachments(row) if not claim.ending)
            if is_open_to_all(world, row):
                anywhere.append(absences.anywhere(world, "attachments"))
        for volume in self._contested(step):
            nodes = on_multiattach(world, volume)
            if nodes.hosts is None:
                anywhere.append(nodes.windows)
            hosts.update(nodes.hosts or ())
        named = cover.hosts(sorted(hosts), table="hosts")  # `objection` knows what they may be unsure of.
        return Respondents(join([named, *anywhere]), None if anywhere else sorted(hosts))

    def _contested(self, step: Approval) -> list[str]:
        """The volumes that it takes from one VM because another has them."""
        if step.action != "detach":
            return []
        kept = [row for row in _rows(step.kept, "attachments") if self._stands("attachments", row)]
        return [row[0] for row in _rows(step.rows, "attachments") if any(row[1] != other[1] for other in kept)]

    def _stands(self, table: str, row: Row) -> bool:
        claims = self._world.claims
        return _among(row, [claim.row for claim in claims.current(table, claims.names.own(table, row_key(table, row)))])

    def busy_host(self, step: Approval) -> str:
        """Returns a host on which another step may be removing the side that stays, or starting a rival."""
        if step.action == "start":
            return starts.starting_a_rival(self._world, step.rows)
        for table, row in _kept(step):
            for source in self._world.topology.sources.get(_host(table, row), ()):
                if pending.is_in_hand(self._world, source, table, row):
                    return source.host
        return ""

    def objection(self, step: Approval, respondents: Respondents, *, repeated: bool) -> str:
        """Returns why the step may not be sent, or an empty text.

        Ask once the respondents have answered. A step that is `repeated` may have ended its conflict already.
        """
        if step.action == "start":
            return starts.objection(self._world, step.rows)
        if step.kept:
            return self._to_duplicate(step, repeated)
        if self._tidies and (hosts := respondents.windows.unfenced):
            return f"an old management daemon on {hosts[0]} may be about to use what it would {step.action}"
        if self._tidies and (host := forgotten.creator(self._world)):
            return forgotten.objection(host, f"create a VM that needs what it would {step.action}")
        table, check = ("ips", self._to_unbind) if step.action == "unbind" else ("exports", self._to_unexport)
        for row in _rows(step.rows, table):
            if user := check(step, row):
                return f"{user} what it would {step.action}"
            if (self._tidies or table == "exports") and (blind := unsure.unseen_users(self._world, table, row)):
                return f"{blind[0]} cannot see whether it uses what it would {step.action}"
            if table == "ips" and (reason := self._to_any_unbind(step, row)):
                return reason
        return ""

    def _to_duplicate(self, step: Approval, repeated: bool) -> str:
        world, is_over = self._world, not repeated
        for table, row in _kept(step):
            key = world.claims.names.own(table, row_key(table, row))
            if not self._stands(table, row):
                return _GONE
            if step.action == "link-down" and is_cut_off(world, table, row):
                return "the link of the side that was to stay is down"
            if self._may_yet_go(step, table, row):
                return "another plan's step may yet remove the side that was to stay, so only that side can be removed"
            if (host := _host(table, row)) in world.state.history.forgetful:
                return forgotten.objection(host, "remove the side that was to stay")
            is_over = is_over and self._trouble(table, key) != "conflict"  # Its binding may be in another subnet.
        if is_over:
            return "the conflict is over"
        for volume in self._contested(step):
            if _is_said_to_be_shared(world, volume):
                return f"volume {volume} is multi-attach"
        for row in _rows(step.rows, "ips") if step.action == "unbind" else ():
            claims, port = world.claims.current("ips", row[:2]), row[2]
            if any(c.role == "claim" and c.row.port == port for c in claims) or self._trouble("ports", (port,)):
                return f"port {port} has the address, or may be on its way to a host with it"
            if reason := self._to_any_unbind(step, row):
                return reason
        return ""

    def _to_any_unbind(self, step: Approval, row: IpRow) -> str:
        world = self._world
        former: list[Claim]
        if step.kept:
            reason, port = unbinding.against_duplicate(world, row, _rows(step.kept, "ips")), row[2:3]
            former = [] if world.claims.current("ports", port) else world.claims.find("ports", port)
        else:
            reason, former = unbinding.against_leftover(world, row), unbinding.mentions(world, row)
        hosts = [claim.source.host for claim in former if _is_lost_since(step, claim)]
        return reason or (f"a port that may need {row[1]} has left {hosts[0]} since the draft" if hosts else "")

    def _may_yet_go(self, asking: Approval, table: str, row: Row) -> bool:
        """A step that has begun outlasts its approval. A link that may go down matters only to another `link-down`."""
        world = self._world
        for source in world.topology.sources.get(_host(table, row), ()):
            for each in pending.of(world, source):
                if each.action not in ("create", "start", "link-down") and each.is_about(table, row):
                    return True
                if each.action == asking.action == "link-down" and each.row[0] == _port(table, row):
                    return True
        return False

    def _to_unbind(self, step: Approval, row: IpRow) -> str:
        claims, port = self._world.claims, row[2]
        addresses, ports = claims.find("ips", row[:2]), claims.find("ports", (port,))
        addresses = addresses + self._world.spaces.elsewhere(row[:2])
        for claim in [claim for claim in addresses if claim.role != "binding"] + ports:
            if not claim.ending:
                return f"{f'port {port} on ' * (claim in ports)}{claim.source.host} uses"
            if self._has_left_since(step, claim):
                return f"port {port} has left {claim.source.host} since the draft, and may still need"
        if self._trouble("ports", (port,)):
            return f"port {port} is on its way to a host, and needs"
        return "a provision under way needs" * self._promised.binding(row)

    def _to_unexport(self, step: Approval, row: ExportRow) -> str:
        world = self._world
        clients, (volume,) = world.topology.hosts_named(row[2]), world.claims.names.own("volumes", row[:1])
        if (is_open := is_open_to_all(world, row)) and (blind := blind_to_guests(world)):
            return f"{blind[0]} cannot see whether it uses"
        for claim in self._attachments(row):
            vm, host = claim.row.vm, claim.source.host
            if not claim.ending and (host in clients or is_open):
                return f"VM {vm} on {host} uses"
            if self._trouble("attachments", (volume, vm)) in ("moving", "half-moving"):
                return f"VM {vm} is on its way to a host, and may need"
            if self._has_left_since(step, claim):
                return f"VM {vm} has left {host} since the draft, and may still need"
        if self._tidies:
            return "a provision under way needs" * self._promised.volume(row[0])
        unshown = (AttachmentRow._make(each.row) for each in pending.creates(world, "attachments"))
        hosts = [each.host for each in unshown if each.volume in world.claims.names.all(volume)]
        hosts += (job.host for job in world.reserved.volumes.get(row[0], ()))
        return "a provision under way needs" * any(is_open or host in clients for host in hosts)

    def _has_left_since(self, step: Approval, claim: Claim) -> bool:
        return self._tidies and _is_lost_since(step, claim)

    def _attachments(self, export: ExportRow) -> list[Claim[AttachmentRow]]:
        return self._world.claims.find("attachments", export[:1])

    def _trouble(self, table: str, key: Key) -> str:
        found = self._world.troubles_of(table, key).found[table].get(key)
        return found.reason if found else ""


def _is_lost_since(step: Approval, claim: Claim) -> bool:
    """With no proof that it is gone. The operator has given up only on what had left by the draft."""
    end = claim.ending
    return bool(end and end.log_index > step.drafted and traces.is_in_doubt(end))


def _among(row: Row, rows: list[Row]) -> bool:
    """Attributes may differ."""
    return any(other[:-1] == row[:-1] for other in rows)
