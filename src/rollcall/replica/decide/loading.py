"""Taking in a backup, part by part, and dropping the one before it."""

import numpy as np

from rollcall.model import requests
from rollcall.replica.columns.column import view
from rollcall.replica.facts import entries
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.chains import under
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts import left_out
from rollcall.replica.rules.world import World


def _finish(world: World) -> None:
    world.backup.finish()
    _rename(world)
    _hold_again(world)


def _rename(world: World) -> None:
    sources = (source.id for source in world.state.fleet.sources.values() if source.last_report)
    if items := renaming.rejoin(world, sources):
        world.state.operator.chores.append(Chore("rename", items))


def change_backup(world: World, order: requests.Rebuild) -> None:
    state = world.state
    if parts.continues(state, order):
        state.backup.read_as = state.backup.id
    else:
        state.backup.read_as = ""
        _keep_releases(world)
        world.backup.clear()
        for matches in state.backup.matches.values():  # What was not in that backup may be in this one.
            for id in [id for id, listed in matches.items() if not listed]:
                del matches[id]
        _rename(world)
        world.backup.foresee(order.rows)
        world.claims.columns.foresee({table: rows * 9 // 8 for table, rows in order.rows.items()})  # Some come twice.
    state.backup.id, state.backup.index = order.backup, state.index
    state.backup.parts = 1 if requests.is_being_read(order.backup) else order.parts
    state.backup.missing = set(range(state.backup.parts + bool(state.backup.read_as))) - world.backup.parts.keys()
    if not state.backup.missing:
        _finish(world)
    world.backup_changed()


def add(world: World, part: entries.BackupPart) -> None:
    state = world.state
    if (is_last := part == parts.last_part(state)) or parts.wanted(state, part.backup, part.number):
        if requests.is_being_read(state.backup.id):
            state.backup.missing.update(range(state.backup.parts, part.number + 2))
            state.backup.parts = max(state.backup.parts, part.number + 2)
        if not is_last:
            world.backup.add(part.number, part.block)
        state.backup.missing.remove(part.number)
        if not state.backup.missing:
            _finish(world)
            world.backup_changed()
    world.effects.finished.append(entries.part_id(part.backup, part.number))


def _keep_releases(world: World) -> None:
    """Call before the backup is dropped, so that the same rows in another one do not undo them."""
    state, listed, claims = world.state, world.backup.columns, world.claims
    if not (state.operator.releases or state.operator.released):
        return
    unused = np.ones(len(listed.keys["ips"]), np.bool_)
    at, rows = under(claims.columns.index["ips"], view(listed.keys["ips"]))
    unused[at[view(claims.status["ips"])[rows] == CURRENT]] = False
    for row in sorted(listed.rows("ips", np.flatnonzero(unused), 4)):
        if absences.is_released(world, row):
            state.operator.listed_since.setdefault(row[:3], state.backup.index)


def _hold_again(world: World) -> None:
    """Call once a backup is whole. What it holds is news even if an earlier one listed it, unless released by name."""
    state = world.state
    for row in left_out.held_rows(world) if state.operator.listed_since else ():
        if row[:2] not in state.operator.released:
            state.operator.listed_since.pop(row[:3], None)
