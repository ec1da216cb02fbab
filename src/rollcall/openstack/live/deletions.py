"""Keeping nova's API from deleting a held host's VM by itself, which frees its volumes and addresses while it runs.

It does that when the host's heartbeats have stopped. A lock refuses a customer even if the command has died, and
heartbeats in the host's name make an administrator's request wait. See journal/bugs/deletion-on-a-held-host.md.
"""

from collections.abc import Collection

from rollcall.backup.openstack.schema import LOCKED_BEFORE
from rollcall.database.mysql import sql
from rollcall.openstack.live.databases import COMPUTE, LiveDatabases, among
from rollcall.openstack.live.scheduling import HAS_MARK

_IS_OURS = among("locked", LOCKED_BEFORE)
_LOCKING = "locked = IF(locked IS TRUE, 3, 2), locked_by = 'admin'"
_UNLOCKING = "locked_by = IF(locked = 3, 'owner', NULL), locked = locked_by IS NOT NULL"  # In this order.
_HOSTS_AT_ONCE, _VMS_AT_ONCE = 100, 3000  # A cluster limits the size of a transaction.
_COMPUTES = f"deleted = 0 AND `binary` = '{COMPUTE}'"


def lock(databases: LiveDatabases, hosts: Collection[str]) -> None:
    """Locks those of their VMs that no administrator has. An owner cannot lift that."""
    parts = _parts("host", hosts, _HOSTS_AT_ONCE)
    changes = [f"instances SET {_LOCKING} WHERE deleted = 0 AND NOT locked_by <=> 'admin' AND {each}" for each in parts]
    _update(databases, changes, "locking the held hosts' VMs")


def unlock(databases: LiveDatabases, hosts: Collection[str] | None) -> None:
    """Lifts those locks on these hosts, or on all. Also of a VM that has since been moved to a host in service."""
    in_service = f"host IS NULL OR host IN (SELECT host FROM services WHERE {_COMPUTES} AND NOT disabled)"
    where = "TRUE" if hosts is None else f"{among('host', hosts)} OR {in_service}"
    # An update that scanned the table would lock every row, and hold up the customers' requests.
    vms = [vm for (vm,) in databases.select("nova", ["uuid"], f"instances WHERE {_IS_OURS} AND ({where})")]
    parts = _parts("uuid", vms, _VMS_AT_ONCE)
    changes = [f"instances SET {_UNLOCKING} WHERE {_IS_OURS} AND {each}" for each in parts]
    _update(databases, changes, "unlocking the VMs of hosts that have passed")


def vouch(databases: LiveDatabases) -> None:
    """Has the hosts that await their turn seem up for another minute."""
    change = f"services SET last_seen_up = UTC_TIMESTAMP() WHERE {_COMPUTES} AND {HAS_MARK}"
    _update(databases, [change], "keeping the held hosts up")


def _parts(column: str, values: Collection[str], size: int) -> list[str]:
    listed = sorted(values)
    return [among(column, listed[first : first + size]) for first in range(0, len(listed), size)]


def _update(databases: LiveDatabases, changes: list[str], what: str) -> None:
    script = [*sql.SESSION]
    for name in map(sql.name, databases.of("nova")):
        script += [f"USE {name};\n", *(f"UPDATE {change};" for change in changes)]
    databases.server.execute(script, what)
