"""Notes when a VM has left its last host, and when it is proven gone. Only then does the feed call it deleted.

Every replica judges the same VMs after the same entries, so all give a deletion the same log position.
"""

from bisect import bisect_left
from itertools import islice, takewhile
from operator import attrgetter

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.rows import VmRow
from rollcall.model.tables import Key, pack_attributes
from rollcall.replica.columns.column import Hashes, view
from rollcall.replica.facts import clock, entries, news
from rollcall.replica.facts.missing import Disappearance, Missing, Turn
from rollcall.replica.facts.rows import second_hand
from rollcall.replica.facts.rows.chains import Flags, within
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.addresses import of_a_vm
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World

JUDGED_EACH_SECOND = 100  # About 12 ms.
MOST_DISAPPEARANCES = 500_000  # Of VMs that hosts have reported. The backup bounds its own.
MOST_TURNS = 100_000
REVIEW_S = 30  # With no news, open disappearances are judged again this often.


def remember(world: World) -> None:
    """Brings the notes of VMs that are on no host up to date. Call it after each entry."""
    state, notes, recast = world.state, world.missing, world.claims.recast_ports
    backup = state.backup.id, state.backup.index, state.backup.renamed
    if state.epoch.signed is None:
        if notes.began:
            notes.ended = notes.ended or state.index
            world.missing = notes if notes.premises == backup and oldest(world) <= notes.ended else Missing()
        return recast.clear()
    premises = backup if state.reports_count else None
    if premises != notes.premises or notes.ended:
        _begin(world, premises)
    if not premises:
        return recast.clear()
    _note_departures(world)
    if notes.disappearances and state.fleet.changed_index == state.index:
        _note_returns(world)
    if recast:
        vms = {port.row.vm for name in recast for port in world.claims.current("ports", (name,))}
        notes.turns += [Turn(state.index, state.at, vm) for vm in sorted(vms)]
        recast.clear()
    if state.ticks and state.ticks[-1][0] == state.index and state.epoch.has_settled:
        _judge_some(world)
        _trim(world)
    return None


def before_trimming(world: World, entry: entries.Trimmed) -> None:
    """Saves the addresses that VMs left with, before this entry drops their rows.

    A deletion may be proven long after the VM left, and the feed must still give its addresses.
    """
    vms = {vm for trim in entry.trims for vm in _vms_with(world, trim.table, trim.key)}
    notes = world.missing
    ended = (turn.disappearance for turn in notes.turns if turn.vm in vms) if vms else ()
    for disappearance in filter(None, (*map(notes.disappearances.get, vms), *ended)):
        if disappearance.since:
            disappearance.addresses = of_a_vm.left_with(world, disappearance)


def _vms_with(world: World, table: str, key: Key) -> list[str]:
    claims = world.claims
    ports = claims.find(table, key) if table == "ports" else []
    for entry in (each for each in claims.find(table, key) if each.ending) if table == "ips" else ():
        ports += (*claims.find("ports", (entry.row.port,)), *second_hand.lessees(world, entry))
    return [port.row.vm for port in ports if port.ending]


def _unclaimed(world: World, keys: Hashes) -> Flags:
    claims = world.claims
    return ~within(keys, view(claims.columns.keys["vms"])[view(claims.status["vms"]) == CURRENT])


def _begin(world: World, premises: tuple[str, int, int] | None) -> None:
    claims, disappearances = world.claims, world.missing.disappearances
    disappearances = {
        vm: disappearance
        for vm, disappearance in disappearances.items()
        if disappearance.since and not claims.current("vms", (vm,))
    }
    notes = world.missing
    notes.disappearances, notes.turns, notes.due, notes.occasion = disappearances, [], [], ()
    notes.premises, notes.began, notes.ended, notes.seeded = premises, world.state.index, 0, 0
    if premises and len(ended := np.fromiter(reversed(claims.notes.endings["vms"]), np.int64)):
        _open(world, claims.at("vms", ended[_unclaimed(world, view(claims.columns.keys["vms"])[ended])].tolist()))


def _open(world: World, newest_first: list[Claim[VmRow]]) -> None:
    for claim in newest_first:
        if end := claim.ending:
            row = _described(world, claim.row)
            row = row._replace(attributes=pack_attributes({"unseen": attribute(row, "unseen")}))
            world.missing.disappearances.setdefault(row.vm, Disappearance(row, end.log_index, end.at))


def _described(world: World, last: VmRow) -> VmRow:
    """A departure may be told by the id alone, and that erases no field."""

    def has_fields(row: VmRow) -> bool:
        return any((row.name, row.project, row.vcpus, row.ram_mb))

    earlier = () if has_fields(last) else reversed(world.claims.find("vms", (last.vm,)))
    return next((claim.row for claim in earlier if has_fields(claim.row)), last)


def _note_departures(world: World) -> None:
    claims, index = world.claims, world.state.index
    ended = takewhile(lambda each: each[1].log_index == index, reversed(claims.notes.endings["vms"].items()))
    if left := [number for number, ending in ended if ending.why != "changed"]:
        _open(world, [claim for claim in claims.at("vms", left) if not claims.current("vms", claim.row[:1])])


def _note_returns(world: World) -> None:
    claims = world.claims
    if len(new := np.arange(news.first_after(world, "vms", world.state.index - 1), claims.length("vms"))):
        for (vm,) in claims.columns.rows("vms", new[view(claims.status["vms"])[new] == CURRENT], 1):
            if vm in world.missing.disappearances:
                _close(world, vm)


def _close(world: World, vm: str) -> None:
    world.missing.turns.append(Turn(world.state.index, world.state.at, vm, world.missing.disappearances.pop(vm)))


def _judge_some(world: World) -> None:
    state, notes = world.state, world.missing
    proven = max(world.proofs.of("vms").round, absences.proof_now(world, absences.anywhere(world, "vms")).round)
    if proven and not notes.seeded:
        notes.seeded, listed = state.index, world.backup.columns
        rows = listed.rows("vms", np.flatnonzero(_unclaimed(world, view(listed.keys["vms"]))))
        notes.disappearances = {
            row[0]: Disappearance(VmRow._make((*row[:-1], ""))) for row in sorted(rows)
        } | notes.disappearances
    decided = state.audit.decisions[-1].index if state.audit.decisions else 0
    occasion = proven, state.fleet.changed_index, decided, int(clock.now(state)) // REVIEW_S
    if not notes.due and occasion != notes.occasion:
        notes.occasion, notes.due = (
            occasion,
            [vm for vm, disappearance in notes.disappearances.items() if disappearance.since < proven],
        )
    for _ in range(min(len(notes.due), JUDGED_EACH_SECOND)):
        if (vm := notes.due.pop()) in notes.disappearances:
            verdict = verdicts.judge(world, "vms", (vm,))
            if verdict.state == "absent" or verdict.proven:
                _close(world, vm)


def _trim(world: World) -> None:
    notes = world.missing
    if len(notes.turns) > MOST_TURNS:
        notes.floor = max(notes.floor, notes.turns[-MOST_TURNS].index)
    if (excess := len(notes.disappearances) - len(world.backup.columns.keys["vms"]) - MOST_DISAPPEARANCES) > 0:
        for vm in list(
            islice(
                (vm for vm, disappearance in notes.disappearances.items() if disappearance.since),
                excess + MOST_DISAPPEARANCES // 10,
            )
        ):
            del notes.disappearances[vm]
        notes.floor = world.state.index
    del notes.turns[: bisect_left(notes.turns, oldest(world), key=attrgetter("index"))]


def newest(world: World) -> int:
    """Returns the last log position of which the feed can tell."""
    return world.missing.ended or world.state.index


def oldest(world: World) -> int:
    """Returns the first log position of which the feed can still tell."""
    return max(world.missing.began, world.missing.floor, world.claims.notes.horizon)
