"""Which parts of the backup the ledger waits for.

A backup that is still being read has a passing name, and one part more than has come, so it is never whole. The order
that gives its id also says how many parts it has. One more, which is empty, then comes from the leader once it has
indexed the others, so that no entry waits for that.
"""

from rollcall_v04.ledger import absences, entries, left_out
from rollcall_v04.ledger.state import State
from rollcall_v04.ledger.world import World
from rollcall_v04.model import requests


def belongs(state: State, backup: str, number: int) -> bool:
    if requests.is_being_read(state.backup):
        return backup == state.backup and 0 <= number < requests.MAX_PARTS
    return backup in (state.backup, state.backup_read_as or state.backup) and 0 <= number < state.backup_parts


def wanted(state: State, backup: str, number: int) -> bool:
    return belongs(state, backup, number) and (number in state.backup_missing or number >= state.backup_parts)


def _continues(state: State, order: requests.Rebuild) -> bool:
    """Whether the order names the backup that was being read, and has room for the parts that came of it."""
    is_same = requests.is_being_read(state.backup) and order.read_as == state.backup
    is_named = order.backup != "" and not requests.is_being_read(order.backup)
    return is_same and is_named and order.parts >= state.backup_parts - 1


def last_part(state: State) -> entries.BackupPart | None:
    """The leader's, once only that is missing."""
    is_due = state.backup_read_as and state.backup_missing == {state.backup_parts}
    return entries.BackupPart(state.backup, state.backup_parts, b"") if is_due else None


def _finish(world: World) -> None:
    world.backup.finish()
    left_out.hold_again(world)


def change_backup(world: World, order: requests.Rebuild) -> None:
    state = world.state
    if _continues(state, order):
        state.backup_read_as = state.backup
    else:
        state.backup_read_as = ""
        absences.keep_releases(world)
        world.backup.clear()
        world.backup.foresee(order.rows)
        world.claims.columns.foresee({table: rows * 9 // 8 for table, rows in order.rows.items()})  # Some come twice.
    state.backup, state.backup_index = order.backup, state.index
    state.backup_parts = 1 if requests.is_being_read(order.backup) else order.parts
    state.backup_missing = set(range(state.backup_parts + bool(state.backup_read_as))) - world.backup.parts.keys()
    if not state.backup_missing:
        _finish(world)
    world.backup_changed()


def add(world: World, part: entries.BackupPart) -> None:
    state = world.state
    if (is_last := part == last_part(state)) or wanted(state, part.backup, part.number):
        if requests.is_being_read(state.backup):
            state.backup_missing.update(range(state.backup_parts, part.number + 2))
            state.backup_parts = max(state.backup_parts, part.number + 2)
        if not is_last:
            world.backup.add(part.number, part.block)
        state.backup_missing.remove(part.number)
        if not state.backup_missing:
            _finish(world)
            world.backup_changed()
    world.effects.finished.append(entries.part_id(part.backup, part.number))
