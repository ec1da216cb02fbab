"""Keeping nova's and cinder's schedulers from hosts. The mark is in their own rows, so any later run can lift it."""

from collections.abc import Collection, Iterator

from rollcall.database.mysql import sql
from rollcall.openstack.live.databases import CINDERS_HOST, LiveDatabases, among
from rollcall.openstack.repair.nova.hosts import UNTIL_IT_PASSES

_WAS = ". Before: "
HAS_MARK = f"disabled AND disabled_reason LIKE {sql.literal(f'{UNTIL_IT_PASSES}%')}"
_IS_AUTOMATIC = "disabled_reason LIKE 'AUTO:%'"  # nova-compute would lift this as it starts.
_DAEMONS = {"nova": ("nova-compute", "host"), "cinder": ("cinder-volume", CINDERS_HOST)}


def disable(databases: LiveDatabases, hosts: Collection[str]) -> None:
    """Disables those that are enabled. A reason that such a host has is kept after the mark."""
    before = f"IF(disabled_reason IS NULL OR {_IS_AUTOMATIC}, '', CONCAT({sql.literal(_WAS)}, disabled_reason))"
    change = f"disabled_reason = LEFT(CONCAT({sql.literal(UNTIL_IT_PASSES)}, {before}), 255), disabled = 1"
    updates = _updates(databases, hosts, change, f"(disabled IS NOT TRUE OR {_IS_AUTOMATIC})")
    databases.server.execute([*sql.SESSION, *updates], "disabling the held hosts")


def enable(databases: LiveDatabases, hosts: Collection[str] | None) -> None:
    """Enables those that have the mark, or all that do. nova-compute would leave its trait for up to a minute more."""
    marked = f"SELECT host FROM services WHERE {_of('nova', hosts)} AND {HAS_MARK}"
    rows = databases.select("nova", ["uuid"], f"compute_nodes WHERE deleted = 0 AND host IN ({marked})")
    nodes = among("uuid", [uuid for (uuid,) in rows])
    traits = (
        f"DELETE FROM {each}.resource_provider_traits"
        f" WHERE trait_id IN (SELECT id FROM {each}.traits WHERE name = 'COMPUTE_STATUS_DISABLED')"
        f" AND resource_provider_id IN (SELECT id FROM {each}.resource_providers WHERE {nodes});"
        for each in map(sql.name, databases.of("placement"))
    )
    before = f"SUBSTRING(disabled_reason, {len(UNTIL_IT_PASSES + _WAS) + 1})"
    change = f"disabled = 0, disabled_reason = IF(disabled_reason = {sql.literal(UNTIL_IT_PASSES)}, NULL, {before})"
    script = [*sql.SESSION, "BEGIN;", *traits, *_updates(databases, hosts, change, HAS_MARK), "COMMIT;"]
    databases.server.execute(script, "enabling the hosts that have passed")


def _of(service: str, hosts: Collection[str] | None) -> str:
    daemon, host = _DAEMONS[service]
    return f"`binary` = '{daemon}' AND deleted = 0 AND {'TRUE' if hosts is None else among(host, hosts)}"


def _updates(databases: LiveDatabases, hosts: Collection[str] | None, change: str, condition: str) -> Iterator[str]:
    for service in _DAEMONS:
        for name in map(sql.name, databases.of(service)):
            yield f"UPDATE {name}.services SET {change} WHERE {_of(service, hosts)} AND {condition};"
