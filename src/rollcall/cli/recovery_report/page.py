"""Asks the store for what the report needs, and fills in the template."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any

import jinja2

from rollcall.cli.recovery_report.counts import MAX_LISTED, Counts, count
from rollcall.client import Client
from rollcall.common.display import clock, plain
from rollcall.export.archive import Archive
from rollcall.export.staging import staged_file
from rollcall.export.tables import tables_of
from rollcall.export.threads import read_ahead
from rollcall.model.errors import Refused
from rollcall.model.requests import QueueQuery
from rollcall.model.views import AuditRecord, Diff

SIGNATURE = b"<!doctype html>\n<!-- Rollcall recovery report"
ALL_RECORDS = 100_000
NOUNS = {
    "hosts": "Hosts",
    "subnets": "Subnets",
    "vms": "VMs",
    "ports": "Ports",
    "ips": "Addresses",
    "volumes": "Volumes",
    "attachments": "Attachments",
}


def write(client: Client, out: Path) -> int:
    """Returns the log position of its counts. Only an earlier report is ever replaced."""
    with staged_file(out, SIGNATURE) as staged:
        facts = _gather(client)
        staged.write_text(_render(facts), "utf-8")
    return int(facts["index"])


def _count_export(client: Client) -> tuple[int, dict[str, Counts]]:
    archive = Archive(read_ahead(client.export()))
    counts = {table.name: count(table) for table in tables_of(archive) if table.name in NOUNS}
    return archive.manifest.index, counts


def _gather(client: Client) -> dict[str, Any]:
    status = client.status(allow_stale=False)
    if status.phase == "empty":
        raise Refused("there is nothing to report yet", code="not-rebuilt", next_step="Run `rollcall rebuild`.")
    with ThreadPoolExecutor() as pool:
        export, diff, queue, losses = (
            pool.submit(_count_export, client),
            pool.submit(client.diff, "", 0),
            pool.submit(client.queue_page, QueueQuery(limit=MAX_LISTED)),
            pool.submit(client.losses),
        )
        facts: dict[str, Any] = {
            "status": status,
            "unfinished_scopes": sorted((s for s in client.scopes() if s.state != "complete"), key=lambda s: s.state),
            "decisions": client.audit("decision", ALL_RECORDS),
            "refusals": _by_sender(client.audit("refused-command", ALL_RECORDS)),
            "queue": queue.result(),
            "diff": diff.result(),
            "losses": losses.result(),
            "projects": _busiest_first(diff.result()),
        }
        facts["index"], facts["tables"] = export.result()
    last = client.status(allow_stale=False)
    facts["changing"] = (last.changed_index, last.hosts) != (status.changed_index, status.hosts)
    return facts


def _busiest_first(diff: Diff) -> list[tuple[str, dict[str, int]]]:
    return sorted(diff.projects.items(), key=lambda item: (-sum(item[1].values()), item[0]))


def _by_sender(records: list[AuditRecord]) -> list[tuple[tuple[str, str], int]]:
    senders = Counter[tuple[str, str]]()
    for record in records:
        senders[record.who, record.why] += record.count
    return senders.most_common()


@cache
def templates() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("rollcall.cli.recovery_report", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        finalize=lambda value: f"{value:,}" if type(value) is int else plain(value) if type(value) is str else value,
    )
    environment.filters["clock"] = clock
    return environment


def _render(facts: dict[str, Any]) -> str:
    return templates().get_template("report.html.jinja").render(facts, nouns=NOUNS, now=time.time())
