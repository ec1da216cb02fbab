"""Plans a repair, applies it to a scratch server, and checks what comes of it."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from rollcall.database.session import Scratch, Session
from rollcall.maps import recorded, sequel, staging
from rollcall.maps.checks import counters, read_back, side_effects
from rollcall.maps.checks.side_effects import RestoreAgain, Snapshot
from rollcall.maps.cloud import Evidence, Reading, Row
from rollcall.maps.identity import Ids
from rollcall.maps.mapfile import ID, MARK, Map
from rollcall.maps.numbering import Numbering, number
from rollcall.maps.plan import Plan, plan
from rollcall.maps.reading import prepared, read, restored
from rollcall.maps.script import Script, write_script


@dataclass(frozen=True, slots=True)
class Site:
    """A dump on its scratch server, with what the map read there before any repair."""

    map: Map
    again: RestoreAgain
    scratch: Scratch
    dump: Reading

    @classmethod
    def of(cls, map: Map, path: Path | None, scratch: Scratch) -> "Site":
        """`path` is the dump, unless the server has been changed since that was restored."""
        with prepared(map, scratch) as session:
            return cls(map, partial(restored, map, path) if path else None, scratch, read(map, session))

    def script(self, plan: Plan, numbering: Numbering, session: Session) -> Script:
        staged = staging.staging(self.map, plan, numbering, self.dump, session)
        return write_script(self.map, staged, numbering, self.dump, session, self.scratch.database or self.map.database)


@dataclass(frozen=True, slots=True)
class Repair:
    plan: Plan
    script: Script
    ids: Ids  # Those that the new rows have got.
    repaired: Reading
    locked_by_the_map: list[str]
    holds: sequel.Holds
    reached: dict[str, int]  # By each counter's leap.

    def locks(self, table: str) -> dict[str, str]:
        """Returns why each VM or volume is locked, by the id that it has in the repaired database."""
        own = dict.fromkeys(self.locked_by_the_map if table == "vms" else (), "the map has locked it")
        return {self.ids[ID[table]].get(id, id): why for id, why in (self.plan.locks[table] | own).items()}


def require_steps(map: Map) -> None:
    if not map.all("repair"):
        raise map.wrong("as a whole", f"it has no section `{MARK} repair`, so it can only read a backup")


def repair(
    site: Site,
    evidence: Evidence,
    earlier: sequel.Holds | None = None,
    deleted: Collection[str] = (),
    reached: Mapping[str, int] | None = None,
) -> Repair:
    """Returns a repair that has passed the checks, and leaves it applied. The evidence is under the dump's ids."""
    map, earlier = site.map, earlier or sequel.Holds()
    evidence = _encodable(evidence, site.scratch.encoding)
    evidence, dump = sequel.without(deleted, sequel.knowing_the_stopped(evidence, site.dump, earlier), site.dump)
    changes = plan(evidence, dump)
    changes.deleted = [site.dump.rows["vms"][id] for id in sorted(deleted)]
    sequel.lift(changes, earlier, evidence, dump)
    with prepared(map, site.scratch) as session:
        on_record = recorded.read(session)
        staging.mark_taken_names(map, changes, dump, session)
        numbering = number(map, changes, site.dump, session, reached or {})
        script = site.script(changes, numbering, session)
        before = Snapshot.of(session, map.writes, map.deletes)
    script.run(site.scratch)
    with prepared(map, site.scratch) as session:
        repaired = read(map, session)
        ids = read_back.ids_given(changes, numbering, dump, repaired)
        read_back.check(map, changes, ids, dump, repaired)
        counters.check_ahead(map, numbering, session)
        read_back.check_queries(map, session)
        after = Snapshot.of(session, map.writes, map.deletes)
    side_effects.check(map, script, before, after, site.again)
    own, holds = (
        read_back.locked_by_the_map(changes, ids, repaired),
        sequel.holds_after(changes, ids, earlier, evidence, dump),
    )
    holds = recorded.carried_on(holds, on_record, earlier, dump)
    script.end_with(
        "Record what is held, for a later repair", recorded.writing(holds, script.stamp.table), site.scratch
    )
    return Repair(changes, script, ids, repaired, own, holds, numbering.reached())


def _encodable(evidence: Evidence, encoding: str) -> Evidence:
    """Returns the evidence with only such names as the database can hold. Two projects' must stay apart."""
    if encoding == "utf-8":
        return evidence
    ways = {"name": "replace", "project": "backslashreplace"}

    def held(row: Row) -> Row:
        odd = (column for column in ways if not row[column].isascii())
        return row.but(**{column: row[column].encode(encoding, ways[column]).decode(encoding) for column in odd})

    rows = {table: {id: held(row) for id, row in evidence.rows[table].items()} for table in ("vms", "volumes")}
    return replace(evidence, rows=evidence.rows | rows)


def check_idle(site: Site) -> None:
    """Fails unless a repair with nothing staged leaves every table as it is."""
    map = site.map
    with prepared(map, site.scratch) as session:
        script, before = site.script(Plan(), Numbering(is_idle=True), session), Snapshot.of(session, (), ())
    script.run(site.scratch)
    with site.scratch.connect() as session:
        changed = before.changed_in(Snapshot.of(session, (), ()))
    if changed:
        step, rows = side_effects.blame(script, changed[0], site.again)
        raise map.wrong(step, f"it changes {changed[0]} even when nothing is staged", rows)
