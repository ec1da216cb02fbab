"""`rollcall standby`."""

from dataclasses import replace as replace_fields
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import ConfigOption, ExactIdsOption, JsonOption, UncheckedOption, connect, print_json, say
from rollcall.cli.maps import MapOption, converter, repairs
from rollcall.cli.rebuild import tell_read
from rollcall.client import rebuild
from rollcall.client.standby import stand_by, written_at
from rollcall.common.display import clock
from rollcall.model.errors import BadInput
from rollcall.model.requests import Ref


def _unix_time(text: str) -> float:
    try:
        return datetime.fromisoformat(text).timestamp()
    except (ValueError, OverflowError):
        raise BadInput(f"--taken-at needs a time such as 2027-01-08T02:00Z, not {text[:40]!r}") from None


def standby(
    backup: Annotated[
        list[Path], typer.Option("--backup", "--dump", metavar="PATH", help="The backup's folder or file. Repeatable.")
    ],
    map: MapOption = None,
    taken_at: Annotated[
        str, typer.Option(metavar="TIME", help="When it was taken, in ISO 8601. By default its oldest file's date.")
    ] = "",
    roster: Annotated[Path | None, typer.Option(metavar="FILE", help="A hosts.csv of further hosts to expect.")] = None,
    replace: Annotated[bool, typer.Option("--replace-backup", help="Take it although it is older.")] = False,
    trust: Annotated[
        bool, typer.Option("--trust-backup", help="Take it although it lacks most of the cloud, or seems another's.")
    ] = False,
    unchecked: UncheckedOption = False,
    exact_ids: ExactIdsOption = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Follow the live cloud without fencing it, and keep this backup in place of the last. Run it after each backup."""
    from rollcall.backup import read_backup

    client, date = connect(config), _unix_time(taken_at) if taken_at else written_at(backup, takes_any_dump=bool(map))
    hosts = rebuild.read_roster(roster, unchecked=unchecked, exact_ids=exact_ids) if roster else None
    tell_read(read := read_backup(backup, unchecked=unchecked, exact_ids=exact_ids, converter=converter(map)))
    if map and not repairs(map):
        read = replace_fields(read, is_a_dump=False)  # So no trial of a repair is wanted.
    stand_by(client, read, date, rebuild.Terms(hosts, replace=replace, trust=trust))
    client.read(Ref(kind="vm", id="any"))  # A read waits until the reports go by the backup's ids.
    status = rebuild.check_backup(client.status())
    if json:
        return print_json(status)
    say(f"Standing by, with the backup of {clock(status.backup_taken_at)}. Nobody is fenced.")
    say("Next: rollcall readiness. If the database is lost: rollcall recover")
