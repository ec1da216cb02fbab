"""What surrounds the repair proper: checks that it fits the database, and counters moved out of harm's way."""

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, Databases
from rollcall.backup.openstack.repair.instances import instance_id
from rollcall.backup.openstack.repair.sql import Raw, literal
from rollcall.backup.openstack.repair.work import Work
from rollcall.model.errors import BadInput

# The lost database went on counting after the dump. Domains and daemons on the machines still hold those numbers.
LEAP = 100_000
REQUIRED = ("nova", "nova_api", "placement", "neutron")


def check_versions(databases: Databases) -> str:
    """The name of the release that every database is of."""
    if missing := [service for service in REQUIRED if not databases.all(service)]:
        raise BadInput(
            f"the dumps hold no {' and no '.join(missing)} database",
            next_step="Give a --dump for each of nova's cells, nova_api, placement, neutron and cinder.",
        )
    found = [(service, each) for service in (*REQUIRED, "cinder") for each in databases.all(service)]
    _check_names(found)
    misfits = {
        release: [(service, each) for service, each in found if _versions(each) != heads[service]]
        for release, heads in schema.KNOWN_VERSIONS.items()
    }
    release = min(misfits, key=lambda name: len(misfits[name]))
    if misfits[release]:
        named = [
            f"{each.name} is at {', '.join(sorted(_versions(each))) or 'no version'}" for _, each in misfits[release]
        ]
        heads = schema.KNOWN_VERSIONS[release]
        raise BadInput(
            f"unknown schema version: {'; '.join(named)}",
            code="unknown-schema",
            evidence=[
                f"{release} has {service} at {', '.join(sorted(heads[service]))}" for service, _ in misfits[release]
            ],
            next_step="SQL for another schema could do harm. `export --format csv` has the same facts.",
        )
    return release


def _check_names(found: list[tuple[str, Database]]) -> None:
    """The script names each database, and runs on one server."""
    names = [database.name for _, database in found]
    for service, database in found:
        if not database.is_named and (service not in database.name or names.count(database.name) > 1):
            raise BadInput(
                f"{next(iter(database.origins.values()))} does not say what its {service} database is called",
                next_step="Name the file after the database, as in nova.sql, or dump with --databases.",
            )
        if names.count(database.name) > 1:
            raise BadInput(
                f"two cells' databases are both called {database.name}, and one script cannot tell them apart",
                next_step="Restore them on one server under different names, put those in nova_api.cell_mappings, "
                "and repair a dump of that server.",
            )


def _versions(database: Database) -> set[str]:
    return {row.version_num for row in database.rows(schema.Version)} or {
        row.version for row in database.rows(schema.OldVersion)
    }


def require_the_dumped_database(work: Work) -> None:
    """The script is a difference from the dump. It must stop at a database that has been used or repaired since."""
    api = work.writer(work.databases.one("nova_api"))
    guard = api.table("rollcall_guard")
    work.script.about("Stop here unless these databases are the ones in the dump")
    work.script.add(f"CREATE TEMPORARY TABLE {guard} (the_database_is_not_the_one_in_the_dump INT NOT NULL)")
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
        work.script.add(f"INSERT INTO {guard} VALUES ((SELECT IF({test}, 1, NULL) FROM {source}))")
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
