"""Commands that show the whole: status, hosts, scopes, the queue and the audit log."""

import math
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, Literal

import typer
from msgspec.structs import replace

from rollcall.cli.common import ConfigOption, Exit, JsonOption, color_of, connect, console, print_json, print_table, say
from rollcall.client import Client
from rollcall.common.display import clock
from rollcall.model.commands import command
from rollcall.model.errors import BadInput
from rollcall.model.requests import Like, QueueQuery
from rollcall.model.views import HostView, QueueItem, QueuePage, Status

QUEUE_PAGE = 50


def counts(by_name: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in by_name.items() if count) or "none"


def some(names: Sequence[str], shown: int) -> str:
    """The store cuts such lists short too, so there is no telling how many more there are."""
    return ", ".join(names[:shown]) + (", ..." if names[shown:] else "")


def print_status(status: Status) -> None:
    replica = status.replica
    if status.stale:
        say("STALE: no quorum confirmed this. It is one replica's memory.", color="red", bold=True)
    saved = status.backup_parts - len(status.backup_missing)
    expected, fenced = status.hosts.get("expected", 0), status.hosts.get("fenced", 0)
    by_status = {name: count for name, count in status.hosts.items() if name not in ("expected", "fenced")}
    # Several agents report each subnet and address, so those counts would be taken for more than there are.
    main = {table: status.rows.get(table, 0) for table in ("vms", "ports", "volumes")}
    leader = "no leader" if replica.leader is None else f"leader {replica.leader}"
    working = replica.replicas - len(replica.silent) - len(replica.unready)
    lines = {
        "Phase": status.phase,
        "Cloud": "" if status.phase == "standby" else status.cloud,
        "Scopes": "" if status.phase == "standby" else counts(status.scopes),
        "Hosts": f"{expected:,} expected, {fenced:,} fenced; {counts(by_status)}",
        "Reported": f"{sum(status.rows.values()):,} rows" + (f", with {counts(main)}" if any(main.values()) else ""),
        "In doubt": counts(
            {"in conflict": status.conflicts, "moving": status.moving, "being provisioned": status.provisioning}
        ),
        "Backup": f"{status.backup[:12]}, {saved} of {status.backup_parts} parts saved" if status.backup else "none",
        "Era": status.era,
        "Generation": f"{status.generation}, signed {clock(status.generation_signed_at)}"
        if status.generation
        else "none",
        "Gateways": str(status.gateways),
        "Replica": f"{replica.replica} ({replica.role}); {leader}, term {replica.term}, index {status.index:,}",
        "Replicas": f"{working} of {replica.replicas} working; {replica.can_fail} more can fail"
        if replica.replicas and not status.stale
        else "",
        "Members": replica.change_waits_for and f"being changed; that waits for {replica.change_waits_for}",
        "Waiting for": replica.waiting_for,
    }
    for label, value in lines.items():
        if value:
            say(f"{label:12}{value}", color=color_of(value))
    if status.phase == "standby":
        say("Nothing opens until a rebuild. `rollcall readiness` says what would.")
    for wait in status.waits:
        say(wait)
    for notice in status.notices:
        say(f"! {notice}", color="yellow")


def with_scopes(client: Client, status: Status) -> Status:
    """In a large cloud, the scopes are counted a moment after it has settled."""
    while status.settled and status.scopes_behind and not status.stale:
        time.sleep(0.05)
        status = client.status()
    return status


def status(
    watch: Annotated[bool, typer.Option("--watch", "-w", help="Show it again every 2 s.")] = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show how far the rebuild has come. Without a quorum it shows one replica's memory, and exits with 5."""
    client, show = connect(config), print_json if json else print_status
    show(current := with_scopes(client, client.status()))
    while watch:
        time.sleep(2)
        current = client.status()
        if not json:
            console().clear()
        show(current)
    if current.stale:
        raise typer.Exit(Exit.UNAVAILABLE)


def _load(host: HostView) -> tuple[object, ...]:
    """Blank where there is no current report: a 0 would say that a silent host is empty."""
    known = host.kind == "hypervisor" and host.status in ("reported", "covered")
    return (host.vms, host.free_vcpus, host.free_ram_mb) if known else ("", "", "")


def hosts(
    status: Annotated[
        Literal["silent", "blind", "declined", "clone", "connected", "reported", "covered", "retired"] | None,
        typer.Option(help="Only those with this status."),
    ] = None,
    rack: Annotated[str | None, typer.Option(help="Only those in this rack.")] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """List the expected hosts."""
    found = [host for host in connect(config).hosts() if status in (None, host.status) and rack in (None, host.rack)]
    if json:
        return print_json(found)
    print_table(
        ["host", "kind", "rack", "status", "guard", "vms", "free vcpus", "free ram_mb", "version", "detail"],
        (
            [
                *(host.host, host.kind, host.rack, host.status),
                "attested" if host.attested else "fenced" if host.fenced else "",
                *_load(host),
                *(host.version, host.detail),
            ]
            for host in found
        ),
    )


def scopes(
    state: Annotated[Literal["blocked", "open", "complete"] | None, typer.Option(help="Only these.")] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """List the racks, storage nodes, subnets and the cloud, and whom each waits for."""
    found = [scope for scope in connect(config).scopes() if state in (None, scope.state)]
    if json:
        return print_json(found)
    rows = ([scope.scope, scope.state, scope.because, some(scope.waiting_for, 2)] for scope in found)
    print_table(["scope", "state", "because", "waiting for"], rows)


def _not_in_queue(status: Status, page: QueuePage) -> str:
    """Why a short queue may not mean that all is well."""
    if status.phase == "empty":
        return "No rebuild has been ordered. Next: rollcall rebuild --observe --backup BACKUP"
    if not status.settled:
        return "The rebuild has not settled, so this will change."
    young = status.conflicts + status.moving - page.troubles
    return f"Conflicts or moves that may yet clear by themselves: {young:,}. Look again soon." if young > 0 else ""


def _owners(item: QueueItem) -> str:
    more = f" and {len(item.projects) - 3:,} more" * (len(item.projects) > 3)
    said = {"Item": item.key, "Customers:": ", ".join(item.projects[:3]) + more}
    said |= {"Assigned to": item.assignee, "Note:": item.note}
    return " | ".join(f"{label} {text}" for label, text in said.items() if text)


def _write_sheet(path: Path, found: QueuePage) -> None:
    from rollcall.cli import worksheet

    if path.exists():
        raise BadInput(f"{path} exists, and may hold somebody's decisions", next_step="Name another file.")
    if found.total > len(items := found.items):
        raise BadInput(f"the queue has over {len(items):,} items", next_step="Choose some with --like or --project.")
    worksheet.write(path, items)
    say(
        f"Wrote {len(items):,} items to {path}. Put a side's letter in `keep`, and save it as CSV in UTF-8.",
        stderr=True,
    )
    say(f"Next: {command('plan', 'choices', str(path))}", stderr=True)


def queue(
    like: Annotated[
        Literal[Like, "racks"] | None, typer.Option(metavar="CLASS", help="Each conflict or rack of a group by itself.")
    ] = None,
    key: Annotated[str, typer.Option("--item", help="Only this one.")] = "",
    project: Annotated[str, typer.Option(help="Only those that affect this customer.")] = "",
    assignee: Annotated[str, typer.Option(help="Only those that this person works on.")] = "",
    csv: Annotated[Path | None, typer.Option(dir_okay=False, help="Write them all to a file, to fill in.")] = None,
    page: Annotated[int | None, typer.Option(min=1, max=10**6, help=f"Of {QUEUE_PAGE} items each.")] = None,
    config: ConfigOption = None,
    json: Annotated[
        bool, typer.Option("--json", help="Print JSON: every item, or with --page or --like a page.")
    ] = False,
) -> None:
    """Show the decisions that are left to you, grouped by cause, with what would reopen most first."""
    from rollcall.client.calls import SURVEY_S

    client = connect(config)
    current = client.status(allow_stale=False)
    client.timeout_s = SURVEY_S  # There is a quorum, so a long wait means a large cloud.
    wanted = QueueQuery(like=like or "", item=key, project=project, assignee=assignee, limit=100_000)
    given = {"--like": like, "--item": key, "--project": project, "--assignee": assignee}
    words = [word for option, value in given.items() if value for word in (option, value)]
    if csv:
        return _write_sheet(csv, client.queue_page(replace(wanted, apart=True)))
    if json and not (page or words):
        return print_json(client.queue())
    page = page or 1
    found = client.queue_page(replace(wanted, limit=QUEUE_PAGE, offset=(page - 1) * QUEUE_PAGE))
    if json:
        return print_json(found)
    print_queue(current, found, page, words)


def print_queue(current: Status, found: QueuePage, page: int = 1, words: Sequence[str] = ()) -> None:
    """Prints a page of the queue. `words` are the options that have chosen its items."""
    for number, item in enumerate(found.items[:QUEUE_PAGE], (page - 1) * QUEUE_PAGE + 1):
        say(f"{number}. {item.title}", bold=True)
        say(f"   {_owners(item)}")
        for line in item.evidence:
            say(f"   {line}")
        if item.blocks:
            say(f"   Holds up: {some(item.blocks, 3)}")
        for line in item.commands:
            say(f"     {line}", color="cyan")
        say()
    say(f"{found.total:,} to decide." if found.total else "Nothing to decide.")
    if page < (pages := math.ceil(found.total / QUEUE_PAGE)):
        say(f"This is page {page:,} of {pages:,}. Next: {command('queue', *words, '--page', str(page + 1))}")
    if not words and (caveat := _not_in_queue(current, found)):
        say(caveat, color="yellow")


def audit(
    kind: Annotated[
        Literal["decision", "members", "provision", "refused-command", "turned-away"] | None, typer.Option()
    ] = None,
    limit: Annotated[int, typer.Option(min=1, max=100_000, help="How many of the newest records.")] = 100,
    until: Annotated[int, typer.Option(min=0, metavar="INDEX", help="Only those up to this log index.")] = 0,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show who decided or provisioned what, the commands that agents refused, and callers that were turned away."""
    records = connect(config).audit(kind or "", limit, until)
    if json:
        return print_json(records)
    rows = ([clock(record.at), record.kind, record.who, record.count, record.why, record.what] for record in records)
    print_table(["time", "kind", "who", "count", "why", "what"], rows)  # The longest goes last.
    if len(records) >= limit:
        say(f"For earlier records, raise --limit or add --until {records[0].index}.", stderr=True)
