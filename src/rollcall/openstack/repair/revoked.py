"""SQL that revokes again what binary logs show to have been revoked in keystone and glance since the dump.

Each statement ends in its conditions. None gives anyone a role, a credential or an image that the logs do not.
"""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from rollcall.backup.openstack.dump.databases import Database, Databases
from rollcall.backup.openstack.schema import Record
from rollcall.model.errors import BadInput
from rollcall.openstack.repair.sql import NOW, Columns, condition, literal, name, one_line

_SIGNATURES = {"keystone": "local_user", "glance": "image_members"}
_ASSIGNMENT = "type actor_id target_id role_id inherited"
_SWITCHED = {"active", "deactivated"}
_DELETED: Columns = {"deleted": 1, "deleted_at": NOW}


class _Table(NamedTuple):
    service: str
    table: str
    key: str  # Its columns.
    ending: Columns | None = None  # What ends a row that others may refer to by now. Without it, the row is deleted.
    ended: str = ""  # The column that shows a row to have ended: by `0` if it is `enabled`, else by any other value.
    copied: tuple[str, ...] = ()  # Sets of columns. Each takes the logs' values, unless it has been set since.


_TABLES = (
    _Table("keystone", "assignment", _ASSIGNMENT),
    _Table("keystone", "system_assignment", _ASSIGNMENT),
    _Table("keystone", "user_group_membership", "user_id group_id"),
    _Table("keystone", "implied_role", "prior_role_id implied_role_id"),
    _Table("keystone", "application_credential", "id"),
    _Table("keystone", "access_token", "id"),
    _Table("keystone", "credential", "id", copied=("encrypted_blob key_hash",)),
    _Table("keystone", "trust", "id", {"deleted_at": NOW}, "deleted_at"),
    *(_Table("keystone", each, "id", {"enabled": 0}, "enabled") for each in ("user", "project", "identity_provider")),
    _Table("glance", "image_members", "id", _DELETED, "deleted"),
    _Table("glance", "images", "id", {**_DELETED, "status": "deleted"}, "deleted", ("visibility", "status")),
)


class _User(Record, frozen=True):
    table = "local_user"
    id: str
    user_id: str


class _Password(Record, frozen=True):
    table = "password"
    local_user_id: str
    created_at_int: str
    created_at: str
    password_hash: str
    self_service: str
    expires_at: str
    expires_at_int: str


class _Event(Record, frozen=True):
    """keystone refuses the tokens that match it."""

    table = "revocation_event"
    issued_before: str
    revoked_at: str
    expires_at: str = ""
    domain_id: str = ""
    project_id: str = ""
    user_id: str = ""
    role_id: str = ""
    trust_id: str = ""
    consumer_id: str = ""
    access_token_id: str = ""
    audit_id: str = ""
    audit_chain_id: str = ""


def _kind(of: _Table) -> type[Record]:
    columns = [(column, str) for column in " ".join((of.key, of.ended, *of.copied)).split()]
    return msgspec.defstruct(of.table, columns, bases=(Record,), namespace={"table": of.table})  # type: ignore[return-value]


_KINDS = {each.table: _kind(each) for each in _TABLES}
KINDS: tuple[type[Record], ...] = (*_KINDS.values(), _User, _Password, _Event)


def revocations(before: Databases, after: Databases) -> tuple[list[str], list[str]]:
    """Returns the statements, and the services that the dumps do not both have."""
    changes, lacking = list[str](), list[str]()
    for service, signature in _SIGNATURES.items():
        olds, news = ({each.name: each for each in side.having(signature)} for side in (before, after))
        lacking += [service] * (not olds.keys() & news.keys())
        for old, new in ((olds[each], news[each]) for each in sorted(olds.keys() & news.keys())):
            if missing := sorted(old.batches.keys() - new.batches.keys()):  # All its rows would seem revoked.
                problem = one_line(f"the replayed dump lacks the table {missing[0]} of {old.name}")
                raise BadInput(problem, next_step="Give a dump of every table, made without --force.")
            for table in (each for each in _TABLES if each.service == service):
                changes += _of_rows(table, old, new)
            changes += [*_of_passwords(old, new), *_of_tokens(old, new)]
    return changes, lacking


def _of_rows(table: _Table, old: Database, new: Database) -> Iterator[str]:
    target, keys = f"{name(old.name)}.{name(table.table)}", table.key.split()
    then, now = (
        {tuple(row[key] for key in keys): row for row in map(msgspec.structs.asdict, side.rows(_KINDS[table.table]))}
        for side in (old, new)
    )

    def has_ended(row: dict[str, str]) -> bool:
        return row[table.ended] == "0" if table.ended == "enabled" else row.get(table.ended, "") not in ("", "0")

    for key, row in then.items():
        where: Columns = {each: row[each] for each in keys}
        if key not in now and not table.ending:
            yield f"DELETE FROM {target} WHERE {condition(where)}"
        elif table.ending and (key not in now or has_ended(now[key])):
            yield from [_update(target, table.ending, where)] * (not has_ended(row))
        else:
            for columns in table.copied:
                changed: Columns = {each: now[key][each] for each in columns.split() if now[key][each] != row[each]}
                # Any other status follows the image's data, which is not merged.
                if changed and (columns != "status" or {row["status"], now[key]["status"]} == _SWITCHED):
                    yield _update(target, changed, {**where, **{each: row[each] for each in changed}})


def _update(target: str, values: Columns, where: Columns) -> str:
    changes = ", ".join(f"{name(column)} = {literal(value)}" for column, value in values.items())
    return f"UPDATE {target} SET {changes} WHERE {condition(where)}"


def _of_passwords(old: Database, new: Database) -> Iterator[str]:
    """Yields what makes each newer password current, and ends the tokens that the revoked one has been used for.

    An administrator's later reset stays. A user's own later change does not, since the revoked password allowed it.
    """
    then, now = (_current_passwords(side) for side in (old, new))
    passwords, events = (f"{name(old.name)}.{each}" for each in ("password", "revocation_event"))
    for user in old.rows(_User):
        if not (logged := now.get(user.id)) or user.id not in then:
            continue
        if int(logged.created_at_int) < int(then[user.id].created_at_int):
            raise BadInput("the replayed dump is older than the dump", next_step="Give the newer one as --replayed.")
        if logged.password_hash != then[user.id].password_hash:
            own = f"{passwords} WHERE local_user_id = {literal(user.id)}"
            reset = f"{own} AND NOT self_service AND created_at_int > {int(logged.created_at_int)}"
            if_due = f"FROM DUAL WHERE EXISTS (SELECT 1 FROM {own}) AND NOT EXISTS (SELECT 1 FROM {reset})"
            event = {"user_id": literal(user.user_id), "issued_before": NOW.sql, "revoked_at": NOW.sql}
            row = {column: literal(value or None) for column, value in msgspec.structs.asdict(logged).items()}
            row["created_at_int"] = f"(SELECT MAX(created_at_int) + 1 FROM {own})"  # keystone takes the highest.
            for table, values in ((events, event), (passwords, row)):
                yield f"INSERT INTO {table} ({', '.join(values)}) SELECT {', '.join(values.values())} {if_due}"


def _of_tokens(old: Database, new: Database) -> Iterator[str]:
    known = set(old.rows(_Event))
    for event in (each for each in new.rows(_Event) if each not in known):
        row = {column: literal(value) for column, value in msgspec.structs.asdict(event).items() if value}
        target = f"{name(old.name)}.{_Event.table} ({', '.join(row)})"
        yield f"INSERT INTO {target} SELECT {', '.join(row.values())} FROM DUAL WHERE TRUE"


def _current_passwords(keystone: Database) -> dict[str, _Password]:
    return {row.local_user_id: row for row in sorted(keystone.rows(_Password), key=lambda row: int(row.created_at_int))}
