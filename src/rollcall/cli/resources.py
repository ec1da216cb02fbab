"""Commands that show resources: one, many, or what changed."""

import gc
import shutil
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from typing import TYPE_CHECKING, Annotated, Literal

import typer
from msgspec.json import encode
from msgspec.structs import replace

from rollcall.cli.common import ConfigOption, JsonOption, color_of, connect, print_json, print_table, say
from rollcall.cli.overview import some
from rollcall.common.display import clock
from rollcall.model.addresses import canonical_ip
from rollcall.model.commands import command
from rollcall.model.errors import BadInput
from rollcall.model.requests import MAX_TEXT, Filter, Kind, Ref
from rollcall.model.views import MAX_FOUND, ClaimView, Difference, Listing, Reading, ScopeState, State

if TYPE_CHECKING:
    from rollcall.client import Client

SUGGESTIONS = 5
DISPUTED = "(disputed)"
PAGE_ROWS = 20_000
_HEADINGS = ("kind", "id", "within", "state", "reason", "host")
_MAIN_FIELDS: dict[Kind, tuple[str, ...]] = {
    "vm": ("name", "power", "project", "vcpus", "ram_mb"),
    "port": ("mac", "vm", "network"),
    "ip": ("port", "shared"),
    "volume": ("size_gb", "project", "multiattach"),
    "attachment": ("device", "features"),
    "host": ("rack", "vcpus", "ram_mb"),
    "subnet": ("cidr", "network", "registrar", "racks"),
}
Reason = Literal["conflict", "moving", "unreachable", "unconfirmed"]
KindArgument = Annotated[Kind, typer.Argument(help="What it is.")]
IdArgument = Annotated[str, typer.Argument(help="Its id. For an ip, the address; for an attachment, the VM.")]
SubnetOption = Annotated[str, typer.Option(help="An ip's subnet.")]
VolumeOption = Annotated[str, typer.Option(help="An attachment's volume.")]
Limit = Annotated[int, typer.Option(min=1, max=100_000, help="Show at most this many.")]


def make_ref(kind: Kind, id: str, subnet: str = "", volume: str = "") -> Ref:
    if (kind == "ip") != bool(subnet):
        next_step = "`rollcall search ADDRESS` shows which subnets have an address."
        raise BadInput("an ip needs --subnet, and nothing else takes it", next_step=next_step)
    if (kind == "attachment") != bool(volume):
        raise BadInput("an attachment needs --volume, and nothing else takes it")
    return Ref(kind=kind, id=canonical_ip(id) if kind == "ip" else id, within=subnet or volume)


def _suggest(client: "Client", text: str) -> list[str]:
    """Commands for whatever has this text as its id, address or name."""
    commands = []
    for found in client.search(text)[:SUGGESTIONS] if len(text) <= MAX_TEXT else ():
        within = ["--subnet" if found.kind == "ip" else "--volume", found.within] if found.within else []
        commands.append(f"{command('explain', found.kind, found.id, *within)}  ({found.state})")
    return commands


def _warn_if_never_seen(client: "Client", reading: Reading) -> None:
    """A VM's name given as its id reads `absent`, which is true and easily taken for the VM's fate."""
    no_scope = reading.kind == "scope" and reading.id != "cloud" and ":" not in reading.id
    if no_scope or not (reading.fields or reading.source):
        say(f"No report or backup names any {reading.kind} by this id.", color="yellow", stderr=True)
        for line in _suggest(client, reading.id):
            say(f"  Perhaps: {line}", stderr=True)


def pairs(fields: Mapping[str, str]) -> str:
    return " ".join(f"{name}={value}" for name, value in fields.items() if value)


def beyond(fields: Mapping[str, str], kind: str, **shown: str) -> dict[str, str]:
    """Returns the fields but for the resource's key, and for those that other columns show with the same value."""
    key = {"ip": ("ip", "subnet"), "attachment": ("vm", "volume")}.get(kind, (kind,))
    return {name: value for name, value in fields.items() if name not in key and shown.get(name) != value}


def _print_heading(reading: Reading) -> None:
    within = f" {'in' if reading.kind == 'ip' else 'of'} {reading.within}" if reading.within else ""
    reason = f" ({reading.reason})" if reading.reason else ""
    host = f" on {reading.host}" if reading.host and reading.state == "live" and reading.kind != "host" else ""
    say(f"{reading.kind} {reading.id}{within}: {reading.state}{reason}{host}", color=color_of(reading.state), bold=True)
    if reading.absent_index:
        say(f"It was last proven absent at {clock(reading.absent_at)}, at log index {reading.absent_index}.")


def _undisputed(reading: Reading) -> Reading:
    """One side of a conflict must not pass for the facts. `explain` has each side's claim."""
    if not reading.disputed:
        return reading
    fields = reading.fields | dict.fromkeys(reading.disputed, DISPUTED)
    return replace(reading, fields=fields, host=DISPUTED if "host" in reading.disputed else reading.host)


def _print_columns(kind: Kind, readings: Sequence[Reading]) -> None:
    """Prints the main fields, and on a terminal only as many as fit. An id is never cut."""
    names = _MAIN_FIELDS[kind]
    rows = [
        [r.kind, r.id, r.within, r.state, r.reason, r.host, *(r.fields.get(name, "") for name in names)]
        for r in map(_undisputed, readings)
    ]
    width = shutil.get_terminal_size().columns if sys.stdout.isatty() else None
    if left_out := print_table([*_HEADINGS, *names], rows, width=width, needed=_HEADINGS.index("host")):
        say(f"Left out, for want of room: {', '.join(left_out)}. Add --wide for every field.", stderr=True)


def _print_readings(readings: Sequence[Reading]) -> None:
    def details(reading: Reading) -> str:
        return pairs(beyond(reading.fields | ({"host": ""} if reading.host else {}), reading.kind))

    rows = ([r.kind, r.id, r.within, r.state, r.reason, r.host, details(r)] for r in map(_undisputed, readings))
    print_table([*_HEADINGS, "fields"], rows)


def get(
    kind: KindArgument,
    id: IdArgument,
    subnet: SubnetOption = "",
    volume: VolumeOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show the state of one resource."""
    client = connect(config)
    reading = client.read(make_ref(kind, id, subnet, volume))
    if json:
        return print_json(reading)
    _print_heading(reading)
    if reading.fields:
        print_table(["field", "value"], _undisputed(reading).fields.items())
    say(f"Read at index {reading.index:,}" + (f", from {reading.source}." if reading.source else "."))
    _warn_if_never_seen(client, reading)


def _standing(claim: ClaimView) -> str:
    if claim.ended_index:
        return f"{claim.ended_why or 'ended'} at index {claim.ended_index}"
    if not claim.current:
        return "past"
    return "last heard" if claim.source.startswith("agent:") and not claim.reachable else "current"


def _claim_row(claim: ClaimView) -> list[object]:
    version = f"{claim.session}.{claim.sequence}" if claim.session else ""
    epoch = f"{claim.generation}.{claim.term}" if claim.generation else "unfenced" * bool(claim.session)
    when = clock(claim.at)
    return [claim.source, claim.role, _standing(claim), version, epoch, claim.index or "", when, pairs(claim.fields)]


def explain(
    kind: KindArgument,
    id: IdArgument,
    subnet: SubnetOption = "",
    volume: VolumeOption = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show why a resource is in its state: every claim, where each field came from, and whom it waits for."""
    client = connect(config)
    explanation = client.explain(make_ref(kind, id, subnet, volume))
    if json:
        return print_json(explanation)
    reading = _undisputed(explanation.reading)
    _print_heading(reading)
    say(explanation.because)
    if explanation.hint:
        say(f"Hint, not proof: {explanation.hint}")
    if explanation.waiting_for:
        say(f"Waiting for: {some(explanation.waiting_for, 10)}")
    if reading.fields and kind != "scope":
        say()
        sources = explanation.field_sources
        print_table(
            ["field", "value", "from"], ([*field, sources.get(field[0], "")] for field in reading.fields.items())
        )
    if explanation.claims:
        say()
        headers = ["source", "role", "standing", "version", "epoch", "index", "time", "says"]
        print_table(headers, map(_claim_row, explanation.claims))
    else:
        _warn_if_never_seen(client, reading)


def list_resources(
    kind: KindArgument,
    state: Annotated[
        Literal[State, Reason, ScopeState] | None, typer.Option(help="A state, or a reason for being unknown.")
    ] = None,
    host: Annotated[str, typer.Option(help="Only those on this host.")] = "",
    project: Annotated[str, typer.Option(help="Only this project's VMs or volumes.")] = "",
    subnet: Annotated[str, typer.Option(help="Only this subnet's addresses.")] = "",
    limit: Limit = 1000,
    cursor: Annotated[str, typer.Option(help="`start`, or where the last page ended. See also --all.")] = "",
    everything: Annotated[bool, typer.Option("--all", help="Every page, all from one log position.")] = False,
    wide: Annotated[bool, typer.Option("--wide", help="Every field, and not only the main ones that fit.")] = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """List resources of one kind."""
    client = connect(config)
    wanted = Filter(kind=kind, state=state or "", host=host, project=project, subnet=subnet, limit=limit, cursor=cursor)
    show = _print_readings if wide or kind == "scope" else partial(_print_columns, kind)
    if everything:
        return _print_pages(_pages(client, replace(wanted, limit=PAGE_ROWS, cursor=cursor or "start")), json, show)
    listing = client.listing(wanted)
    if json:
        return print_json(listing)
    show(listing.readings)
    if listing.next:
        say(f"{len(listing.readings):,} of {listing.total:,}. For the next page: --cursor {listing.next}", stderr=True)
    elif listing.total > len(listing.readings) and not cursor:
        say(f"{len(listing.readings):,} of {listing.total:,}. Add --all for the rest.", stderr=True)


def _pages(client: "Client", wanted: Filter) -> Iterator[Listing]:
    """The next is fetched while one is printed."""
    gc.disable()  # Readings make no cycles, and collecting would take longer than decoding them.
    with ThreadPoolExecutor(1) as pool:
        listing = client.listing(wanted)
        while listing.next:
            coming = pool.submit(client.listing, replace(wanted, cursor=listing.next))
            yield listing
            listing = coming.result()
        yield listing


def _print_pages(pages: Iterator[Listing], json: bool, show: Callable[[Sequence[Reading]], None]) -> None:
    """Each as it comes, since there may be millions of rows. If one fails, the JSON stays unclosed."""
    if not json:
        for listing in pages:
            show(listing.readings)
        return
    out, first = sys.stdout.buffer, next(pages)
    out.write(b'{"total": %d, "index": %d, "next": "", "readings": [' % (first.total, first.index))
    for number, listing in enumerate(chain([first], pages)):
        out.write(b"," * bool(number) + b"\n" + b",\n".join(map(encode, listing.readings)))
    out.write(b"\n]}\n")
    out.flush()


def search(text: str, config: ConfigOption = None, json: JsonOption = False) -> None:
    """Find what has TEXT as its id, address, MAC, VM name or project, and the VMs that have those. At most 100."""
    found = connect(config).search(text)
    if json:
        print_json(found)
    elif found:
        _print_readings(found)
    else:
        say("Nothing has that id, address or name.")
    if len(found) >= MAX_FOUND:
        say(f"There may be more than these {len(found):,}. `rollcall list vm` has them all.", stderr=True)


def _what_changed(difference: Difference) -> str:
    before, after = difference.before, difference.after
    if difference.change == "changed":
        return ", ".join(f"{name}: {was or '(none)'} -> {after.get(name) or '(none)'}" for name, was in before.items())
    source = "" if difference.change not in ("unknown", "lost") else "last heard: " if after else "in the backup: "
    return source + pairs(beyond(after or before, difference.kind, project=difference.project))


def diff(
    project: Annotated[str, typer.Option(help="List this project's changes.")] = "",
    limit: Limit = 50,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show what changed since the backup, by project."""
    changed = connect(config).diff(project, limit)
    if json:
        return print_json(changed)
    lost = ["lost"] if any("lost" in by for by in changed.totals.values()) else []
    changes = ["created", "changed", "gone", *lost, "unknown"]
    totals = ([kind, *(f"{by.get(change, 0):,}" for change in changes)] for kind, by in changed.totals.items())
    print_table(["kind", *changes], totals)
    if changed.may_be_lost:
        say(f"VMs of retired hosts that are found nowhere else: {changed.may_be_lost:,}.", color="yellow")
        say("They count as unknown, and as lost only once every other host has answered. See `rollcall queue`.")
    if not changed.projects:
        return say("Nothing has changed.")
    say()
    if project:
        rows = ([d.kind, d.id, d.within, d.change, _what_changed(d)] for d in changed.differences)
        print_table(["kind", "id", "within", "change", "details"], rows)
        total, what = sum(sum(by.values()) for by in changed.totals.values()), "changes"
    else:
        busiest = sorted(changed.projects.items(), key=lambda item: -sum(item[1].values()))[:limit]
        print_table(
            ["project", *(f"vms {change}" for change in changes), "all changes"],
            (
                [name or "(none)", *(f"{by.get(f'vm {change}', 0):,}" for change in changes), f"{sum(by.values()):,}"]
                for name, by in busiest
            ),
        )
        total, what = len(changed.projects), "projects"
    if total > limit:
        say(f"{limit:,} of {total:,} {what}. Raise --limit for more.", stderr=True)
    if not project:
        say("Next: `rollcall diff --project NAME` lists each change.", stderr=True)
