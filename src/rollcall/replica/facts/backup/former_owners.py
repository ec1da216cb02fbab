"""Whose a volume was by a standby's earlier backups. The next one may lack its VM, its attachment or its own row."""

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.rows import VolumeRow
from rollcall.model.tables import COLUMNS
from rollcall.replica.columns.column import view
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows.chains import Flags, within


def after(facts: Facts, new: Columns) -> dict[str, list[str]]:
    """Returns, by volume, the projects of the VMs that had it by earlier backups.

    Ask before `new` takes the backup's place. Each is kept while its volume exists and names no project.
    """
    old, claims, found = facts.backup.columns, facts.claims, dict[str, set[str]]()
    dropped = {
        table: old.rows(table, np.flatnonzero(~within(view(old.keys[table]), view(new.keys[table]))))
        for table in ("vms", "attachments")
    }
    uses = [row[:2] for row in dropped["attachments"]]
    for use in (each for row in dropped["vms"] for each in claims.children_of("attachments", row[0])):
        uses += [last.row[:2] for last in claims.find("attachments", use.row[:1])[-1:]]
    for volume, vm in uses:
        if projects := {row.project for row in facts.backup.find("vms", (vm,))} - {""}:
            found.setdefault(claims.names.own("volumes", (volume,))[0], set()).update(projects)
    known = facts.state.backup.former_owners | {volume: sorted(projects) for volume, projects in found.items()}
    return {volume: known[volume] for volume in sorted(known) if _is_needed(facts, new, volume)}


def projects_after(facts: Facts, new: Columns) -> dict[str, str]:
    """Returns, as `after` does, the projects that the volumes' own earlier rows gave, under each id that a node may
    have for one."""
    old, known = facts.backup.columns, dict(facts.state.backup.former_projects)
    owned, attributes = [COLUMNS["volumes"].index(name) for name in ("volume", "project")], len(COLUMNS["volumes"])

    def changed(columns: list[int], among: Flags) -> list[VolumeRow]:
        numbers = np.flatnonzero(among & ~within(old.hashes("volumes", columns), new.hashes("volumes", columns)))
        return [row for row in map(VolumeRow._make, sorted(old.rows("volumes", numbers))) if row.project]

    stored_as = {volume: facts.claims.names.all(volume)[1:] for volume, _ in facts.state.backup.stored_as}
    texts, places = old.values("volumes", attributes)
    is_moved = np.array(["backend_id" in text for text in texts], np.bool_)[places]
    for row in changed(owned, np.ones_like(is_moved)):
        known[facts.claims.names.own("volumes", row[:1])[0]] = row.project
        known |= dict.fromkeys(stored_as.get(row.volume, ()), row.project)
    for row in changed([*owned, attributes], within(view(old.keys["volumes"]), hash_keys(list(zip(stored_as))))):
        known |= dict.fromkeys(stored_as.get(row.volume, ()), row.project)  # Its path may lead elsewhere now.
    for row in changed([*owned, attributes], is_moved):
        known[attribute(row, "backend_id") or row.volume] = row.project
    return {volume: known[volume] for volume in sorted(known) if _is_needed(facts, new, volume)}


def _is_needed(facts: Facts, new: Columns, volume: str) -> bool:
    rows = [*map(VolumeRow._make, new.find("volumes", (volume,)))]
    rows += (each.row for each in facts.claims.current("volumes", (volume,)))
    return bool(rows) and not any(row.project for row in rows)
