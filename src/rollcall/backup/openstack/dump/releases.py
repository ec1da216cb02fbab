"""Whether a repair can be written for these databases, and of which release they are."""

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database, Databases
from rollcall.model.errors import BadInput

REQUIRED = ("nova", "nova_api", "placement", "neutron")


def release_of(databases: Databases) -> str:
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
            evidence=[f"{release} has {each} at {', '.join(sorted(heads[each]))}" for each in dict(misfits[release])],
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
