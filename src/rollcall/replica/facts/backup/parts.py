"""Which parts of the backup the ledger waits for.

A backup that is still being read has a passing name, and one part more than has come, so it is never whole. The order
that gives its id also says how many parts it has. One more, which is empty, then comes from the leader once it has
indexed the others, so that no entry waits for that.
"""

from rollcall.model import requests
from rollcall.replica.facts import entries
from rollcall.replica.facts.state import State


def is_of_the_next(state: State, backup: str) -> bool:
    return state.backup.next is not None and backup == state.backup.next.id


def belongs(state: State, backup: str, number: int) -> bool:
    """Returns whether the present or the next backup has a part with this number."""
    if (coming := state.backup.next) and backup == coming.id:
        return 0 <= number < coming.parts
    if requests.is_being_read(state.backup.id):
        return backup == state.backup.id and 0 <= number < requests.MAX_PARTS
    return backup in (state.backup.id, state.backup.read_as or state.backup.id) and 0 <= number < state.backup.parts


def wanted(state: State, backup: str, number: int) -> bool:
    """Returns whether this part belongs to such a backup, and has yet to be saved."""
    if (coming := state.backup.next) and backup == coming.id:
        return belongs(state, backup, number) and number not in coming.blocks
    return belongs(state, backup, number) and (number in state.backup.missing or number >= state.backup.parts)


def continues(state: State, order: requests.Rebuild) -> bool:
    """Returns whether the order names the backup that was being read, and has room for the parts that came of it."""
    is_same = requests.is_being_read(state.backup.id) and order.read_as == state.backup.id
    is_named = order.backup != "" and not requests.is_being_read(order.backup)
    return is_same and is_named and order.parts >= state.backup.parts - 1


def last_part(state: State) -> entries.BackupPart | None:
    """Returns the leader's empty last part, once only that is missing."""
    is_due = state.backup.read_as and state.backup.missing == {state.backup.parts}
    return entries.BackupPart(state.backup.id, state.backup.parts, b"") if is_due else None


def would_finish(state: State, entry: entries.Entry) -> bool:
    if not isinstance(entry, entries.BackupPart) or requests.is_being_read(state.backup.id):
        return False
    if is_of_the_next(state, entry.backup):
        return False
    is_own = belongs(state, entry.backup, entry.number) and state.backup.missing == {entry.number}
    return is_own or entry == last_part(state)
