"""The state of one resource: its claims, joined at the moment of reading with who is reachable and covered."""

from collections.abc import Collection
from typing import Any, NamedTuple

from rollcall.model.rows import AttachmentRow, ExportRow, IpRow, VolumeRow, may_hide_clients
from rollcall.model.tables import ANY_SUBNET, KINDS, Key, unpack_attributes
from rollcall.model.views import State
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history.state import BY_AN_OPERATOR, BY_AN_OVERRIDE
from rollcall.replica.facts.proofs import Proof
from rollcall.replica.facts.rows import cards, second_hand
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.rules.addresses import service_ports, unfiltered, unplaced, unseen
from rollcall.replica.rules.conflicts import latest
from rollcall.replica.rules.conflicts.troubles import Trouble, is_shared
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cables import STORM
from rollcall.replica.rules.cover.cover import Windows, join
from rollcall.replica.rules.moves import stopped, traces
from rollcall.replica.rules.moves.departures import Leaving
from rollcall.replica.rules.verdicts import by_path, lookalikes, put_away, unsure, whereabouts
from rollcall.replica.rules.world import World


class Verdict(NamedTuple):
    state: State
    reason: str
    because: str
    shown: list[Claim]  # The reports to show: one for each holder. Empty if no agent ever reported it.
    backup: list[Any]  # Rows of its table, typed.
    waiting_for: tuple[str, ...] = ()
    proven: Proof | None = None  # For `unconfirmed`: when it was last shown to be nowhere.

    @property
    def row(self) -> Any | None:
        """Returns the row to show: the first shown claim's, or else the backup's, or None."""
        return self.shown[0].row if self.shown else self.backup[0] if self.backup else None


def trouble(world: World, table: str, key: Key) -> Trouble | None:
    """Returns the resource's conflict or move, if it has one that counts with the hosts that answer now."""
    found = world.troubles_of(table, key).found[table].get(key)
    if found and found.reason == "half-moving":
        return found._replace(reason="moving") if halves_count(world) else None
    if found and found.reason == "overtaken":  # Behind a silent host, that is the reason.
        heard = all(claim.source.reachable for claim in world.claims.current(table, key) if claim.role == "claim")
        return found._replace(reason="moving") if heard else None
    return found


def halves_count(world: World) -> bool:
    """Returns whether a lone side of a migration may have its other side on a host that has not answered."""
    return not (world.state.reports_count and world.cover.anywhere("hypervisor", table="vms").covered())


def judge(world: World, table: str, key: Key) -> Verdict:
    """Returns the verdict on a VM, port, address, volume or attachment. docs/ledger.md lists the cases for a VM."""
    key = world.claims.names.own(table, key)
    rows, backup = world.claims.find(table, key), world.backup.find(table, key)
    claims = [claim for claim in rows if not claim.ending and claim.role == "claim"]
    shown = _shown(world, table, rows, claims, backup)
    if world.state.backup.unrenamed:  # Another row of it may still go by another id.
        return Verdict("unknown", "unconfirmed", "reports are being put under the backup's ids", shown, backup)
    silent = tuple(claim.source.host for claim in claims if not claim.source.reachable)
    if any(len(world.topology.sources[claim.source.host]) > 1 for claim in claims):
        return Verdict("unknown", "conflict", "two machines report under its host's identity", shown, backup)
    if found := trouble(world, table, key):
        if found.reason == "moving":
            return Verdict("unknown", "moving", _stems("a migration is under way", table, key, found), shown, backup)
        if not silent or len(silent) < len(claims) - 1:
            return Verdict("unknown", "conflict", _stems("reports disagree", table, key, found), shown, backup)
    if silent:
        return Verdict("unknown", "unreachable", "a host that reported it does not answer", shown, backup, silent)
    if claims:
        return Verdict("live", "", "reachable agents report it, and all reports agree", shown, backup)
    for entry in rows if table == "ips" else ():
        for port in second_hand.lessees(world, entry) if entry.source.reachable else ():
            if judge(world, "ports", port.row[:1]).state == "live":
                return Verdict("live", "", f"DHCP gives it to port {port.row.port}, which is live", [entry], backup)
    if not world.state.reports_count:
        return Verdict("unknown", "unconfirmed", "no agent reports it, and " + why_not_counting(world), shown, backup)
    if hosts := unsure.hosts_hiding(world, table, key):
        doubt = "sees its folder, and may lack only its domain" if table == "vms" else "cannot see all that its VM has"
        doubt = "has rebooted without its binding" if unsure.hosts_that_lost(world, table, key) else doubt
        because = f"no agent reports it, but {hosts[0]} {doubt}"
        return Verdict("unknown", "unconfirmed", because, shown, backup, hosts)
    if pair := world.lookalikes.of(table, key, backup):
        return Verdict("unknown", "unconfirmed", f"no agent reports it, but {lookalikes.describe(pair)}", shown, backup)
    if user := by_path.user_of_image(world, table, key):
        because = f"no agent reports it, but VM {user.vm} on {user.host} has a disk at the volume's path"
        return Verdict("unknown", "unconfirmed", because, shown, backup)
    if table == "volumes" and not rows and (host := by_path.host_not_listing(world, backup)):
        because = f"no agent reports it, but it may be an image on {host}, whose agent lists no volumes"
        return Verdict("unknown", "unconfirmed", because, shown, backup)
    if table == "ips":
        verdict = _unclaimed_address(world, key, rows, shown, backup)
    else:
        verdict = _unclaimed(world, table, key, rows, shown, backup)
    if (verdict.state != "unknown" or verdict.proven) and (vm := traces.holder(world, table, key, rows, backup)):
        because = f"no agent reports it, but {traces.describe(world, vm)}"
        return Verdict("unknown", "unconfirmed", because, shown, backup, verdict.waiting_for)
    if (verdict.state != "unknown" or verdict.proven) and (hosts := traces.awaited(world, table, key, rows, backup)):
        because = f"no agent reports it, but nobody saw its VM deleted, and {hosts[0]} may have a binding or an export"
        return Verdict("unknown", "unconfirmed", because, shown, backup, hosts)
    if table in ("vms", "ports") and verdict.state == "absent" and (vm := stopped.keeps(world, table, key)):
        because = f"no host has it, but by the backup VM {vm} may be stopped, and its cloud may keep no domain for that"
        return Verdict("reserved", "", because, shown, backup)
    if table == "volumes" and verdict.state == "absent" and key[0] in world.joins.sharing_a_path:
        because = "no agent reports it, but the backup gives its path to another volume too, so neither is joined"
        return Verdict("unknown", "unconfirmed", because, shown, backup)
    if table == "attachments" and verdict.state == "absent" and put_away.keeps(world, key, rows, backup):
        because = "no host has its VM, but nobody saw that deleted, so it may be shelved or stopped with no domain"
        return Verdict("reserved", "", because, shown, backup)
    other = in_any_subnet(world, key) if table == "ips" and verdict.state != "unknown" else None
    if other and (verdict.state == "absent" or other.state == "unknown"):
        because = f"it is {other.state} on a network that is not known, so it is free in no subnet"
        state: State = "unknown" if other.state == "unknown" else "reserved"
        return Verdict(state, other.reason, because, shown, backup, other.waiting_for)
    return verdict


def in_any_subnet(world: World, key: Key) -> Verdict | None:
    """Returns the verdict on the same address under `ANY_SUBNET`, if something holds it there."""
    other = ANY_SUBNET, key[1]
    if key == other or not world.spaces.has_unplaced():
        return None
    rows, backup = world.claims.find("ips", other), world.backup.find("ips", other)
    return judge(world, "ips", other) if trouble(world, "ips", other) or is_held(world, other, rows, backup) else None


def why_not_counting(world: World) -> str:
    """Returns, as a clause, why reports do not count towards cover. Ask only while they do not."""
    state = world.state
    if state.history.rolled_back == BY_AN_OPERATOR:
        return "this store was restored from a snapshot"
    if state.history.rolled_back == BY_AN_OVERRIDE:
        return "this store went on by an override, and the replicas that it left out have not been fenced off"
    if state.history.rolled_back:
        return f"this store was rolled back: {state.history.rolled_back} remembers a later history"
    if not state.epoch.ordered:
        return "no rebuild has been ordered"
    if state.stands_by:
        return "the store only stands by, which proves nothing"
    return "the backup is not all in yet" if state.epoch.signed else "the rebuild only observes, which proves nothing"


def _stems(text: str, table: str, key: Key, found: Trouble) -> str:
    return text if found.root == (table, key) else f"{text} for {found.root[0][:-1]} {' '.join(found.root[1])}"


def _shown(world: World, table: str, rows: list[Claim], claims: list[Claim], backup: list[Any]) -> list[Claim]:
    """For a shared address, a claim for each port. For an unclaimed one, a current record if it has any."""
    if table == "ips" and len(claims) > 1 and all(is_shared(claim.row, backup) for claim in claims):
        ranked = sorted(claims, key=lambda claim: (claim.source.reachable, claim.number))
        return list({claim.row.port: claim for claim in ranked}.values())
    if table == "ips" and not claims and any(map(_is_bare_hold, rows)) and _has_a_port(world, rows, backup):
        rows = [claim for claim in rows if not _is_bare_hold(claim)]
    if not claims and (records := [claim for claim in rows if not claim.ending]):
        return records[-1:]
    last = latest.latest(world.claims, table, rows)
    return [last] if last else sorted(rows, key=lambda claim: last_mention([claim]))[-1:]


def _is_bare_hold(claim: Claim[IpRow]) -> bool:
    """Such as another host's neighbour entry. Shown, it would take the address from its port in an export."""
    return claim.role == "witness" and not claim.row.port


def _has_a_port(world: World, rows: list[Claim[IpRow]], backup: list[IpRow]) -> bool:
    return any(claim.row.port for claim in rows if not claim.ending) or unseen.is_still_kept(world, rows, backup)


def _unconfirmed(windows: Windows, shown: list[Claim], backup: list[Any], proven: Proof | None) -> Verdict:
    because = "a roll call is under way"
    if windows.missing:
        because = "someone who could hold it has not answered"
    elif windows.attested:
        because = "a host that could hold it is only attested as off, and off is not empty"
    silent = windows.missing + windows.attested
    return Verdict("unknown", "unconfirmed", f"no agent reports it, but {because}", shown, backup, silent, proven)


def _unclaimed(world: World, table: str, key: Key, rows: list[Claim], shown: list[Claim], backup: list[Any]) -> Verdict:
    narrow = table == "attachments" and not may_be_awaited(world, key[0], rows)
    parties = _parties(world, key[0], backup) if narrow else None
    windows = _clients(world, parties) if parties else absences.anywhere(world, table)
    if not windows.whole(last_mention(rows)):
        proof = absences.proven(world, absences.last_proof(world, windows, table), rows, backup)
        if parties and parties.nodes and not proof:
            joint = absences.joint_proof(world, parties.nodes + parties.clients, parties.changed)
            proof = absences.proven(world, joint, rows, backup)
        return _unconfirmed(windows, shown, backup, proof)
    if hosts := absences.unheard_holders(world, table, backup):
        because = f"no agent reports it, but the backup puts it on {hosts[0]}, which has not answered"
        return Verdict("unknown", "unconfirmed", because, shown, backup, hosts)
    if windows.unfenced and table != "volumes":  # nova undefines a domain for a moment when it reboots it.
        because = "no agent reports it, but an old management daemon may be about to put it back"
        is_released = world.state.handback.release or world.state.stands_by  # Its proof is from while they were held.
        proof = absences.proven(world, world.proofs.of(table), rows, backup) if is_released else None
        return Verdict("unknown", "unconfirmed", because, shown, backup, windows.unfenced, proof)
    for claim in world.claims.current("attachments", key) if table == "volumes" else ():
        if image := unpack_attributes(claim.row.attributes).get("backend_id"):
            because = f"no storage node reports this id, but {claim.source.host} has it attached, stored as {image}"
            return Verdict("unknown", "unconfirmed", because, shown, backup)
    return Verdict("absent", "", "everyone who could hold it has answered a roll call without it", shown, backup)


def may_be_awaited(world: World, volume: str, rows: list[Claim[AttachmentRow]]) -> bool:
    """Returns whether an attachment left by migration, while an export has no user or only a latecomer.

    Any silent host may yet show its flight open.
    """
    ends = {(claim.source.host, claim.ending) for claim in rows if claim.ending and claim.ending.why == "migrated"}
    return any(traces.awaiting_exports(world, volume, Leaving(end.after, end.log_index, host)) for host, end in ends)


def former_clients(world: World, exports: list[Claim[ExportRow]]) -> list[str]:
    """Returns the hosts that have answered no call since they lost one of these exports.

    Only they can tell whether a VM left with it.
    """
    ended = sorted((export for export in exports if export.ending), key=lambda export: last_mention([export]))
    ends = {export.row.client: export.ending for export in ended if export.ending}
    return [
        host
        for client, end in ends.items()
        for host in world.topology.hosts_named(client)
        if traces.last_call(world, host) <= end.log_index
    ]


def shows_open_clients_only(volume: VolumeRow) -> bool:
    return unpack_attributes(volume.attributes).get("exports") == "open-only"


class _Parties(NamedTuple):
    nodes: list[str]
    clients: list[str]
    changed: int  # A former client may have passed it to a present one after that one last answered.


def _parties(world: World, volume: str, backup: list[AttachmentRow]) -> _Parties | None:
    """A volume is exported before it is attached, so only its clients can have it, if its node knows them all.
    The backup's host counts as one until it has answered. If it names none, that could be any hypervisor."""
    served = world.claims.current("volumes", (volume,))
    if any(may_hide_clients(claim.row) for claim in served):
        return None
    if any(whereabouts.may_be_anywhere(world, row) for row in backup) and not _all_have_answered(world):
        return None
    exports = world.claims.find("exports", (volume,))
    clients = [host for claim in exports if not claim.ending for host in world.topology.hosts_named(claim.row.client)]
    clients += [host for host in former_clients(world, exports) if host not in clients]
    clients += [host for host in absences.unheard_holders(world, "attachments", backup) if host not in clients]
    return _Parties([claim.source.host for claim in served], clients, last_mention(exports))


def _all_have_answered(world: World) -> bool:
    return absences.all_once_answered(world, absences.anywhere(world, "attachments"))


def _clients(world: World, parties: _Parties) -> Windows:
    nodes = parties.nodes
    storage = world.cover.hosts(nodes, table="attachments") if nodes else absences.anywhere(world, "volumes")
    if not storage.whole():
        return absences.anywhere(world, "attachments")
    unwatched = (*unsure.may_have_lost_vms(world), *world.cover.waits())  # Nothing says whose clients those were.
    changed = Windows(missing=unwatched, baseline=max(parties.changed, world.state.recall_from))
    return join((storage, world.cover.hosts(parties.clients, table="attachments"), changed))


def trusted_registrar(world: World, subnet: Subnet) -> Source | None:
    """Returns the registrar, if it answers and nothing suggests that addresses are used without it."""
    source = world.topology.agent(subnet.registrar)
    doubted = subnet.name in world.state.evidence.untrusted_registrars
    doubted = doubted or "ips" in world.topology.unsure.get(subnet.registrar, ())
    if not source or not source.covered or doubted or not world.topology.binds(source.id, subnet.name):
        return None
    if service_ports.may_be_unseen(world, source.host):
        return None
    return None if yet_to_answer(world, subnet) or world.has_unbound(subnet.name) else source


def yet_to_answer(world: World, subnet: Subnet) -> tuple[str, ...]:
    """Returns the agents that could still show the subnet's reach or registrar to be wrong, and are about to answer."""
    if world.state.epoch.has_settled:
        return ()
    if world.cover.in_storm():
        return (STORM,)
    if holders := world.cover.kinds("switch", "storage").fresh:
        return holders
    return (world.cover.racks(("", *subnet.racks)) if subnet.racks else world.cover.kinds("", *KINDS)).fresh


def is_held(world: World, key: Key, rows: list[Claim[IpRow]], backup: list[IpRow]) -> bool:
    """Returns whether a record of the address stands, or something once had it and no operator has released it since.

    Nothing releases a gateway.
    """
    if (gateway := world.spaces.is_gateway(key)) or not (rows or backup):
        return gateway
    if absences.is_unreleased(world, key, rows, backup) or unplaced.is_unplaced(world, key, backup):
        return True
    if unseen.is_kept(world, key, rows, backup) or world.lookalikes.of("ips", key, backup):
        return True
    asked = world, "ips", key, rows, backup
    return bool(unsure.hosts_hiding(world, "ips", key) or traces.holder(*asked) or traces.awaited(*asked))


def _unclaimed_address(
    world: World, key: Key, rows: list[Claim[IpRow]], shown: list[Claim[IpRow]], backup: list[IpRow]
) -> Verdict:
    """Two questions: has a port that had it taken it elsewhere, and has anyone taken it anew?"""
    subnet, held = world.topology.subnet(key[0]), is_held(world, key, rows, backup)
    if hosts := absences.unheard_holders(world, "ips", backup):
        because = f"no agent reports it, but the backup puts it on {hosts[0]}, which has not answered"
        return Verdict("unknown", "unconfirmed", because, shown, backup, hosts)
    bound = any(claim.row.port or cards.named(claim.row.attributes) for claim in rows if not claim.ending)
    loose = absences.loose_ends(world, key, rows, backup) if held else absences.Mention()
    registrar = subnet and not bound and trusted_registrar(world, subnet)
    because = "its registrar has not bound it to a port"
    left = absences.last_left(world, key, rows)
    if left and unsure.hides_departures(world):
        loose = loose._replace(claim=left)
    if left or any(loose) or not registrar:
        reach = world.cover.reach(subnet)
        accounted = not any(loose) or loose.settled_by(absences.last_proof(world, reach, "ips", key[0]))
        named = held and (rows or backup)  # Attesting speaks only for the others.
        untaken = registrar or (reach.whole() if named else reach.covered(last_mention(rows)))
        if not (accounted and untaken and (not left or reach.round > left)):
            proof = absences.last_proof(world, reach, "ips", key[0])
            return _unconfirmed(reach, shown, backup, absences.proven(world, proof, rows, backup))
        if not registrar:
            because = "everyone in its subnet's reach has answered a roll call without it"
            if off := reach.attested:
                because = f"no agent that answers has it, and on an operator's word {some_hosts(off)} off"
    if held:
        why = "it is a gateway" if world.spaces.is_gateway(key) else "it has been in use and is not released"
        if bound and not (backup or any(claim.role == "claim" for claim in rows)):
            why = "it is bound to a port"
        if unplaced.is_unplaced(world, key, backup):
            why = "its port still has it, on a network that its host cannot name"
        elif unseen.is_still_kept(world, rows, backup):
            why = "a port that had it is still there, and its host cannot see its addresses"
        return Verdict("reserved", "", f"{because}, but {why}", shown, backup)
    if subnet and not (registrar or rows or backup) and (host := unfiltered.host_of_one(world, subnet)):
        because = f"no agent reports it, but a guest on {host} could use it unseen, and the subnet is not sealed"
        return Verdict("unknown", "unconfirmed", because, shown, backup)
    return Verdict("absent", "", because, shown, backup)


def awaits_seal(world: World, subnet: Subnet) -> str:
    """Returns a host whose guest may use any of the subnet's addresses, if no registrar vouches for them either."""
    host = unfiltered.host_of_one(world, subnet)
    return "" if not host or trusted_registrar(world, subnet) else host


def some_hosts(hosts: Collection[str]) -> str:
    """Returns these hosts as the subject of a sentence, with its verb."""
    return f"{min(hosts)} is" if len(hosts) == 1 else f"{min(hosts)} and {len(hosts) - 1:,} more hosts are"
