"""Whose a row is. Ports, addresses and attachments are their VM's project's. In any doubt it is nobody's."""

from collections.abc import Mapping

from rollcall.model.tables import Tables, row_fields
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.deeds import Subject
from rollcall.replica.facts.facts import Facts

Fields = Mapping[str, str]
REFERENCES = {"vm": "vms", "port": "ports", "volume": "volumes"}
_PARENT = {"ports": "vm", "ips": "port", "attachments": "vm", "exports": "volume"}


def _seen_project(fields: Fields) -> str:
    return "" if "project" in fields.get("unseen", "").split() else fields.get("project", "")


class Owners:
    """As the machines have it, or if `listed` as the backup does. Either falls back on the other."""

    def __init__(self, facts: Facts, *, listed: bool = False) -> None:
        self._facts, self._listed = facts, listed
        self._known: dict[tuple[str, str], str] = {}

    def of_row(self, table: str, fields: Fields) -> str:
        """Returns the project that owns a row with these fields, or an empty text."""
        if column := _PARENT.get(table):
            return self.of(column, fields.get(column, ""))
        return _seen_project(fields) or self.of(column := table.removesuffix("s"), fields.get(column, ""))

    def of(self, column: str, id: str) -> str:
        """Returns the project of the VM, port or volume with this id, or an empty text."""
        if id and (column, id) not in self._known:
            table, claims = REFERENCES[column], self._facts.claims
            reported = [claim.row for claim in claims.current(table, (id,)) or claims.find(table, (id,))[-1:]]
            listed = self._facts.backup.find(table, (id,))
            reported = reported if table == "ports" else blanks.naming_owners(reported, listed)
            sides = [reported, listed][:: -1 if self._listed else 1]
            found = ({self.of("vm", r.vm) if table == "ports" else r.project for r in rows} - {""} for rows in sides)
            projects = next(filter(None, found), set[str]())
            self._known[column, id] = projects.pop() if len(projects) == 1 else ""
        return self._known.get((column, id), "")


def touched(facts: Facts, rows: Tables) -> list[Subject]:
    """Returns the customers' resources that a plan's step on these rows touches.

    An attachment may join one customer's VM to another's volume.
    """
    owners = Owners(facts)
    table = next((table for table in ("vms", "ports", "attachments", "ips", "exports") if rows.get(table)), "")
    if not table:
        return []
    fields = row_fields(table, rows[table][0])
    project = owners.of_row(table, fields)
    if table == "vms":
        listed = (row.name for row in facts.backup.find("vms", (fields["vm"],)) if row.project == project)
        name = fields["name"] if _seen_project(fields) else next(listed, fields["name"])
        return [Subject(project, "vm", fields["vm"], name, fields["power"])]
    if table == "attachments" and (other := owners.of("volume", fields["volume"]) or project) != project:
        return [Subject(project, "vm", fields["vm"]), Subject(other, "volume", fields["volume"])]
    if table == "attachments":
        return [Subject(project, "volume", fields["volume"], detail=f"VM {fields['vm']}")]
    if table == "exports":
        return [Subject(project, "volume", fields["volume"])]
    return [Subject(project, "port", fields["port"]) if table == "ports" else Subject(project, "ip", fields["ip"])]
