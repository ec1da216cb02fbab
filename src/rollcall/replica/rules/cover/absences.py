"""Proofs of absence: when everyone who could hold a thing had answered, and what such a moment accounts for.

Only a host's own answer counts here. One that is attested as off may still hold anything: off is not empty.
"""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from rollcall.model.rows import IpRow
from rollcall.model.tables import KINDS, Key, Row
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.operator import Release
from rollcall.replica.facts.proofs import NO_PROOF, Proof
from rollcall.replica.facts.rows.claim import Claim, last_mention
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.cover.cover import Windows
from rollcall.replica.rules.moves.departures import Travels
from rollcall.replica.rules.verdicts import whereabouts
from rollcall.replica.rules.world import World

HOLDERS = {
    "vms": ("hypervisor",),
    "ports": ("hypervisor", "switch"),
    "ips": KINDS,
    "volumes": KINDS,  # Any host may have storage of its own.
    "attachments": ("hypervisor",),
}
_NO_RELEASE = Release(0, NO_PROOF, 0)


class Mention(NamedTuple):
    """The log positions at which a thing was last heard of, or 0."""

    claim: int = 0  # A host had it. It may have moved, so only a later roll call shows where it is not.
    record: int = 0  # The backup or a registrar named it.

    def settled_by(self, proof: Proof) -> bool:
        """Returns whether the proof is later than both mentions."""
        return (not self.claim or self.claim < proof.round) and self.record <= proof.index


def _end(claim: Claim) -> int:
    return last_mention([claim])


def _why(claim: Claim) -> str:
    return claim.ending.why if claim.ending else ""


def _last_claim(rows: list[Claim]) -> int:
    return last_mention([claim for claim in rows if claim.role == "claim"])


def _mention(rows: list[Claim], listed_at: int = 0) -> Mention:
    records = [row for row in rows if row.role != "claim"]
    return Mention(_last_claim(rows), max(last_mention(records), listed_at))


def _listed_at(world: World, backup: Sequence[Row]) -> int:
    """When the last of these rows of ips came. One that a replacement only repeats is no news."""
    state = world.state
    return max((state.operator.listed_since.get(row[:3], state.backup.index) for row in backup), default=0)


def anywhere(world: World, table: str) -> Windows:
    """Returns the windows of all who could hold a row of this table."""
    return world.cover.anywhere(*HOLDERS[table], table=table)


def proof_now(world: World, windows: Windows) -> Proof:
    """Returns the proof that these windows give now, or `NO_PROOF` unless they are whole."""
    state = world.state
    return Proof(min(windows.round, state.index), state.index, state.at) if windows.whole() else NO_PROOF


def predates_the_backup(world: World, source: Source) -> bool:
    """Returns whether the source fell silent while the store stood by, and a backup has come since."""
    state, last = world.state, source.last_report
    if source.reachable or not (last and (state.backup.taken_at or state.standby.samples)):
        return False
    spoke_in_the_incident = state.epoch.signed is not None and last.generation > state.epoch.last_generation
    return not spoke_in_the_incident and max(source.round, last.log_index) < state.backup.index


def has_answered(world: World, host: str) -> bool:
    """Returns whether the host has answered a call that still counts, or is not expected.

    Its own last report has then taken the place of what the backup says of it.
    """
    sources = world.topology.sources.get(host, ())
    return host not in world.topology.hosts or any(s.round and not predates_the_backup(world, s) for s in sources)


def unheard_holders(world: World, table: str, backup: Sequence[Row]) -> tuple[str, ...]:
    """Returns the hosts on which the backup puts a thing, and which have never answered.

    They may lie outside its reach.
    """
    return tuple(host for host in whereabouts.hosts(world, table, backup) if not has_answered(world, host))


def _remembered(world: World, table: str, subnet: str = "") -> Proof:
    return max(world.proofs.of(table), world.proofs.subnets.get(subnet, NO_PROOF))


def last_proof(world: World, windows: Windows, table: str, subnet: str = "") -> Proof:
    """Returns the proof that the windows give now, or else the one remembered.

    That lapses if it turns out to have left a host out.
    """
    if windows.whole():
        return proof_now(world, windows)
    return _remembered(world, table, subnet) if all_once_answered(world, windows) else NO_PROOF


def all_once_answered(world: World, windows: Windows) -> bool:
    """Returns whether every unheard or attested host of these windows `has_answered`."""
    return all(has_answered(world, host) for host in chain(windows.unheard, windows.attested))


def joint_proof(world: World, hosts: list[str], after: int) -> Proof:
    """Returns the last moment, later than `after`, that lies in a window of each of these few hosts.

    So a proof that only a volume's node and clients gave needs no record of its own.
    """
    sources = [world.topology.sources.get(host, []) for host in hosts]
    if any(len(each) != 1 for each in sources) or not world.topology.unsure.keys().isdisjoint(hosts):
        return NO_PROOF
    windows = [each[0].windows for each in sources]
    for last in sorted(chain(*windows), key=lambda window: (window.round, -window.index), reverse=True):
        if last.round > after and all(any(w.baseline < last.round <= w.round for w in each) for each in windows):
            return Proof(last.round, last.index, last.at)
    return NO_PROOF


def proven(world: World, proof: Proof, rows: list[Claim], backup: Sequence[Row]) -> Proof | None:
    """Returns this proof, if it showed something that is in doubt now to be nowhere, and that has not been heard of
    since."""
    known = (rows or backup) and not any(not claim.ending and claim.row[2] for claim in rows)
    mention = _mention(rows, world.state.backup.index if backup else 0)
    return proof if known and proof.index and mention.settled_by(proof) else None


def _loose_rows(world: World, rows: list[Claim[IpRow]], backup: list[IpRow]) -> tuple[list[Claim], list[IpRow]]:
    """The ended rows that gave an address to a port which was not then seen deleted; and the backup's that do.
    What was deleted after a migration may have been a copy, while the port itself went to a host that is silent."""
    deleted = {claim.row.port: _end(claim) for claim in rows if claim.role == "claim" and _why(claim) == "deleted"}

    def is_loose(claim: Claim[IpRow]) -> bool:
        port = claim.row.port
        if claim.role != "claim":
            return bool(port) and world.claims.provenance("ips", claim).log_index > deleted.get(port, 0)
        return port not in deleted or _why(claim) not in ("deleted", "changed")

    listed = [row for row in backup if row.port and row.port not in deleted]
    return [claim for claim in rows if claim.ending and is_loose(claim)], listed


def loose_ends(world: World, key: Key, rows: list[Claim[IpRow]], backup: list[IpRow]) -> Mention:
    """Returns when a port that may still exist last had this address.

    Such a port may be on any host in the reach, whatever the registrar says by now.
    """
    if not (rows or backup):
        return Mention()
    freed, (loose, listed) = world.state.operator.released.get((key[0], key[1]), 0), _loose_rows(world, rows, backup)
    listed_at = _listed_at(world, listed)
    return _mention([row for row in loose if _end(row) > freed], listed_at if listed_at > freed else 0)


def last_left(world: World, key: Key, rows: list[Claim[IpRow]]) -> int:
    """Returns when the address last left a host, or 0 if it was released after a roll call since.

    Even a deleted port may have a copy that another host has yet to report.
    """
    state, left = world.state, _last_claim(rows)
    release = state.operator.releases.get(key[0], _NO_RELEASE)
    unconfirmed = left >= min(release.round, release.index)  # One entry can both end a row and call the roll.
    return left if unconfirmed and left > state.operator.released.get((key[0], key[1]), 0) else 0


def accounted_after(world: World, host: str) -> int:
    """Returns the last log position at which the host was retired, or was still to answer at a release.

    No release up to then frees what the backup puts on it.
    """
    return max(world.state.map.retired.get(host, 0), world.state.operator.unheard_at_release.get(host, 0))


def is_unreleased(world: World, key: Key, rows: list[Claim[IpRow]], backup: list[IpRow]) -> bool:
    """Returns whether no release by the operator has freed this address.

    A subnet's release frees just what could be released at that moment.
    """
    state = world.state
    if key[1] in state.operator.spared.get(key[0], ()):
        return True
    release = state.operator.releases.get(key[0], _NO_RELEASE)
    freed = _freed(world, key)
    if any(not claim.ending or _end(claim) > freed for claim in rows) or not _frees(world, freed, backup):
        return True
    return bool(last_left(world, key, rows)) or not loose_ends(world, key, rows, backup).settled_by(release.proof)


def _freed(world: World, key: Key) -> int:
    """The last release of the address, or of its subnet."""
    state = world.state
    return max(state.operator.releases.get(key[0], _NO_RELEASE).index, state.operator.released.get((key[0], key[1]), 0))


def _frees(world: World, release: int, backup: Sequence[Row]) -> bool:
    """Whether the release at this index came after these rows, and after their hosts were accounted for."""
    if _listed_at(world, backup) > release:
        return False
    hosts = whereabouts.hosts(world, "ips", backup)
    return all(has_answered(world, host) and accounted_after(world, host) < release for host in hosts)


def is_released(world: World, listed: Row) -> bool:
    """Returns whether a release has freed this address of the backup."""
    return _frees(world, _freed(world, listed), [listed])


def _displaces_the_backup(world: World, table: str, device: Claim) -> bool:
    """It is its VM's newest. With none left, the VM would seem to have those that the backup gives it."""
    vm = device.row[PARENT_COLUMN[table]]
    return bool(vm and world.backup.find("vms", (vm,))) and world.claims.children_of(table, vm)[-1] == device


def needed(world: World, table: str, key: Key, rows: list[Claim]) -> list[Claim]:
    """Returns the ended rows that these rules cannot do without, however old.

    They are a few for each resource at most.
    """
    ended = sorted((claim for claim in rows if claim.ending), key=_end)
    backup, unclaimed = world.backup.find(table, key), all(claim.ending or claim.role != "claim" for claim in rows)
    proof = _remembered(world, table, key[0] if table == "ips" else "")
    # Without these, what was lost would pass for deleted, and what outlived a proof for proven.
    kept = [claim for claim in ended if unclaimed and _why(claim) == "retired"][-1:]
    if unclaimed and proof.round and (backup or len(ended) < len(rows)):
        kept += {claim.role: claim for claim in ended if _end(claim) >= proof.round}.values()
    is_listed = bool(backup or (table == "vms" and world.backup.children("attachments", key[0])))
    # Or a reading would go back to the backup's row, and the backup's attachments would be those of a VM never seen.
    if unclaimed and is_listed:
        kept += [claim for claim in ended if claim.role == "claim"][-1:]
    if table in ("ports", "attachments"):
        kept += [claim for claim in ended if _displaces_the_backup(world, table, claim)]
    if table == "attachments":  # Or a VM that was put away would lose a volume that is newer than the backup.
        last = {claim.row.vm: claim for claim in ended}
        undefining = world.topology.omitting["deletions"]
        kept += [
            claim
            for vm, claim in last.items()
            if (_why(claim) in ("", "migrated") or (_why(claim) == "deleted" and claim.source.host in undefining))
            and world.backup.find("vms", (vm,))
        ]
    if table in ("vms", "ports"):
        kept += Travels(world.state, world.claims, table, key[0], rows).grounds(is_listed)
    if table != "ips":
        return kept + unseen.ties(world, rows) if table == "ports" else kept
    release = world.state.operator.releases.get(key[0], _NO_RELEASE).proof
    freed = world.state.operator.released.get((key[0], key[1]), 0)
    loose = [row for row in _loose_rows(world, rows, [])[0] if _end(row) > freed]
    loose = [row for row in loose if not _mention([row]).settled_by(release)]
    kept += {row.role: row for row in sorted(loose, key=_end) if unclaimed or _end(row) >= proof.round}.values()
    if len(ended) == len(rows) and is_unreleased(world, key, rows, []):
        kept += {claim.role: claim for claim in ended}.values()  # It stays reserved.
    kept += [row for row in {row.row.port: row for row in ended}.values() if unseen.is_kept(world, key, [row], [])]
    # A deletion accounts for its port in whatever else remains.
    named = {claim.row.port for claim in rows if claim in kept or not claim.ending}
    named.update(row.port for row in backup if world.state.backup.index > max(release.index, freed))
    deletions = {claim.row.port: claim for claim in ended if claim.role == "claim" and _why(claim) == "deleted"}
    return kept + [claim for port, claim in deletions.items() if port in named]
