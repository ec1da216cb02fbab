"""The options of `rollcall recover`, and how it shows its steps."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from rollcall.cli.backup import DefaultsFileOption
from rollcall.cli.common import ConfigOption, connect, print_json, say
from rollcall.cli.control_plane import ControlPlaneOption, NeutronOption
from rollcall.cli.export import NorthboundOption
from rollcall.cli.maps import MapOption
from rollcall.cli.recover.databases import Database, Mapped, OpenStack, Tables, option
from rollcall.cli.recover.night import Night, Step
from rollcall.cli.recover.operator import Answers, Commands
from rollcall.model.errors import BadInput
from rollcall.model.requests import MAX_WATCH_S

_MARKS = {"done": "x", "due": ">", "to-come": " "}
_ENDED = "The recovery has ended. Take a new backup, and give it to `rollcall standby`."


class _Line(msgspec.Struct):
    step: str
    title: str
    state: Literal["done", "due", "to-come"]
    waits_for: str = ""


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
    if (northbound or isolated) and (map or not dumps):
        raise BadInput("--northbound and --isolated go with a --dump of OpenStack's")
    client, commands, given = connect(config), Commands(config, json), Answers(answers or ())
    shared = client, commands, given, dumps or [], repair, defaults_file, database
    kind: Database = Tables(client, commands, given)
    if map:
        kind = Mapped(*shared, option("--map", map), map)
    elif dumps:
        of_neutron = [*option("--northbound", northbound), *option("--isolated", *isolated or ())]
        kind = OpenStack(*shared, ["--format=openstack", *of_neutron])
    to_hand_back = [*option("--control-plane", script), *option("--neutron", neutron), *option("--database", database)]
    to_hand_back += [
        *option("--defaults-file", defaults_file),
        *option("--watch", None if watch is None else str(watch)),
    ]
    read, through = (backup, None) if backup else (dumps or [], map)
    night = Night(client, commands, given, kind, read, through, roster, to_hand_back, not isinstance(kind, OpenStack))

    if night.has_ended():
        _conclude(night, json, f"{_ENDED} If the database is lost again before that, begin with `rollcall rebuild`.")
    elif show and json:
        print_json(_lines(night, *night.due()))
    elif show:
        _print(_lines(night, *night.due()), stderr=False)
    else:
        night.go_through(lambda step, why: _print(_lines(night, step, why), stderr=True))
        _conclude(night, json, _ENDED if night.has_ended() else "The recovery has ended, and the store stands by.")


def _lines(night: Night, due: Step | None, why: str) -> list[_Line]:
    lines: list[_Line] = []
    for step in night.steps():
        if due and step.name == due.name:
            lines.append(_Line(step.name, step.title, "due", why))
        else:
            lines.append(_Line(step.name, step.title, "done" if not lines or lines[-1].state == "done" else "to-come"))
    return lines


def _print(lines: list[_Line], *, stderr: bool) -> None:
    say(stderr=stderr)
    for line in lines:
        text = f"[{_MARKS[line.state]}] {line.title}" + f". {line.waits_for}" * bool(line.waits_for)
        say(text, bold=line.state == "due", stderr=stderr)
    say(stderr=stderr)


def _conclude(night: Night, json: bool, words: str) -> None:
    _print(lines := _lines(night, None, ""), stderr=json)
    say(words, bold=True, stderr=json)
    if json:
        print_json(lines)
