"""Taking in a backup, part by part, and dropping the one before it."""

from msgspec.structs import replace

from rollcall.model import blocks, requests
from rollcall.replica.columns.column import view
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.backup import former_owners, only_records, parts
from rollcall.replica.facts.backup.held import held_rows
from rollcall.replica.facts.backup.rows import preview
from rollcall.replica.facts.backup.state import Next
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.rows import ordered, renaming
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.facts.standby import MAX_ARRIVALS, Arrival


def record(facts: Facts, effect: effects.OfTheBackup) -> None:
    """Records a decided change of the backup: it is dropped, named or awaited, or ids are matched or renamed."""
    backup = facts.state.backup
    match effect:
        case effects.BackupDropped(released, rows):
            for key in released:
                facts.state.operator.listed_since.setdefault(key, backup.index)
            facts.backup.clear()
            backup.stored_as = []
            for matches in backup.matches.values():  # What was not in that backup may be in this one.
                for id in [id for id, listed in matches.items() if not listed]:
                    del matches[id]
            _rename(facts)
            facts.backup.foresee(rows)
            facts.claims.columns.foresee({table: count * 9 // 8 for table, count in rows.items()})  # Some come twice.
        case effects.BackupNamed():
            backup.id, backup.parts, backup.read_as = effect.id, effect.parts, effect.read_as
            backup.index, backup.taken_at = facts.state.index, 0.0
            backup.missing = set(range(backup.parts + bool(backup.read_as))) - facts.backup.parts.keys()
            if not backup.missing:
                _finish(facts)
            facts.backup_changed()
        case effects.BackupAwaited(awaited):
            come = backup.next.blocks if backup.next and backup.next.id == awaited.id else {}
            backup.next = replace(awaited, blocks={n: block for n, block in come.items() if n < awaited.parts})
            _take_if_whole(facts, backup.next)
        case effects.Matched(words, sources):
            for column, id, listed in words:
                if listed is None:
                    backup.matches[column].pop(id, None)
                else:
                    backup.matches.setdefault(column, {})[id] = listed
            renaming.rejoin(facts, sources)
        case effects.Renamed():
            renaming.rename_some(facts, effect.sources)


def add(facts: Facts, part: entries.BackupPart) -> None:
    """Takes in a wanted part of the present or the next backup, and finishes a backup that is then whole."""
    state = facts.state
    if (coming := state.backup.next) and part.backup == coming.id:
        if parts.wanted(state, part.backup, part.number):
            coming.blocks[part.number] = part.block
            _take_if_whole(facts, coming)
    elif (is_last := part == parts.last_part(state)) or parts.wanted(state, part.backup, part.number):
        if requests.is_being_read(state.backup.id):
            orders = [each.order for each in state.operator.pending.values()] + [c.order for c in state.operator.chores]
            if any(order and order.read_as == part.backup and part.number >= order.parts for order in orders):
                state.raise_barrier()  # The leader may have found that order to count every part.
            state.backup.missing.update(range(state.backup.parts, part.number + 2))
            state.backup.parts = max(state.backup.parts, part.number + 2)
        if not is_last:
            facts.backup.add(part.number, part.block)
        state.backup.missing.remove(part.number)
        if not state.backup.missing:
            _finish(facts)
            facts.backup_changed()
    facts.effects.finished.append(entries.part_id(part.backup, part.number))


def _take_if_whole(facts: Facts, coming: Next) -> None:
    """In one entry, so that there is no moment at which a rebuild would find half a backup."""
    state, standby = facts.state, facts.state.standby
    if coming.id != state.backup.id or state.backup.missing:
        if len(coming.blocks) < coming.parts:
            return
        whole = preview(coming.blocks)
        found = only_records.compare(facts, whole.columns, coming.has_disabled) if coming.is_checked else ([], {})
        coming.lacks, carried = found
        if coming.lacks:
            return
        state.backup.former_owners = former_owners.after(facts, whole.columns)
        state.backup.former_projects = former_owners.projects_after(facts, whole.columns)
        state.backup.may_be_older = _drops_a_reported_vm(facts, whole.columns)
        record(facts, effects.BackupDropped([], {}))
        facts.backup.go_on_from(whole)
        for number, block in (*sorted(coming.blocks.items()), *enumerate(blocks.encode(carried), coming.parts)):
            facts.backup.add(number, block)
        record(facts, effects.BackupNamed(coming.id, coming.parts, ""))
    state.backup.next, state.backup.taken_at, standby.cut = None, coming.taken_at, coming.cut
    state.backup.is_a_dump, state.backup.may_be_a_copy = coming.is_a_dump, coming.may_be_a_copy
    arrivals = [each for each in standby.arrivals if each.index >= coming.cut]
    standby.arrivals = [*arrivals, Arrival(state.index, state.at)][-MAX_ARRIVALS:]
    state.raise_barrier()


def _drops_a_reported_vm(facts: Facts, new: Columns) -> bool:
    reported = view(facts.claims.columns.keys["vms"])[view(facts.claims.status["vms"]) == CURRENT]
    listed = reported[within(reported, view(facts.backup.columns.keys["vms"]))]
    return not within(listed, view(new.keys["vms"])).all()


def give_up_next(facts: Facts) -> None:
    facts.state.backup.next = None


def _finish(facts: Facts) -> None:
    """What it holds for unseen VMs is news even if an earlier backup listed it, unless that was released by name."""
    operator = facts.state.operator
    facts.backup.finish()
    facts.state.raise_barrier()
    _rename(facts)
    ordered.yield_to_the_backup(facts)
    for row in held_rows(facts.backup.columns) if operator.listed_since else ():
        if row[:2] not in operator.released:
            operator.listed_since.pop(row[:3], None)


def _rename(facts: Facts) -> None:
    sources = (source.id for source in facts.state.fleet.sources.values() if source.last_report)
    if items := renaming.rejoin(facts, sources):
        facts.state.operator.chores.append(Chore("rename", items))
