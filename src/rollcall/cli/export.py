"""`rollcall export`."""

import shlex
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from enum import StrEnum
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, find_config, print_json, say
from rollcall.cli.maps import MapOption
from rollcall.common.config import ClientConfig, load
from rollcall.model.errors import BadInput, Refused
from rollcall.model.northbound import SLOW

if TYPE_CHECKING:
    from rollcall.backup.verdict import Verdict
    from rollcall.client import Client
    from rollcall.export.archive import Archive, Manifest
    from rollcall.openstack.repair.inputs import Inputs
    from rollcall.openstack.verify.rehearsal import Rehearsal

_Prepared = tuple["Inputs", "Rehearsal | None"]
_LONGEST_PAUSE_S = 120
_EXPORTED = "Exported generation {generation} at log index {index} to {out} ({format})."


class Format(StrEnum):
    CSV = "csv"
    SPREADSHEET = "spreadsheet"
    JSONL = "jsonl"
    SQLITE = "sqlite"
    POSTGRES = "postgres"
    OPENSTACK = "openstack"


NorthboundOption = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE",
        exists=True,
        dir_okay=False,
        help="openstack: what `ovsdb-client backup` gives of OVN's database.",
    ),
]


def export(
    form: Annotated[Format, typer.Option("--format", help="csv is exact, and can be the next backup.")] = Format.CSV,
    out: Annotated[
        Path | None, typer.Option("--out", metavar="PATH", help="A folder; for sqlite and postgres, a file.")
    ] = None,
    url: Annotated[str, typer.Option("--url", metavar="URL", help="postgres: load this database, with no --out.")] = "",
    schema: Annotated[str, typer.Option(metavar="NAME", help="postgres: the schema for the tables.")] = "rollcall",
    dumps: Annotated[
        list[Path] | None,
        typer.Option("--dump", metavar="FILE", exists=True, help="A dump to repair. For openstack, repeat for each."),
    ] = None,
    map: MapOption = None,
    after: Annotated[
        Path | None,
        typer.Option(metavar="FOLDER", exists=True, file_okay=False, help="map: lift what this repair held back."),
    ] = None,
    northbound: NorthboundOption = None,
    delete: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            exists=True,
            dir_okay=False,
            help="Approve deleting from the dump what this gone.txt lists, if it still seems gone.",
        ),
    ] = None,
    isolated: Annotated[
        list[str] | None,
        typer.Option(
            metavar="HOST",
            help="openstack: say that neutron on this host cannot act, as a refusal asks. Repeat for each.",
        ),
    ] = None,
    lock_all: Annotated[
        bool, typer.Option("--lock-all", help="openstack: lock every VM in its owner's name. Newer locks are lost.")
    ] = False,
    verify: Annotated[
        bool, typer.Option("--verify", help="openstack: verify it too. With --map, a repair always is.")
    ] = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
    wait: Annotated[
        bool, typer.Option("--wait", help="openstack: read the files now, and go on at a line of input.")
    ] = False,
) -> None:
    """Write the rebuilt database, with provenance, from one log position."""
    from rollcall.export.archive import Archive, unpack
    from rollcall.export.threads import read_ahead

    if map:
        if not (dumps and out) or form is not Format.CSV or url or isolated or lock_all or northbound or wait:
            raise BadInput("--map goes with --dump and --out, and with no --format or option of one")
        return _repair_through_a_map(config, map, dumps, out, after, delete, as_json)
    if after:
        raise BadInput("--after goes with --map")
    _check(form, out, url, dumps or [])
    repairs = {"--delete": delete, "--isolated": isolated, "--lock-all": lock_all, "--northbound": northbound}
    for option, value in (repairs | {"--verify": verify, "--wait": wait}).items():
        if value and not dumps:
            raise BadInput(f"{option} goes with --format openstack")
    if dumps and out:
        return _repair(config, dumps, out, delete, isolated or [], lock_all, northbound, verify, wait, as_json)
    chunks = read_ahead(connect(config).export())
    if form is Format.CSV and out:
        manifest = unpack(chunks, out)
    else:
        _convert(archive := Archive(chunks), form, out, url, schema)
        manifest = archive.manifest
    where = str(out) if out else f"schema {schema}"
    if as_json:
        print_json(_done(form, where, manifest))
    else:
        say(_EXPORTED.format_map(_done(form, where, manifest)))


def _done(form: Format, where: str, manifest: "Manifest") -> dict[str, object]:
    return {"format": form.value, "out": where, "index": manifest.index, "generation": manifest.generation}


@contextmanager
def exporting(client: "Client", northbound: Path | None) -> Iterator[Callable[[], Path]]:
    """Gives a function that takes a new export into a scratch folder, in place of the last. No host that answers has
    a reading in it from before this began, or from before the daemons were held."""
    from rollcall.client.rereading import Rereading
    from rollcall.export.archive import Archive
    from rollcall.export.threads import read_ahead

    rereading = Rereading(client, lambda line: say(line, stderr=True))

    def take_export() -> Path:
        while True:
            rereading.wait()
            if northbound:
                wait_out_ovns_pause(client)
            Archive(read_ahead(client.export())).extract(Path(scratch))
            if rereading.covers(Path(scratch)):
                return Path(scratch)

    with tempfile.TemporaryDirectory(prefix="rollcall-export-") as scratch:
        yield take_export


def say_verdict(verdict: "Verdict", repair: Path) -> None:
    from rollcall.openstack.repair import report
    from rollcall.openstack.repair.steps import REPORT
    from rollcall.openstack.verify.steps import DIFFERENCES

    say(f"Verified and signed. Differences accepted: {len(verdict.accepted):,}. Still open: {len(verdict.waiting):,}.")
    for line in report.withholdings(repair / REPORT) if (repair / REPORT).exists() else ():
        say(f"  {line}", color="yellow")
    say("Provisioning is closed, since the repair would lack any further VM.")
    for vm in verdict.locked:
        say(f"  Locked, because it differs: {vm}")
    for host, lines in sorted(verdict.held.items()):
        say(f"  {host} stays held, for {len(lines):,} of the lines in {repair / DIFFERENCES}")


def wait_out_ovns_pause(client: "Client") -> None:
    """A large OVSDB server answers nobody while it is copied or compacts its file. An export of that moment would have
    the repair refused, or every range withheld, minutes later."""
    deadline, affected = time.monotonic() + _LONGEST_PAUSE_S, set[str]()
    while time.monotonic() < deadline:
        before = affected
        affected = {
            host.host
            for host in client.hosts()
            if SLOW in host.detail or host.status == "connected" or (host.host in before and host.status != "covered")
        }
        if not affected:
            return
        if not before:
            say(f"Waiting up to {_LONGEST_PAUSE_S} s for OVN and the hosts that read it.", stderr=True)
        time.sleep(1)


def _check(form: Format, out: Path | None, url: str, dumps: list[Path]) -> None:
    if url and (out or form is not Format.POSTGRES):
        raise BadInput("--url goes with --format postgres, in place of --out")
    if not url and not out:
        raise BadInput("say where to write with --out PATH" + ", or with --url URL" * (form is Format.POSTGRES))
    if bool(dumps) != (form is Format.OPENSTACK):
        raise BadInput("--format openstack needs --dump FILE for each dump to repair, and any other dump needs --map")


def _repair(
    config: Path | None,
    dumps: list[Path],
    out: Path,
    delete: Path | None,
    isolated: list[str],
    lock_all: bool,
    northbound: Path | None,
    verify: bool,
    wait: bool,
    as_json: bool,
) -> None:
    from rollcall.client.handback import closed_for_a_repair
    from rollcall.client.rebuild import operator_key
    from rollcall.export.archive import MANIFEST, Manifest
    from rollcall.openstack.repair.steps import REPORT, write_from
    from rollcall.openstack.verify.steps import verify_on

    key = operator_key(load(find_config(config), ClientConfig)) if verify else None
    client = connect(config)
    with ExitStack() as stack:
        ready = stack.enter_context(_awaiting_the_word(dumps, northbound, verify)) if wait else None
        acted = stack.enter_context(closed_for_a_repair(client)) if verify else 0
        take_export = stack.enter_context(exporting(client, northbound))
        inputs, rehearsal = ready or stack.enter_context(_preparing(dumps, northbound, verify))
        export = cache(take_export)
        counts = write_from(inputs, export, out, delete, isolated, lock_all=lock_all)
        done = _done(Format.OPENSTACK, str(out), msgspec.json.decode((export() / MANIFEST).read_bytes(), type=Manifest))
        if not as_json:
            say(_EXPORTED.format_map(done))
            for heading, count in counts.items():
                say(f"  {heading}: {count:,}")
        verdict = verify_on(rehearsal, take_export, out, key, inputs.northbound, acted=acted) if rehearsal else None
    if as_json:
        print_json(done | {"repair": counts} | ({"verdict": msgspec.structs.asdict(verdict)} if verdict else {}))
    elif verdict:
        say_verdict(verdict, out)
        say(f"Read {out / REPORT}, then run `rollcall backup restore` on the dump, with {out} as its --repair.")
    else:
        say(f"Read {out / REPORT}, then run `rollcall verify` on {out}.")


@contextmanager
def _preparing(dumps: list[Path], northbound: Path | None, verify: bool) -> Iterator[_Prepared]:
    """Begins all that needs no export: reading the files, and loading a scratch server if it is to verify."""
    from rollcall.openstack.repair.inputs import reading
    from rollcall.openstack.verify.rehearsal import rehearsing

    with reading(dumps, northbound) as inputs, rehearsing(dumps) if verify else nullcontext() as rehearsal:
        yield inputs, rehearsal


@contextmanager
def _awaiting_the_word(dumps: list[Path], northbound: Path | None, verify: bool) -> Iterator[_Prepared | None]:
    """Prepares, and waits for a line of input. It gives nothing if a file has changed meanwhile.

    OVN's copy may still be under way, so the dumps come first."""
    from rollcall.backup.openstack.dump.aside import uncollected
    from rollcall.openstack.ovn.copy import wait_until_written

    with uncollected():
        with _preparing(dumps, None, verify) as (inputs, rehearsal):
            if northbound:
                wait_until_written(northbound)
                inputs.add_copy(northbound)
            inputs.prepare()
            if sys.stdin.isatty():
                say("The files are read. Press Enter once the daemons are held.", stderr=True)
            if not sys.stdin.readline():
                raise Refused("The input has ended without a line. Nothing was changed.", code="not-confirmed")
            if not inputs.have_changed():
                yield inputs, rehearsal
                return
        yield None


def _repair_through_a_map(
    config: Path | None, map: Path, dumps: list[Path], out: Path, after: Path | None, delete: Path | None, as_json: bool
) -> None:
    """Closes provisioning, and writes a verified repair of the dump."""
    from rollcall.client.handback import closed_for_a_repair
    from rollcall.client.rebuild import operator_key
    from rollcall.maps.leaps import LEAPS
    from rollcall.maps.mapfile import read_map
    from rollcall.maps.reading import only_dump
    from rollcall.maps.verified import write_verified
    from rollcall.model.requests import NoteLeaps

    parsed, dump, client = read_map(map), only_dump(dumps), connect(config)
    key = operator_key(client.config)
    record = client.config.operator_key and client.config.operator_key.with_name(LEAPS)

    def note(leaps: dict[str, int]) -> None:
        client.decide(NoteLeaps(reached=leaps))

    with closed_for_a_repair(client), exporting(client, None) as take_export:
        verdict, counts = write_verified(parsed, dump, take_export, out, key, after, delete, record, note)
    if as_json:
        done = {"format": "map", "out": str(out), "index": verdict.index, "generation": verdict.generation}
        return print_json(done | {"repair": counts, "verdict": verdict})
    say(f"Verified and signed, for generation {verdict.generation} at log index {verdict.index}.")
    for heading, count in counts.items():
        say(f"  {heading}: {count:,}")
    say("Provisioning is closed, since the repair would lack any further VM.")
    say(how_to_apply(map, verdict, out))


def how_to_apply(map: Path, verdict: "Verdict", repair: Path) -> str:
    """Returns what the operator has to do with a repair that was written through a map."""
    from rollcall.maps.mapfile import read_map
    from rollcall.maps.verified import REPORT, VERIFIED

    database = shlex.quote((verdict.stamp and verdict.stamp.database) or "DATABASE")
    applying = read_map(map).engine.applying.format(script=shlex.quote(str(repair / VERIFIED)), database=database)
    restoring = "Restore the dump, unless the database is still as that has it"
    return f"Read {repair / REPORT}. Keep your application stopped. {restoring}, and run: {applying}"


def _convert(source: "Archive", form: Format, out: Path | None, url: str, schema: str) -> None:
    from rollcall.export import files, postgres

    if out is None:
        postgres.load(source, url, schema)
    elif form is Format.POSTGRES:
        postgres.write_script(source, out, schema)
    elif form is Format.SQLITE:
        from rollcall.export.sqlite import write_sqlite

        write_sqlite(source, out)
    elif form is Format.JSONL:
        files.write_jsonl(source, out)
    else:
        files.write_spreadsheet(source, out)
