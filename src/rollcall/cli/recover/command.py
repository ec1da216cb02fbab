"""The options of `rollcall recover`, and how it shows its steps."""

import socket
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.backup import DefaultsFileOption
from rollcall.cli.common import ConfigOption, connect, print_json, say
from rollcall.cli.control_plane import OPENSTACK, ControlPlaneOption, NeutronOption
from rollcall.cli.export import NorthboundOption
from rollcall.cli.maps import MapOption
from rollcall.cli.recover.board import Board, last_word, print_afterwards, print_steps
from rollcall.cli.recover.databases import Database, Mapped, MendedOpenStack, OpenStack, Tables, option
from rollcall.cli.recover.night import Night
from rollcall.cli.recover.operator import Answers, Commands
from rollcall.model.errors import BadInput, Refused
from rollcall.model.recovery import Recovery
from rollcall.model.requests import MAX_WATCH_S, WATCH_S, NoteRecovery

_ENDED = "The recovery has ended. Take a new backup, and give it to `rollcall standby`."
_NEEDS = {"map": "--map and --dump", "openstack": "--dump"}


def recover(
    dumps: Annotated[
        list[Path] | None,
        typer.Option("--dump", metavar="FILE", exists=True, help="The dump to repair. For OpenStack, repeatable."),
    ] = None,
    map: MapOption = None,
    backup: Annotated[
        list[Path] | None,
        typer.Option(metavar="PATH", exists=True, help="Tables for the store to read, in place of any dump."),
    ] = None,
    roster: Annotated[
        Path | None,
        typer.Option(metavar="FILE", exists=True, dir_okay=False, help="A hosts.csv that lists every host."),
    ] = None,
    northbound: NorthboundOption = None,
    isolated: Annotated[list[str] | None, typer.Option(metavar="HOST", help="openstack: as for `export`.")] = None,
    repair: Annotated[Path, typer.Option(metavar="FOLDER", help="Where the repair is kept.")] = Path("repair"),
    database: Annotated[str, typer.Option(metavar="WHERE", help="With a map: as for `handback`.")] = "",
    defaults_file: DefaultsFileOption = None,
    mend: Annotated[
        Path | None, typer.Option(metavar="FILE", exists=True, dir_okay=False, help="openstack: as for `verify`.")
    ] = None,
    accept: Annotated[
        Path | None,
        typer.Option(metavar="FILE", exists=True, dir_okay=False, help="As for `verify`, or with tables `handback`."),
    ] = None,
    script: ControlPlaneOption = "",
    neutron: NeutronOption = "",
    watch: Annotated[
        float | None, typer.Option(min=0, max=MAX_WATCH_S, metavar="SECONDS", help="As for `handback`.")
    ] = None,
    answers: Annotated[
        list[str] | None,
        typer.Option("--answer", metavar="QUESTION=VALUE", help="For scripts. A refusal names each. Repeatable."),
    ] = None,
    show: Annotated[bool, typer.Option("--show", help="Say where the recovery stands, and change nothing.")] = False,
    config: ConfigOption = None,
    json: Annotated[bool, typer.Option("--json", help="Print JSON at the end, and all else on stderr.")] = False,
) -> None:
    """Go from the lost database back to standby, step by step. Safe to interrupt, and to run again.

    With --dump it repairs OpenStack, or with --map any other database. Otherwise it exports tables."""
    if (map or database) and not (map and dumps):
        raise BadInput("--map goes with --dump, and --database with both")
    if (northbound or isolated or mend) and (map or not dumps):
        raise BadInput("--northbound, --isolated and --mend go with a --dump of OpenStack's")
    if accept and map:
        raise BadInput("--accept goes with tables or OpenStack, since a map's repair leaves nothing to sign for")
    client, commands, given = connect(config), Commands(config, json), Answers(answers or ())
    if (recovery := client.recovery()).stage == "ended":
        return _conclude(
            recovery, json, f"{_ENDED} If the database is lost before that, begin with `rollcall rebuild`."
        )
    if show:
        return _conclude(recovery, json, last_word(recovery))
    if not (dumps or backup) and recovery.database in _NEEDS and client.handback().stage != "releasing":
        next_step = f"Give {_NEEDS[recovery.database]} as before. To turn to tables, give --backup."
        raise Refused(f"This recovery was begun on {recovery.machine}, to repair a dump.", next_step=next_step)

    shared = client, commands, given, dumps or [], repair, defaults_file, database
    kind: Database = Tables(client, commands, given, accept)
    if map:
        kind, script = Mapped(*shared, option("--map", map), map), script or _speaker(map)
    elif dumps:
        of_neutron = [*option("--northbound", northbound), *option("--isolated", *isolated or ())]
        kind = OpenStack(*shared, ["--format=openstack", *of_neutron], northbound=northbound)
        if mend or accept:
            to_verify = [*option("--northbound", northbound), *option("--mend", mend), *option("--accept", accept)]
            kind = MendedOpenStack(*shared, kind.to_export, northbound=northbound, to_verify=to_verify)
    to_hand_back = [*option("--neutron", neutron), *option("--database", database)]
    to_hand_back += [
        *option("--defaults-file", defaults_file),
        *option("--watch", None if watch is None else str(watch)),
    ]
    board = Board(client, _first_note(kind, script, watch))
    given.asking = board.asking
    read, through = (backup, None) if backup else (dumps or [], map)
    offers_seal = not isinstance(kind, OpenStack)
    night = Night(client, commands, given, board, kind, read, through, roster, to_hand_back, script, offers_seal)
    with board.attending():
        night.go_through()
    for step in (recovery := client.recovery()).steps:
        step.state, step.waits_for, step.left_s = "done", "", None  # A new backup has ended the store's account of it.
    recovery.left_s = 0
    return _conclude(
        recovery, json, _ENDED if night.has_ended() else "The recovery has ended, and the store stands by."
    )


def _speaker(map: Path) -> str:
    """Returns the map as the control plane's voice, if it has sections for the hand-back."""
    from rollcall.maps.mapfile import read_map

    return str(map) if map.suffix == ".sql" and read_map(map).all("handback") else ""


def _first_note(database: Database, script: str, watch: float | None) -> NoteRecovery:
    is_openstack = (script or database.kind) == OPENSTACK
    return NoteRecovery(
        database=database.kind,
        machine=socket.gethostname(),
        step="fence",
        state="working",
        says="",
        watch_s=WATCH_S if watch is None else watch,
        control_plane="openstack" if is_openstack else "script" if script else "",
        by_evidence=bool(is_openstack or script) and watch is None,
    )


def _conclude(recovery: Recovery, json: bool, words: str) -> None:
    print_steps(recovery, stderr=json)
    print_afterwards(recovery, stderr=json)
    if words:
        say(words, bold=True, stderr=json)
    if json:
        print_json(recovery.steps)
