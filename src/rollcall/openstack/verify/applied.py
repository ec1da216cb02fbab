"""The stamp of a verified repair. Its transaction adds a user to placement, which nothing reads."""

import hashlib
from collections.abc import Iterable

from rollcall.database.applied import Stamp
from rollcall.openstack.repair import sql


def stamp_for(database: str, statements: Iterable[str]) -> Stamp:
    return Stamp(database, f"rollcall-repair-{hashlib.sha256(''.join(statements).encode()).hexdigest()}")


def stamping(stamp: Stamp) -> list[str]:
    script = sql.Script()
    script.about("By this the hand-back knows that the repair has been applied")
    sql.Writer(script, stamp.database).insert("users", {"created_at": sql.NOW, "external_id": stamp.name})
    return script.lines
