"""Giving a standby its backup. It is safe to repeat, and the last backup stays until this one is whole."""

import time
from collections.abc import Sequence
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from rollcall.client import Client, rebuild
from rollcall.client.upload import Upload
from rollcall.common.display import clock, one_line
from rollcall.model.blocks import decode, unpack
from rollcall.model.errors import BadInput, Refused
from rollcall.model.requests import MAX_EVIDENCE, MAX_TEXT, NoteTrial

if TYPE_CHECKING:
    from rollcall.backup import Backup

CLOCKS_APART_S = 300


def written_at(paths: Sequence[Path], *, takes_any_dump: bool = False) -> float:
    """Of the oldest of a backup's tables and dumps. A copy has a new file's date, but a dump may tell its own."""
    from rollcall.backup.folder import Contents
    from rollcall.database.dates import latest_date

    contents = Contents(takes_any_dump=takes_any_dump)
    for path in paths:
        contents.add(path)
    if not (files := [*contents.dumps, *(path for _, path in contents.tables)]):
        raise BadInput("a standby needs a backup with at least one table")
    return min(*(path.stat().st_mtime for path in files), *map(latest_date, contents.dumps), inf)


def stand_by(client: Client, backup: "Backup", taken_at: float, terms: rebuild.Terms = rebuild.USUAL) -> None:
    """`taken_at` is a Unix time. This needs no signing key."""
    if not 0 < taken_at < time.time() + CLOCKS_APART_S:
        raise BadInput(
            f"the backup cannot be of {clock(taken_at) or 1970}", next_step="Check the clocks, or give --taken-at."
        )
    hosts = [row[0] for row in rebuild.listed_hosts(backup)]
    order = rebuild.unsigned_order(terms, backup.id, len(backup.blocks), backup.epoch, hosts)
    order = replace(order, standby=True, taken_at=taken_at, rows=backup.rows, is_a_dump=backup.is_a_dump)
    vms = decode(block for block in backup.blocks if "vms" in unpack(block).tables).get("vms", [])
    order = replace(order, has_disabled=backup.has_disabled, vm_sample=rebuild.sample([row[0] for row in vms]))
    rebuild.begin(client, client.status(allow_stale=False), None, order, terms.roster)
    if (status := client.status(allow_stale=False)).next_backup == backup.id:
        with Upload(client, min(len(backup.blocks), rebuild.UPLOADS_AT_ONCE)) as lanes:
            lanes.send(backup.id, backup.blocks, status.next_backup_missing)
    if (status := client.status(allow_stale=False)).next_backup == backup.id and status.next_backup_lacks:
        raise Refused(
            "This backup lacks rows that are in use, and that no agent reports. So the standby keeps the last one.",
            code="shrunken-backup",
            evidence=status.next_backup_lacks,
            next_step="Check the database and the backup job. If the backup is right, add --trust-backup.",
        )
    if status.backup != backup.id:
        raise Refused("Another backup has taken this one's place.", code="other-backup")


def trial_note(verified: bool, summary: str, evidence: list[str], *, has_gaps: bool = False) -> NoteTrial:
    """Returns how a trial of the repair has ended, as the store takes it."""
    summary, *evidence = (one_line(line)[:MAX_TEXT] for line in (summary, *evidence[:MAX_EVIDENCE]))
    return NoteTrial(verified=verified, summary=summary, evidence=evidence, has_gaps=has_gaps)
