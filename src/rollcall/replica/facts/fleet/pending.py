"""Each source's actions that may yet take effect. Only its rows end one, since an agent may have lost its disk."""

from collections.abc import Iterable, Iterator

from rollcall.model import blocks
from rollcall.model.made_up import as_reported
from rollcall.model.pending import CHANGED, ON_RECORDS, Pending, of_step
from rollcall.model.protocol.agent import Report
from rollcall.model.signed import Approval, contents
from rollcall.model.tables import COLUMNS, Row, Tables, row_key
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import terms, unreported

_ASKED_OF_THE_GUEST = ("detach", "unplug")  # It may consent on any host.


def note(facts: Facts, source: Source, pending: Iterable[Pending]) -> None:
    """Adds these to the source's pending actions, but for those that are abandoned or broken."""
    found = sorted({*source.pending, *pending}.difference(source.abandoned))
    unreported.note_broken(facts, (each for each in found if each.broken))
    source.pending = [each for each in found if not each.broken]
    if source.pending:
        facts.state.fleet.with_pending[source.id] = None


def unshown(facts: Facts, vm: str) -> list[Pending]:
    """Returns what a create of this VM has not shown on its host, whether or not anyone still waits for that."""
    return [each for source in sources(facts) for each in source.pending if each.action == "create" and each.vm == vm]


def on_records(facts: Facts, table: str = "") -> list[Pending]:
    """Returns the bindings and exports that may yet be made or removed."""
    found = (each for source in sources(facts) for each in source.pending if table in ("", each.table))
    return [_renamed(facts, each) for each in found if each.action in ON_RECORDS]


def abandonable(facts: Facts) -> set[str]:
    found = (each for source in sources(facts) for each in source.pending)
    return {_renamed(facts, each).name for each in found if each.can_be_abandoned}


def abandon(facts: Facts, name: str) -> None:
    for source in sources(facts):
        named = [each for each in source.pending if _renamed(facts, each).name == name]
        source.abandoned += (each for each in named if each.can_be_abandoned)
        source.pending = [each for each in source.pending if each not in source.abandoned]


def take(facts: Facts, source: Source, report: Report) -> None:
    """Notes the actions that the report calls pending, and ends those that are over.

    Call it once its rows are saved.
    """
    for action in report.pending.keys() & CHANGED if report.pending else ():
        tables = blocks.decode(report.pending[action], CHANGED[action])
        note(facts, source, (Pending(action, table, row) for table, rows in tables.items() for row in rows))
    for other in list(sources(facts)) if source.pending or report.removed else ():
        if other is source or any(each.action in _ASKED_OF_THE_GUEST for each in other.pending):
            _review(facts, other)


def _review(facts: Facts, source: Source) -> None:
    unmade = (each for each in source.pending if each.action == "create" and is_deleted(facts, each.vm))
    unreported.note_broken(facts, unmade)
    source.pending = [each for each in source.pending if _stands(facts, source, _renamed(facts, each))]
    if not source.pending:
        facts.state.fleet.with_pending.pop(source.id, None)


def take_from_plans(facts: Facts) -> None:
    """Makes pending actions of the uncertain steps in an old snapshot's plans.

    Snapshots of 0.5.0 and earlier keep such steps there, even those that are over.
    """
    for run in facts.state.plans.runs.values():
        for step in (contents(signed, Approval) for signed in run.uncertain):
            for source in facts.topology.sources.get(step.host, ()):
                since = run.uncertain_since
                note(
                    facts, source, (p for p in of_step(step) if not _was_over(facts, source, _renamed(facts, p), since))
                )
        run.uncertain = []


def _was_over(facts: Facts, source: Source, pending: Pending, since: int) -> bool:
    for claim in facts.claims.own([source], pending.table, [pending.row]):
        end = claim.ending if pending.is_about(pending.table, claim.row) else None
        if end and end.log_index > since and (end.why != "changed" or not pending.stands([claim.row], ())):
            return True
    return not _stands(facts, source, pending)


def sources(facts: Facts) -> Iterator[Source]:
    """Yields the sources that may have pending actions, but for retired ones."""
    fleet = facts.state.fleet
    return (source for id in fleet.with_pending if (source := fleet.sources.get(id)) and not source.retired)


def creates(facts: Facts, table: str = "") -> list[Pending]:
    """Returns the rows that a create may yet add, or has added unseen.

    Agents never hear that a VM is known to be made, or is abandoned, and go on telling.
    """
    state = facts.state
    told = [
        each
        for source in sources(facts)
        for each in source.pending
        if each.action == "create" and each.vm not in state.requests.created
    ]
    found = (each for each in (*told, *unreported.parts(facts)) if table in ("", each.table))
    return [each for each in found if not terms.is_spent_vm_id(state, each.vm)]


def additions(facts: Facts, table: str) -> list[Pending]:
    """Returns the addresses or attachments that any action may yet add."""
    return creates(facts, table) + [each for each in on_records(facts, table) if each.action == "bind"]


def lost_vms(facts: Facts) -> list[str]:
    """Returns the VMs that may yet be made, although the store has no job for them."""
    return sorted({each.vm for each in creates(facts, "vms")} - facts.state.requests.jobs.keys())


def of(facts: Facts, source: Source) -> list[Pending]:
    """Returns the source's pending actions, under the ids that its rows have in the store.

    They include those that a guest may have brought from another host.
    """
    own = [_renamed(facts, each) for each in source.pending]
    for other in (other for other in sources(facts) if other is not source):
        asked = (_renamed(facts, each) for each in other.pending if each.action in _ASKED_OF_THE_GUEST)
        own += (each for each in asked if _went_along(facts, other, each) and _rows(facts, source, each))
    return own


def is_in_hand(facts: Facts, source: Source, table: str, row: Row) -> bool:
    """Returns whether a step that has no outcome yet names this thing, in whatever state and under whatever id."""
    orders = (task.order for task in source.tasks if task.plan)
    named = (Pending(each.action, table, own) for each in orders for own in renamed(facts, each.rows).get(table, ()))
    return any(each.is_about(table, row) for each in named if len(each.row) == len(row))


def renamed(facts: Facts, tables: Tables) -> Tables:
    """Returns a step's rows under the ids that they have now.

    A match or a backup may have changed those since the draft.
    """

    def now(table: str, row: Row) -> Row:
        is_sound = table in COLUMNS and len(row) == len(COLUMNS[table]) + 1
        return facts.joins.row(table, as_reported(table, row)) if is_sound else row

    return {table: [now(table, row) for row in rows] for table, rows in tables.items()}


def _renamed(facts: Facts, pending: Pending) -> Pending:
    return pending._replace(row=facts.joins.row(pending.table, pending.row))


def _rows(facts: Facts, source: Source, pending: Pending) -> list[Row]:
    found = (claim.row for claim in facts.claims.own([source], pending.table, [pending.row]) if not claim.ending)
    return [row for row in found if pending.is_about(pending.table, row)]


def _stands(facts: Facts, source: Source, pending: Pending) -> bool:
    if pending.action == "create" and is_deleted(facts, pending.vm):
        return False
    unsure = facts.topology.unsure.get(source.host, ())
    served = facts.claims.own([source], "volumes", [pending.row]) if pending.action == "export" else []
    volumes = [claim.row for claim in served if not claim.ending]
    return pending.stands(_rows(facts, source, pending), unsure, volumes) or _went_along(facts, source, pending)


def is_deleted(facts: Facts, vm: str) -> bool:
    """Returns whether no host has the VM, and its last row ended with its deletion."""
    ends = [claim.ending for claim in facts.claims.find("vms", (vm,))]
    last = max(((end.log_index, end.why == "deleted") for end in ends if end), default=(0, False))
    return all(ends) and last[1]


def _went_along(facts: Facts, source: Source, pending: Pending) -> bool:
    """Its guest has left the source with the device, and is not known to have given that up since."""
    if pending.action not in _ASKED_OF_THE_GUEST:
        return False
    claims, table, row = facts.claims, pending.table, pending.row
    ports = claims.find("ports", (row[2],)) if table == "ips" else []
    if not (vm := ports[-1].row.vm if ports else pending.vm):
        return False
    ends = [claim.ending for claim in claims.own([source], table, [row]) if pending.is_about(table, claim.row)]
    homes = [each.source for each in claims.current("vms", (vm,)) if each.row.power != "migrating-out"]
    if any(home is source for home in homes) or (ends and ends[-1] and ends[-1].why in ("deleted", "detached")):
        return False
    if not homes:
        return bool(claims.find("vms", (vm,))) and not is_deleted(facts, vm)
    key = claims.names.own(table, row_key(table, row))
    return any(pending.is_about(table, claim.row) for claim in claims.current(table, key))
