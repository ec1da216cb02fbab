"""For each customer: what has changed since the backup, and what Rollcall did. None shows anything of another.

Each side of a difference goes only to its own owner, and with only the columns named here. So an address that has
passed between two customers is gone for one and new for the other.
"""

import sys
from collections.abc import Iterator
from itertools import chain

from rollcall.model import handback
from rollcall.model.errors import BadInput
from rollcall.model.handback import Account, Accounts, Change
from rollcall.model.tables import COLUMNS, KEY_WIDTH, row_fields
from rollcall.model.views import Difference
from rollcall.replica.facts.deeds import Deed, Record
from rollcall.replica.queries import diff, readings
from rollcall.replica.rules.customers import REFERENCES, Fields, Owners
from rollcall.replica.rules.world import World

_SHOWN = ("name", "host", "vcpus", "ram_mb", "power", "mac", "size_gb", "multiattach", "shared", "network")


def accounts(world: World, project: str = "") -> Accounts:
    """Of one project, or of every one that has something to be told."""
    found = {project: Account(project=project, changes=[], deeds=[])} if project else {}

    def account(owner: str) -> Account:
        new = Account(project=owner, changes=[], deeds=[])
        return found.setdefault(owner, new) if owner and project in ("", owner) else new

    formerly, now = Owners(world, listed=True), Owners(world)
    for difference in diff.since_the_backup(world, "", sys.maxsize).differences:
        for owner, change in _told(world, difference, formerly, now):
            account(owner).changes.append(change)
    for deed in (*_record(world).deeds, *_under_way(world)):
        what = deed.subject
        account(what.project).deeds.append(
            handback.Deed(
                at=deed.at, action=deed.action, host=deed.host, certain=deed.certain,
                kind=what.kind, id=what.id, name=what.name, detail=what.detail,
            )
        )  # fmt: skip
    listed = [found[name] for name in sorted(found)]
    return Accounts(index=world.state.index, accounts=listed, deeds_dropped=_record(world).dropped)


def knowing(world: World, project: str) -> World:
    """Refuses a project that nothing names, of which "nothing has changed" would pass for good news."""
    sides, tables = (world.claims.columns, world.backup.columns), ("vms", "volumes")
    rows = (side.scan(table, COLUMNS[table].index("project"), project) for side in sides for table in tables)
    deeds = chain(_record(world).deeds, _under_way(world))
    if project and not any(map(len, rows)) and all(deed.subject.project != project for deed in deeds):
        message = f"No known VM or volume belongs to the project {project}."
        raise BadInput(message, next_step="`rollcall diff` lists the projects with changes.")
    return world


def _record(world: World) -> Record:
    state = world.state
    return state.deeds.present if state.in_incident else state.deeds.last


def _under_way(world: World) -> Iterator[Deed]:
    for run in map(world.state.plans.runs.__getitem__, world.state.plans.running):
        for place in sorted({*run.under_way, *run.unheard}):
            yield from run.deeds(place, world.state.at, certain=False)


def _told(world: World, difference: Difference, formerly: Owners, now: Owners) -> Iterator[tuple[str, Change]]:
    table = readings.TABLE[difference.kind]
    key = (difference.within, difference.id)[-KEY_WIDTH[table] :]
    named = dict(zip(COLUMNS[table], key, strict=False))
    before, after = named | difference.before, named | difference.after
    old, new = formerly.of_row(table, before), now.of_row(table, after)
    if difference.change == "changed" and not difference.before.keys() & {"project", *REFERENCES}:
        old = new = difference.project
    elif difference.change != "changed":
        old, new = old if difference.before else "", new if difference.after else ""
    others = {now.of("volume", key[0])} if table == "attachments" else set()
    if difference.change == "unknown":  # Each side of a conflict hears of it.
        others |= {now.of_row(table, row_fields(table, claim.row)) for claim in world.claims.current(table, key)}
    for owner in sorted({old, new, *others} - {""}):
        change = Change(kind=difference.kind, id=difference.id, change=difference.change, before={}, after={})
        if table == "attachments":
            change.id = " on ".join(id for column, id in named.items() if _may_see(now, owner, column, id))
        if difference.change == "changed" and old != new:
            change.change = "gone" if owner == old else "created"
        elif difference.change == "lost" and new and owner not in {new, *others}:
            change.change = "gone"
        change.before = _visible(formerly, owner, difference.before, named) if owner == old else {}
        change.after = _visible(now, owner, difference.after, named) if owner == new else {}
        names = (row.name for row in world.backup.find("vms", key) if row.project == owner) if table == "vms" else ()
        change.name = change.after.get("name") or change.before.get("name") or next(iter(names), "")
        yield owner, change


def _may_see(owners: Owners, owner: str, column: str, id: str) -> bool:
    """A volume that names no project is its VM's."""
    return not id or owners.of(column, id) in (owner, "" if column == "volume" else owner)


def _visible(owners: Owners, owner: str, fields: Fields, key: Fields) -> dict[str, str]:
    return {
        name: value
        for name, value in fields.items()
        if name in _SHOWN or (name in REFERENCES and name not in key and _may_see(owners, owner, name, value))
    }
