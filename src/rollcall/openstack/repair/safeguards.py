"""What surrounds the repair proper: checks that it fits the database, and counters moved out of harm's way."""

from rollcall.backup.openstack import schema
from rollcall.database.mysql.restoring import UNFINISHED
from rollcall.model.errors import Refused
from rollcall.model.ids import LEAP
from rollcall.model.machine import REPORT_FORMAT
from rollcall.openstack.repair.evidence import Evidence
from rollcall.openstack.repair.nova.instances import instance_id
from rollcall.openstack.repair.sql import Raw, condition, literal, one_line
from rollcall.openstack.repair.work import Work

# A guard's column, which refuses NULL, and a key: MySQL's `sql_require_primary_key` covers temporary tables too.
_GUARD = "INT NOT NULL, id INT AUTO_INCREMENT PRIMARY KEY"
IS_VERIFIED = "SET @rollcall_verified = 1;\n"


def require_current_agents(evidence: Evidence) -> None:
    """The repair takes a row's silence for an answer, which an older agent's is not."""
    own = (fact for host, fact in evidence.hosts.items() if fact["source"] == f"agent:{host}" and not fact.absent)
    if old := sorted(fact["host"] for fact in own if fact.as_reported("report_format") != REPORT_FORMAT):
        raise Refused(
            "no repair is written, because these hosts were last read by an agent of another release",
            code="agents-outdated",
            evidence=list(map(one_line, old)),
            next_step="Install this release's agent there, and export again. If one of them cannot be reached, "
            "rebuild into a new store, in which it is only silent.",
        )


def require_verification(work: Work) -> None:
    guard = work.writer(work.databases.one("neutron")).table("rollcall_verified")
    work.script.about("Stop here unless `rollcall verify` has compared the result with what runs")
    work.script.add(f"CREATE TEMPORARY TABLE {guard} (run_rollcall_verify_and_apply_verified_sql {_GUARD})")
    work.script.add(f"INSERT INTO {guard} VALUES (@rollcall_verified, NULL)")
    work.script.add(f"DROP TEMPORARY TABLE {guard}")


def require_the_dumped_database(work: Work) -> None:
    """The script is a difference from the dump. It must stop at a database that has been used or repaired since."""
    api = work.writer(work.databases.one("nova_api"))
    guard = api.table("rollcall_guard")
    work.script.about("Stop here unless these databases are the ones in the dump")
    names = sorted({database.name for service in schema.OF_SERVICE for database in work.databases.all(service)})
    mark = condition({"table_schema": names, "table_name": UNFINISHED})
    marks = f"information_schema.tables WHERE {mark}"
    work.script.add(f"CREATE TEMPORARY TABLE {guard} (the_restore_has_not_finished {_GUARD})")
    work.script.add(f"INSERT INTO {guard} VALUES ((SELECT IF(COUNT(*), NULL, 1) FROM {marks}), NULL)")
    work.script.add(f"DROP TEMPORARY TABLE {guard}")
    work.script.add(f"CREATE TEMPORARY TABLE {guard} (the_database_is_not_the_one_in_the_dump {_GUARD})")
    tests = []
    for service, kind in (("nova", schema.Instance), ("neutron", schema.Standard), ("cinder", schema.Volume)):
        for database in work.databases.all(service):
            times = list(database.column(kind, "updated_at"))
            latest = literal(max(times, default="") or None)
            tests.append((database, kind.table, f"COUNT(*) = {len(times)} AND MAX(updated_at) <=> {latest}"))
    # Each repair advances these, so none can be applied twice.
    placement = work.databases.one("placement")
    generations = sum(int(row.generation or 0) for row in placement.rows(schema.Provider))
    tests.append((placement, schema.Provider.table, f"COALESCE(SUM(generation), 0) = {generations}"))
    for database, table, test in tests:
        source = work.writer(database).table(table)
        work.script.add(f"INSERT INTO {guard} VALUES ((SELECT IF({test}, 1, NULL) FROM {source}), NULL)")
    work.script.add(f"DROP TEMPORARY TABLE {guard}")


def advance_row_ids(work: Work) -> None:
    """nova names a domain after its row's id, so a reused id clashes with a domain that we may not have seen."""
    work.script.about("Skip the ids that the lost database may have given out. This cannot be in the transaction")
    seen = max(filter(None, map(instance_id, work.evidence.vms.values())), default=0)
    for cell in work.databases.all("nova"):
        for kind, floor in ((schema.Instance, seen), (schema.Migration, 0), (schema.BlockDevice, 0)):
            highest = max(floor, max(map(int, cell.column(kind, "id")), default=0))
            work.script.add(f"ALTER TABLE {work.writer(cell).table(kind.table)} AUTO_INCREMENT = {highest + LEAP}")


def advance_revisions(work: Work) -> int:
    """Returns the revision at which neutron's recovered resources start."""
    work.script.about("Agents and OVN ignore a change whose revision is below the one that they remember")
    neutron, placement = work.databases.one("neutron"), work.databases.one("placement")
    for database, table, column in (
        (neutron, "standardattributes", "revision_number"),
        (neutron, "ovn_revision_numbers", "revision_number"),
        (placement, "resource_providers", "generation"),
        (placement, "consumers", "generation"),
    ):
        work.writer(database).update(table, {}, {column: Raw(f"{column} + {LEAP}")})
    return LEAP + max((int(row.revision_number) for row in neutron.rows(schema.Standard)), default=0)
