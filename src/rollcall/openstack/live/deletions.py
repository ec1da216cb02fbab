"""Keeping nova's API from taking a held host for dead, and so from freeing the volumes and addresses of a running VM.

It deletes a VM by itself when the host's heartbeats have stopped. But it first saves the task, and a trigger then
writes a heartbeat, so the request waits for the host whether or not a command runs. A cell has the triggers and their
table only while one of its hosts is held. See journal/bugs/deletion-on-a-held-host.md.
"""

from collections.abc import Collection

from rollcall.backup.openstack.schema import HeldService
from rollcall.database.mysql import sql
from rollcall.openstack.live.databases import COMPUTE, LiveDatabases, among
from rollcall.openstack.live.scheduling import HAS_MARK

_TABLE = HeldService.table
_COMPUTES = f"deleted = 0 AND `binary` = '{COMPUTE}'"
_BEATS_IN_A_WATCH = 66  # After a cancel, a daemon that has reported so often has been released by hand.
# To force a host down is to say that it has been fenced.
_IS_HELD = (
    f"NOT forced_down <=> 1 AND EXISTS (SELECT 1 FROM {_TABLE} h WHERE h.id = services.id"
    f" AND (cancelled_at IS NULL OR report_count < cancelled_at + {_BEATS_IN_A_WATCH}))"
)
_MAY_SEEM_DOWN = "(last_seen_up > UTC_TIMESTAMP() - INTERVAL 30 SECOND) IS NOT TRUE"
_REFUSE = "SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'Rollcall holds the host of this server, which may still run'"
_ITS_HOST = f"host = OLD.host AND {_IS_HELD}"
# A service with no reports may keep its heartbeats elsewhere. A rebuild on a host that seems down is an evacuation,
# and the second trigger stops one whose VM has that task already.
_TRIGGERS = {
    "rollcall_guard": f"""BEFORE UPDATE ON instances FOR EACH ROW
IF NEW.task_state IN ('deleting', 'soft-deleting') THEN
    IF EXISTS (SELECT 1 FROM services WHERE {_ITS_HOST} AND report_count = 0) THEN {_REFUSE}; END IF;
    UPDATE services SET last_seen_up = UTC_TIMESTAMP() WHERE {_ITS_HOST};
ELSEIF NEW.task_state = 'rebuilding' AND NOT OLD.task_state <=> 'rebuilding' THEN
    IF EXISTS (SELECT 1 FROM services WHERE {_ITS_HOST} AND {_MAY_SEEM_DOWN}) THEN {_REFUSE}; END IF;
END IF""",
    "rollcall_guard_moves": f"""BEFORE INSERT ON migrations FOR EACH ROW
IF NEW.migration_type = 'evacuation' THEN
    IF EXISTS (SELECT 1 FROM services WHERE host = NEW.source_compute AND {_IS_HELD}) THEN {_REFUSE}; END IF;
END IF""",
}
_PATIENCE = "SET SESSION lock_wait_timeout = 5;"  # nova's own queries would queue behind a change that waits.


def guard(databases: LiveDatabases, hosts: Collection[str]) -> None:
    """Has a deletion on these hosts wait for them, and an evacuation fail."""
    services = f"services WHERE {_COMPUTES} AND {among('host', hosts)}"
    guarded = {name: databases.having("trigger", name) for name in _TRIGGERS}
    for cell in databases.of("nova"):
        if databases.server.select(["host"], f"{services} LIMIT 1", cell):
            # `cancelled_at` is the service's `report_count` when the hand-back was cancelled.
            script = [f"CREATE TABLE IF NOT EXISTS {_TABLE} (id INT PRIMARY KEY, cancelled_at INT);"]
            script += [f"REPLACE INTO {_TABLE} SELECT id, NULL FROM {services};\n"]
            lacking = (name for name in _TRIGGERS if cell not in guarded[name])
            script += [f"DELIMITER //\nCREATE TRIGGER {name} {_TRIGGERS[name]}//\nDELIMITER ;\n" for name in lacking]
            _run(databases, cell, script, "guarding the held hosts' VMs")


def release(databases: LiveDatabases, hosts: Collection[str]) -> None:
    """Ends that for these hosts. With a cell's last one, the triggers and their table go."""
    _end(databases, among("host", hosts))


def cancel(databases: LiveDatabases) -> None:
    """Ends it for the hosts that have reported since an earlier cancel. The others' daemons may still be held."""
    _end(databases, "(report_count > cancelled_at) IS TRUE")
    for cell in databases.having("table", _TABLE):
        change = f"UPDATE {_TABLE} JOIN services USING (id) SET cancelled_at = report_count;"
        _run(databases, cell, [change], "noting the cancel")


def _end(databases: LiveDatabases, has_passed: str) -> None:
    kept, what = f"deleted = 0 AND NOT ({has_passed})", "ending the guard on hosts that have passed"
    for cell in databases.having("table", _TABLE):
        if databases.server.select(["host"], f"{_TABLE} JOIN services USING (id) WHERE {kept} LIMIT 1", cell):
            _run(databases, cell, [f"DELETE h FROM {_TABLE} h JOIN services USING (id) WHERE NOT ({kept});"], what)
        else:
            drops = [f"DROP TRIGGER IF EXISTS {name};" for name in _TRIGGERS]
            _run(databases, cell, [*drops, f"DROP TABLE {_TABLE};"], what)


def vouch(databases: LiveDatabases) -> None:
    """Has the hosts that await their turn seem up for another minute, so that nothing fences them."""
    change = f"UPDATE services SET last_seen_up = UTC_TIMESTAMP() WHERE {_COMPUTES} AND {HAS_MARK};"
    for cell in databases.of("nova"):
        _run(databases, cell, [change], "keeping the held hosts up")


def _run(databases: LiveDatabases, cell: str, statements: list[str], what: str) -> None:
    databases.server.execute([*sql.SESSION, _PATIENCE, f"USE {sql.name(cell)};\n", *statements], what)
