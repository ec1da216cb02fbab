"""`rollcall export`."""

import tempfile
import time
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, say
from rollcall.model.errors import BadInput
from rollcall.model.northbound import SLOW

if TYPE_CHECKING:
    from rollcall.client import Client
    from rollcall.export.archive import Archive

_LONGEST_PAUSE_S = 120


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
        typer.Option("--dump", metavar="FILE", exists=True, help="openstack: a dump to repair. Repeat for each."),
    ] = None,
    northbound: NorthboundOption = None,
    delete: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            exists=True,
            dir_okay=False,
            help="openstack: approve marking deleted what this gone.txt lists, if it still seems gone.",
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
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the rebuilt database, with provenance, from one log position."""
    from rollcall.export.archive import Archive, unpack
    from rollcall.export.threads import read_ahead

    _check(form, out, url, dumps or [])
    repairs = {"--delete": delete, "--isolated": isolated, "--lock-all": lock_all, "--northbound": northbound}
    for option, value in repairs.items():
        if value and not dumps:
            raise BadInput(f"{option} goes with --format openstack")
    client = connect(config)
    if northbound:
        wait_out_ovns_pause(client)
    chunks = read_ahead(client.export())
    archive = Archive(chunks)
    repair: dict[str, int] = {}
    if form is Format.CSV and out:
        manifest = unpack(chunks, out)
    else:
        if dumps and out:
            repair = _repair(archive, dumps, out, delete, isolated or [], lock_all, northbound)
        else:
            _convert(archive, form, out, url, schema)
        manifest = archive.manifest
    where = str(out) if out else f"schema {schema}"
    if as_json:
        done = {"format": form.value, "out": where, "index": manifest.index, "generation": manifest.generation}
        print_json(done | {"repair": repair} if dumps else done)
        return
    say(f"Exported generation {manifest.generation} at log index {manifest.index} to {where} ({form.value}).")
    if dumps and out:
        for heading, count in repair.items():
            say(f"  {heading}: {count:,}")
        say(f"Read {out / 'report.txt'}, then run `rollcall verify` on {out}.")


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
        raise BadInput("--format openstack needs --dump FILE for each dump to repair, and no other format takes one")


def _repair(
    source: "Archive",
    dumps: list[Path],
    out: Path,
    delete: Path | None,
    isolated: list[str],
    lock_all: bool,
    northbound: Path | None,
) -> dict[str, int]:
    from rollcall.backup.openstack import write_repair

    with tempfile.TemporaryDirectory(prefix="rollcall-export-") as scratch:
        source.extract(Path(scratch))
        return write_repair(Path(scratch), dumps, out, delete, isolated, lock_all=lock_all, northbound=northbound)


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
