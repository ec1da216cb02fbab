"""Whose a volume is. It holds its owner's data, so it goes to no other project unless the request says so."""

from rollcall.model.requests import Provision
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.facts import Facts


def _project_of(facts: Facts, table: str, id: str) -> set[str]:
    """By its last report. If that names none, every one that the backup gives it."""
    reported = [claim.row for claim in facts.claims.current(table, (id,)) or facts.claims.find(table, (id,))[-1:]]
    listed = facts.backup.find(table, (id,))
    reported = blanks.naming_owners(reported, listed)
    return {row.project for row in reported} - {""} or {row.project for row in listed} - {""}


def of_volume(facts: Facts, volume: str) -> list[str]:
    """Several if its records disagree. One that names no project is that of the VM which had it last."""
    key = facts.claims.names.own("volumes", (volume,))
    if named := _project_of(facts, "volumes", key[0]):
        return sorted(named)
    rows = [claim.row for claim in facts.claims.find("attachments", key)[-1:]] or facts.backup.find("attachments", key)
    return sorted({project for row in rows for project in _project_of(facts, "vms", row.vm)})


def may_have(request: Provision, owners: list[str]) -> bool:
    if request.volume_project:
        return not owners or request.volume_project in owners
    return not owners or owners == [request.project or owners[0]]


def project_for(request: Provision, owners: list[str]) -> str:
    """The new VM's."""
    return request.project or request.volume_project or next(iter(owners), "")
