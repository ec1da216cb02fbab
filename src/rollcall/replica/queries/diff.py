"""What has changed since the backup, by project."""

from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import compress, count
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollcall.model.made_up import digits
from rollcall.model.tables import (
    COLUMNS,
    KEY_WIDTH,
    Key,
    Row,
    make_row,
    pack_attributes,
    row_fields,
    row_key,
    unpack_attributes,
)
from rollcall.model.views import Diff, Difference
from rollcall.replica.columns.column import Hashes, Numbers, view
from rollcall.replica.columns.hashing import hash_keys, hash_text
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.rows import ordered
from rollcall.replica.facts.rows.chains import Flags, layers, within
from rollcall.replica.facts.rows.reported import CURRENT, FORGOTTEN, JUDGED
from rollcall.replica.queries import aftermath, census, holders, losses, pairs, readings, set_apart, withheld
from rollcall.replica.queries.likeness import Grounds
from rollcall.replica.queries.sides import disputed
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.conflicts.troubles import PARENT_TABLE, hiding_sharing
from rollcall.replica.rules.moves import stopped, traced
from rollcall.replica.rules.verdicts import whereabouts
from rollcall.replica.rules.world import World

Change = Literal["created", "changed", "gone", "lost", "unknown"]
CHANGES: tuple[Change, ...] = ("created", "changed", "gone", "lost", "unknown")


def _compared(table: str) -> list[int]:
    """The backup does not say which host has an address."""
    columns = range(KEY_WIDTH[table], len(COLUMNS[table]))
    return [at for at in columns if (table, COLUMNS[table][at]) != ("ips", "host")]


def _suspects(world: World, found: census.Survey) -> census.Census:
    """Entries that are not plainly as the backup has them."""
    table, claim, label = found.rest.table, found.rest.claim, found.rest.label
    label[label == census.ONCE_PROVEN] = census.RESERVED if table == "ips" else census.ABSENT  # It is still gone.
    if table == "ips":  # Of some reserved addresses only the history is left, which must not pass for a holder.
        reserved = np.flatnonzero((label == census.RESERVED) & (claim >= 0))
        claim[reserved[view(world.claims.status[table])[claim[reserved]] != CURRENT]] = -1
    if len(kept := stopped.hashes(world, table)):  # For all that anyone can tell, these are as the backup has them.
        is_kept = within(found.rest.hashes(world, range(KEY_WIDTH[table])), kept)
        label[is_kept & (label == census.RESERVED)] = census.NO_ENTRY
    if table == "attachments":
        label[label == census.RESERVED] = census.ABSENT
    same = world.claims.columns.same(table, _compared(table), slice(None), world.backup.columns, found.backup)
    rows = np.flatnonzero(pairs.apply(_is_suspect, found.label, same.view(np.uint8)).view(np.bool_))
    return found.census(rows, _is_suspect(label, census.at_rows(same, claim)))


def _is_suspect(label: census.Labels, same: NDArray[np.uint8] | Flags) -> Flags:
    return np.asarray(
        (label != census.NO_ENTRY) & ((same == 0) | ~np.isin(label, (census.LIVE, census.RESERVED, census.ONCE_PROVEN)))
    )


class _Projects:
    """Ports, addresses and attachments belong to their VM's project. Projects go by number; 0 is none."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.numbers = {"": 0}

    def of(self, table: str, claim: Numbers, listed: Numbers) -> Numbers:
        """By the agent's row or, if that is missing or cannot see a project, by the backup's."""
        owner = self._of_rows(table, self._world.claims.columns, claim)
        is_blank = owner == 0
        if table == "vms" and len(at := np.flatnonzero(~is_blank & (listed >= 0))):
            is_blank[at] = blanks.each_lacking(self._world.claims.columns, table, claim[at])["project"]
        on_record = self._of_rows(table, self._world.backup.columns, np.where(is_blank, listed, -1))
        return np.where(on_record, on_record, owner)

    def _of_rows(self, table: str, columns: Columns, rows: Numbers) -> Numbers:
        owner, present = np.zeros(len(rows), np.int64), np.flatnonzero(rows >= 0)
        if table not in PARENT_TABLE:
            names, places = columns.values(table, COLUMNS[table].index("project"), rows[present])
            self.numbers.update(zip([name for name in names if name not in self.numbers], count(len(self.numbers))))
            owner[present] = np.array(list(map(self.numbers.get, names)), np.int64)[places]
        elif len(present):
            above, parents = PARENT_TABLE[table], columns.hashes(table, PARENT_COLUMN[table], rows[present])
            owner[present] = self.of_keys(above, parents)
        return owner

    def on_record(self, table: str, listed: Numbers) -> Numbers:
        """Returns the owners of these rows of the backup, by the backup alone."""
        backup = self._world.backup.columns
        if table not in PARENT_TABLE:
            return self._of_rows(table, backup, listed)
        above, parents, at = PARENT_TABLE[table], np.full(len(listed), -1), np.flatnonzero(listed >= 0)
        parents[at] = backup.index[above].newest(backup.hashes(table, PARENT_COLUMN[table], listed[at]))
        return self.on_record(above, parents)

    def of_keys(self, table: str, keys: Hashes) -> Numbers:
        claims, backup = self._world.claims, self._world.backup
        if not len(keys):
            return np.zeros(0, np.int64)
        fresh = np.append(True, keys[1:] != keys[:-1])  # A parent's children mostly lie together.
        keys, index = keys[fresh], claims.columns.index[table]
        claim, status = index.newest(keys), view(claims.status[table])
        at = np.flatnonzero(claim >= 0)
        while len(at := at[status[claim[at]] == FORGOTTEN]):
            claim[at] = index.before(claim[at])
            at = at[claim[at] >= 0]
        listed = backup.columns.index[table].newest(keys)
        return np.asarray(self.of(table, claim, listed)[fresh.cumsum() - 1])


def _seen(table: str, row: Row) -> list[int]:
    """The compared columns that the row's source can see."""
    lacking = blanks.lacking(table, row)
    return [at for at in _compared(table) if COLUMNS[table][at] not in lacking]


def differing(table: str, row: Row | None, old: Row | None) -> list[int]:
    if not (row and old):
        return []
    found = (at for at in _seen(table, row) if row[at] != old[at])
    return [at for at in found if COLUMNS[table][at] != "mac" or digits(row[at]) != digits(old[at])]


def sides_of(world: World, table: str, claim: int, listed: int) -> tuple[Row | None, Row | None]:
    row = world.claims.columns.row(table, claim) if claim >= 0 else None
    if row and listed >= 0 and ordered.stands(world, table, row):
        row = (*row[:-1], pack_attributes(unpack_attributes(row[-1]) | {"unseen": ""}))
    old = world.backup.columns.row(table, listed) if listed >= 0 else None
    return row, old


def _counterparts(world: World, found: census.Census) -> Numbers:
    """The backup's row to compare each with. For a shared address that is one with the same port, if there is any: of
    several the least, because the backup's parts may arrive in any order."""
    ours, theirs, listed = world.claims.columns, world.backup.columns, found.backup.copy()
    if found.table != "ips":
        return listed
    at = np.flatnonzero((found.claim >= 0) & (listed >= 0))
    said = ours.hashes("ips", 4, found.claim[at]) == np.uint64(hash_text("true"))
    at = at[said | hiding_sharing(ours, found.claim[at])]
    rows, chosen = listed[at], dict[int, int]()
    while len(at):
        match = ours.same("ips", [2], found.claim[at], theirs, rows)
        for entry, row in zip(at[match].tolist(), rows[match].tolist(), strict=True):
            if entry not in chosen or theirs.row("ips", row) < theirs.row("ips", chosen[entry]):
                chosen[entry] = row
        rows = theirs.index["ips"].before(rows)
        at, rows = at[rows >= 0], rows[rows >= 0]
    listed[list(chosen)] = list(chosen.values())
    return listed


def _are_on_their_vms_host(world: World, table: str, claim: Numbers, listed: Numbers) -> Flags:
    """Whether the backup leaves each one's host to its VM's row, and that names the host which reports it."""
    old, column = world.backup.columns, whereabouts.HOST_COLUMN
    vms = old.index["vms"].newest(old.hashes(table, PARENT_COLUMN[table], listed))
    at, found = np.flatnonzero(blanks.are_empty(old, table, "host", listed) & (vms >= 0)), np.zeros(len(vms), np.bool_)
    found[at] = old.hashes("vms", column["vms"], vms[at]) == world.claims.columns.hashes(
        table, column[table], claim[at]
    )
    return found


def with_host(world: World, table: str, old: Row) -> Row:
    at = whereabouts.HOST_COLUMN[table]
    hosts = whereabouts.hosts(world, table, [old]) if PARENT_TABLE.get(table) == "vms" else []
    return (*old[:at], min(hosts), *old[at + 1 :]) if hosts else old


def _changes(world: World, table: str, claim: Numbers, listed: Numbers, label: census.Labels) -> NDArray[np.int8]:
    """For each suspect, its place in `CHANGES`, or -1 if it has not changed after all."""
    changes = np.full(len(claim), CHANGES.index("changed"), np.int8)
    changes[listed < 0] = CHANGES.index("created")
    changes[(label == census.ABSENT) | (claim < 0)] = CHANGES.index("gone")
    changes[(label >= census.CONFLICT) & (label != census.ONCE_PROVEN)] = CHANGES.index("unknown")
    changes[(listed < 0) & ((claim < 0) | (label == census.ABSENT))] = -1
    # A suspect may differ only from another holder's row, or in a column that its agent cannot see.
    changed, columns = np.flatnonzero(changes == CHANGES.index("changed")), world.claims.columns
    lacking, is_same = blanks.each_lacking(columns, table, claim[changed]), np.ones(len(changed), np.bool_)
    if table == "ips" and lacking["port"].any():
        lacking["port"] &= ~np.isin(claim[changed], ordered.standing(world))
    for at in _compared(table):
        same = columns.same(table, [at], claim[changed], world.backup.columns, listed[changed])
        if COLUMNS[table][at] == "host" and PARENT_TABLE.get(table) == "vms":
            same |= _are_on_their_vms_host(world, table, claim[changed], listed[changed])
        for place in np.flatnonzero(~(same | lacking["mac"])) if COLUMNS[table][at] == "mac" else ():
            entry = changed[place]
            same[place] = at not in differing(table, *sides_of(world, table, int(claim[entry]), int(listed[entry])))
        is_same &= same | lacking[COLUMNS[table][at]]
    changes[changed[is_same]] = -1
    if table == "ips":  # So may an address that its port's host cannot see.
        kept = np.flatnonzero((label == census.RESERVED) & (claim < 0) & (listed >= 0))
        changes[kept[unseen.are_still_kept(world, view(world.backup.columns.keys[table])[listed[kept]])]] = -1
        held = np.flatnonzero((changes == CHANGES.index("created")) & (label != census.LIVE))
        changes[held[blanks.each_lacking(columns, table, claim[held])["port"]]] = -1  # Ordered before the backup.
    return changes


class _Found(NamedTuple):
    """What has changed in one table."""

    entries: census.Census
    changes: NDArray[np.int8]  # Into `CHANGES`.
    owners: Numbers  # Into `projects`.
    projects: list[str]


def _concerns(world: World, projects: _Projects, own: int, found: census.Census, changes: NDArray[np.int8]) -> Flags:
    """Returns which entries this project's report has too, and puts each change as that project sees it."""
    table, claims = found.table, world.claims
    changed, gone, lost = (changes == CHANGES.index(name) for name in ("changed", "gone", "lost"))
    has = (projects.of(table, found.claim, found.backup) == own) & ~gone & (found.claim >= 0)
    former = projects.on_record(table, found.backup)
    had = np.where(former, former, projects.of(table, np.full(len(former), -1), found.backup)) == own
    if table == "attachments":  # One may join a customer's VM to another's volume.
        has |= projects.of_keys("volumes", found.hashes(world, 0)) == own
    elif len(at := np.flatnonzero(changes == CHANGES.index("unknown"))):  # Each side of a conflict hears of it.
        status, keys = view(claims.status[table]), found.only(at).hashes(world, range(KEY_WIDTH[table]))
        for places, rows in layers(claims.columns.index[table], keys, status)[0]:
            has[at[places]] |= (projects.of(table, rows, np.full(len(rows), -1)) == own) & (status[rows] == CURRENT)
    if table in PARENT_TABLE:  # What has passed between two customers' VMs is gone for one, and new for the other.
        changes[changed & has & ~had & (former > 0)] = CHANGES.index("created")
        changes[changed & had & ~has] = CHANGES.index("gone")
    changes[lost & had & ~has & (found.claim >= 0)] = CHANGES.index("gone")
    return np.asarray(has | had)


def _find(world: World, table: str, grounds: Grounds, project: str, apart: Sequence[Key] = ()) -> _Found:
    survey = census.survey(world, table, grounds)
    # Even what is newer than the backup has been lost, and so has an address that its registrar still binds.
    is_lost = losses.held_by(world, survey.rest, losses.retired(world))
    lost, survey.rest = survey.rest.only(is_lost), survey.rest.only(~is_lost)
    if table == "ips":
        holders.Shared(world, survey).add_missing()
    found, projects = census.joined([lost, _suspects(world, survey)]), _Projects(world)
    owners = np.zeros(len(found.label), np.int64) if project else projects.of(table, found.claim, found.backup)
    found.backup = _counterparts(world, found)
    changes = _changes(world, table, found.claim, found.backup, found.label)
    changes[: len(lost.label)] = CHANGES.index("lost")
    wanted = changes >= 0
    if apart:
        wanted &= ~within(found.hashes(world, range(len(apart[0]))), np.unique(hash_keys(list(apart))))
    if project:
        owners[:] = number = projects.numbers.setdefault(project, len(projects.numbers))
        wanted &= _concerns(world, projects, number, found, changes)
    at = np.flatnonzero(wanted)
    # The census's order depends on when a replica compacted. The order of the rows does not, so pages go by that.
    at = at[np.lexsort((found.backup[at], found.claim[at], found.claim[at] < 0))]
    return _Found(found.only(at), changes[at], owners[at], list(projects.numbers))


def find_all(world: World, project: str, apart: Sequence[Key] = ()) -> dict[str, _Found]:
    """But for the addresses in `apart`.

    Addresses are half of the work. More threads would only hand the interpreter's lock to each other."""
    grounds = Grounds(world)
    world.judge()  # These bring summaries up to date, which only one thread may do.
    while world.cover.prepare():
        pass
    traced.find(world)
    with ThreadPoolExecutor(1) as pool:
        addresses = pool.submit(_find, world, "ips", grounds, project, apart)
        others = {table: _find(world, table, grounds, project) for table in JUDGED if table != "ips"}
    return {table: addresses.result() if table == "ips" else others[table] for table in JUDGED}


def _of_reservations(world: World) -> dict[Key, Difference]:
    """Addresses that a card may have unseen, and that only its reservation ties to it."""
    found = {}
    for key, cells in set_apart.unshown(world, "ips").items():
        listed, port = world.backup.find("ips", key), cells.get("port")
        if port and all(old.port != port for old in listed):
            row, owner = make_row("ips", {"subnet": key[0], "ip": key[1], "port": port}), set_apart.project(world, key)
            change: Change = "unknown" if cells["state"] == "unknown" else "changed" if listed else "created"
            found[key] = _difference("ips", owner, change, row, min(listed, default=None), hidden=True)
    return found


def since_the_backup(world: World, project: str, limit: int, offset: int = 0) -> Diff:
    """Returns the differences as operators and customers are told them, also after a hand-back."""
    with aftermath.with_the_incidents_proofs(world):
        return diff(world, project, limit, offset)


def diff(world: World, project: str, limit: int, offset: int = 0, *, with_reservations: bool = True) -> Diff:
    result = Diff(index=world.state.index, totals={}, projects={}, differences=[])
    by_project: defaultdict[str, dict[str, int]] = defaultdict(dict)
    apart = _of_reservations(world) if with_reservations else {}
    for table, (entries, changes, owners, projects) in find_all(world, project, list(apart)).items():
        kind = readings.KIND[table]
        totals = result.totals[kind] = {}
        for change in sorted(CHANGES):
            counts, name = np.bincount(owners[changes == CHANGES.index(change)]).tolist(), f"{kind} {change}"
            if counts:
                totals[change] = sum(counts)
            for owner, many in compress(zip(projects, counts, strict=False), counts):
                by_project[owner][name] = many
        page = range(offset, min(offset + limit - len(result.differences), len(changes)))
        for at, hidden in zip(page, withheld.among(world, entries.only(np.array(page, np.int64))), strict=True):
            row, old = sides_of(world, table, int(entries.claim[at]), int(entries.backup[at]))
            old = with_host(world, table, old) if old and CHANGES[changes[at]] == "changed" else old
            old = None if CHANGES[changes[at]] == "created" else old
            difference = _difference(table, projects[owners[at]], CHANGES[changes[at]], row, old, hidden)
            if row and difference.change == "unknown":
                for name in disputed(world, table, row):
                    difference.after.pop(name, None)
            result.differences.append(difference)
        offset = max(offset - len(changes), 0)
    for each in (further := [each for each in apart.values() if project in ("", each.project)]):
        for counted, name in ((result.totals["ip"], each.change), (by_project[each.project], f"ip {each.change}")):
            counted[name] = counted.get(name, 0) + 1
    result.differences += further[offset : offset + limit - len(result.differences)]
    result.projects = {name: by_project[name] for name in sorted(by_project)}
    result.may_be_lost = 0 if project else losses.may_be_lost(world, losses.retired(world))
    return result


def _difference(table: str, project: str, change: Change, row: Row | None, old: Row | None, hidden: bool) -> Difference:
    ref = readings.ref_of(table, row_key(table, row or old or ()))
    row = None if hidden and change == "unknown" else row  # What was lost with a host is listed as that host had it.
    columns = differing(table, row, old) if change == "changed" else []
    sides = old, None if change == "gone" else row
    before, after = (_fields(table, each, columns) for each in sides)
    return Difference(
        kind=ref.kind, id=ref.id, within=ref.within, project=project, change=change, before=before, after=after
    )


def _fields(table: str, row: Row | None, columns: list[int]) -> dict[str, str]:
    if row and columns:
        return {COLUMNS[table][at]: row[at] for at in columns}
    return row_fields(table, row) if row else {}
