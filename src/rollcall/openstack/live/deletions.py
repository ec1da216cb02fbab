"""Keeping nova's API from taking a held host for dead, and so from freeing the volumes and addresses of a running VM.

It deletes a VM by itself when the host's heartbeats have stopped. But it first saves the task, and a trigger then
writes a heartbeat, so the request waits for the host whether or not a command runs. A cell has the trigger and its
table only while one of its hosts is held. See journal/bugs/deletion-on-a-held-host.md.
"""

from collections.abc import Collection

from rollcall.backup.openstack.schema import HeldService
from rollcall.database.mysql import sql
from rollcall.openstack.live.databases import COMPUTE, LiveDatabases, among
from rollcall.openstack.live.scheduling import HAS_MARK

_TABLE, _TRIGGER = HeldService.table, "rollcall_guard"
_COMPUTES = f"deleted = 0 AND `binary` = '{COMPUTE}'"
# To force a host down is to say that it has been fenced.
_IS_ITS_HOST = f"host = OLD.host AND NOT forced_down <=> 1 AND id IN (SELECT id FROM {_TABLE})"
_MAY_SEEM_DOWN = "(last_seen_up > UTC_TIMESTAMP() - INTERVAL 30 SECOND) IS NOT TRUE"
_REFUSE = "SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'Rollcall holds the host of this server, which may still run'"
# A service with no reports may keep its heartbeats elsewhere. A rebuild on a host that seems down is an evacuation.
_GUARD = f"""DELIMITER //
CREATE TRIGGER {_TRIGGER} BEFORE UPDATE ON instances FOR EACH ROW
IF NEW.task_state IN ('deleting', 'soft-deleting') THEN
    IF EXISTS (SELECT 1 FROM services WHERE {_IS_ITS_HOST} AND report_count = 0) THEN {_REFUSE}; END IF;
    UPDATE services SET last_seen_up = UTC_TIMESTAMP() WHERE {_IS_ITS_HOST};
ELSEIF NEW.task_state = 'rebuilding' AND OLD.task_state IS NULL THEN
    IF EXISTS (SELECT 1 FROM services WHERE {_IS_ITS_HOST} AND {_MAY_SEEM_DOWN}) THEN {_REFUSE}; END IF;
END IF//
DELIMITER ;
"""
_PATIENCE = "SET SESSION lock_wait_timeout = 5;"  # nova's own queries would queue behind a change that waits.


def guard(databases: LiveDatabases, hosts: Collection[str]) -> None:
    """Has a deletion on these hosts wait for them, and an evacuation fail."""
    services = f"services WHERE {_COMPUTES} AND {among('host', hosts)}"
    guarded = databases.having("trigger", _TRIGGER)
    for cell in databases.of("nova"):
        if databases.server.select(["host"], f"{services} LIMIT 1", cell):
            listing = [f"CREATE TABLE IF NOT EXISTS {_TABLE} (id INT PRIMARY KEY);"]
            listing += [f"REPLACE INTO {_TABLE} SELECT id FROM {services};\n"]
            _run(databases, cell, listing + [_GUARD] * (cell not in guarded), "guarding the held hosts' VMs")


def release(databases: LiveDatabases, hosts: Collection[str] | None) -> None:
    """Ends that for these hosts, or for all. With a cell's last one, the trigger and its table go."""
    kept = "FALSE" if hosts is None else f"deleted = 0 AND NOT {among('host', hosts)}"
    what = "ending the guard on hosts that have passed"
    for cell in databases.having("table", _TABLE):
        if databases.server.select(["host"], f"{_TABLE} JOIN services USING (id) WHERE {kept} LIMIT 1", cell):
            _run(databases, cell, [f"DELETE h FROM {_TABLE} h JOIN services USING (id) WHERE NOT ({kept});"], what)
        else:
            _run(databases, cell, [f"DROP TRIGGER IF EXISTS {_TRIGGER};", f"DROP TABLE {_TABLE};"], what)


def vouch(databases: LiveDatabases) -> None:
    """Has the hosts that await their turn seem up for another minute, so that nothing fences them."""
    change = f"UPDATE services SET last_seen_up = UTC_TIMESTAMP() WHERE {_COMPUTES} AND {HAS_MARK};"
    for cell in databases.of("nova"):
        _run(databases, cell, [change], "keeping the held hosts up")


def _run(databases: LiveDatabases, cell: str, statements: list[str], what: str) -> None:
    databases.server.execute([*sql.SESSION, _PATIENCE, f"USE {sql.name(cell)};\n", *statements], what)
