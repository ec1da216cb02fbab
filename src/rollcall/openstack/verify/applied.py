"""Whether a server has had a verified repair. Its transaction adds a user to placement, which nothing reads."""

import hashlib
from collections.abc import Iterable

from rollcall.backup.verdict import Stamp
from rollcall.database.mysql.client import Server
from rollcall.model.errors import BadInput, Refused
from rollcall.openstack.repair import sql


def stamp_for(database: str, statements: Iterable[str]) -> Stamp:
    return Stamp(database, f"rollcall-repair-{hashlib.sha256(''.join(statements).encode()).hexdigest()}")


def stamping(stamp: Stamp) -> list[str]:
    script = sql.Script()
    script.about("By this the hand-back knows that the repair has been applied")
    sql.Writer(script, stamp.database).insert("users", {"created_at": sql.NOW, "external_id": stamp.name})
    return script.lines


def require_applied(server: Server, stamp: Stamp) -> None:
    source = f"{sql.name(stamp.database)}.users WHERE external_id = {sql.literal(stamp.name)}"
    try:
        is_applied, evidence = bool(server.select(["external_id"], source)), []
    except BadInput as error:
        is_applied, evidence = False, [str(error)]
    if not is_applied:
        raise Refused(
            "the database server does not show that this repair has been applied. Nothing was released.",
            code="database-differs",
            evidence=evidence,
            next_step="Apply its verified.sql to the restored dump. --defaults-file says how to reach the server.",
        )
