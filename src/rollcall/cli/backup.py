"""`rollcall backup`: work on a backup's files. These commands need no store."""

from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli.common import JsonOption, UncheckedOption, print_json, print_table, say
from rollcall.model.errors import BadInput

app = typer.Typer(no_args_is_help=True)
DefaultsFileOption = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE", exists=True, dir_okay=False, help="How to reach the server, if not as `mariadb` does."
    ),
]
DumpsArgument = Annotated[
    list[Path], typer.Argument(metavar="FILE...", exists=True, dir_okay=False, help="Dumps, or archives of them.")
]


@app.callback()
def backup() -> None:
    """Prepare a backup for a rebuild, or restore a dump."""


@app.command()
def convert(
    files: DumpsArgument,
    out: Annotated[Path, typer.Option("--out", metavar="DIR", file_okay=False, help="A new or empty folder.")],
    rename: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST=AGENT", help="The agent on this OpenStack host has another name. Repeatable."),
    ] = None,
    skip: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST", help="No agent will run here: leave out the host and what it holds. Repeatable."),
    ] = None,
    unchecked: UncheckedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Write a mysqldump of OpenStack's databases as CSV tables, for `rebuild --backup`."""
    from rollcall.backup import openstack

    if out.exists() and any(out.iterdir()):
        raise BadInput(f"{out} is not empty", next_step="Choose a new folder, so that no older table is mixed in.")
    converted = openstack.convert(
        files, out, rename=dict(map(_pair, rename or ())), skip=skip or (), unchecked=unchecked
    )
    if as_json:
        print_json(converted)
        return
    print_table(["table", "rows"], converted.rows.items())
    for note in converted.notes:
        say(note, color="yellow")
    say(f"A rebuild waits for an agent on every host in {out / 'hosts.csv'}. Correct it with --rename and --skip.")
    say("Add a row there for each host racked since the dump: a VM may have moved to it.", color="yellow")


@app.command()
def restore(
    files: DumpsArgument,
    only: Annotated[
        list[str] | None, typer.Option(metavar="DATABASE", help="Restore this one, and no other. Repeatable.")
    ] = None,
    defaults_file: DefaultsFileOption = None,
    connections: Annotated[int, typer.Option(min=1, max=64, help="About as many as the server has cores.")] = 8,
    aside: Annotated[
        bool, typer.Option("--aside", help="Load under other names. A later restore then only renames the tables.")
    ] = False,
    repair: Annotated[
        Path | None,
        typer.Option(
            metavar="FOLDER",
            file_okay=False,
            help="Also apply this repair of OpenStack. With --aside, before it is verified.",
        ),
    ] = None,
    unchecked: UncheckedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Load a mysqldump into a server that lacks its databases, many tables at a time."""
    from rollcall.backup.openstack.dump.databases import seems_limited
    from rollcall.database.mysql import restoring
    from rollcall.database.mysql.aside import load_aside, move_into_place
    from rollcall.database.mysql.client import operators_server

    server, only = operators_server(defaults_file), only or []

    def load(is_aside: bool) -> restoring.Restored:
        how = load_aside if is_aside else restoring.restore
        return how(files, server, connections, only, unchecked=unchecked, seems_limited=seems_limited)

    if repair:
        from rollcall.openstack.verify.restoring import repair_ahead, restore_repaired

        if aside:
            restored = repair_ahead(files, repair, server, only, lambda: load(True))
        else:
            restored = restore_repaired(files, repair, server, only, load)
    else:
        restored = load(True) if aside else move_into_place(files, server, only) or load(False)
    if as_json:
        print_json(restored)
        return
    names = ", ".join(restored.databases)
    repaired = f", with the repair in {repair}" if repair else ""
    then = " Once the repair is verified, run this with --repair and without --aside, unless `rollcall recover` does."
    say(f"Loaded {names} aside{repaired}.{then}" if aside else f"Restored {names}{repaired}.")
    for lacking, used in restored.collations.items():
        say(f"This server lacks the collation {lacking}, so the tables have {used}.", color="yellow")
    if restored.left_out:
        accounts = " `mysql` has the old server's accounts: create those anew." * ("mysql" in restored.left_out)
        say(f"Left out {', '.join(restored.left_out)}.{accounts}", color="yellow")


@app.command()
def dump(
    backups: Annotated[
        list[Path],
        typer.Argument(metavar="BACKUP...", exists=True, help="A full one, then its increments. Streams or folders."),
    ],
    out: Annotated[Path, typer.Option("--out", metavar="FILE", dir_okay=False, help="A new file.")],
    as_json: JsonOption = False,
) -> None:
    """Turn what mariadb-backup has made, as for Kolla, into a dump. It needs that version of MariaDB."""
    from rollcall.database.mysql.physical import write_dump

    broken = write_dump(backups, out)
    if as_json:
        print_json({"out": str(out), "left_out": broken})
    else:
        for view in broken:
            say(f"Left out the view {view}, which the server cannot open.", color="yellow")
        say(f"Wrote {out}. Use it wherever a dump is asked for.")


@app.command()
def merge(
    files: DumpsArgument,
    replayed: Annotated[
        list[Path],
        typer.Option(
            metavar="FILE", exists=True, dir_okay=False, help="A dump of those with the binary logs replayed."
        ),
    ],
    out: Annotated[Path, typer.Option("--out", metavar="FILE", dir_okay=False, help="For the SQL.")],
    as_json: JsonOption = False,
) -> None:
    """Write SQL that gives a recovered OpenStack its binary logs' revocations, names, keys, locks and quotas."""
    from rollcall.export.staging import staged_file
    from rollcall.openstack.repair.replayed import TITLE, merge

    merged = merge(files, replayed)
    with staged_file(out, TITLE.encode()) as staged:
        staged.touch(0o600)
        staged.write_text("".join(f"{line}\n" for line in merged.script()), "utf-8")
    if as_json:
        print_json({"out": str(out), "changes": len(merged.changes), "unrevoked": merged.unrevoked})
    else:
        say(f"Wrote {len(merged.changes):,} changes. Apply them with `mariadb < {out}`, while the cloud is in use.")
        for service in merged.unrevoked:
            say(f"The dumps do not both have {service}'s database, so what was revoked there still works.")


def _pair(text: str) -> tuple[str, str]:
    host, _, agent = text.partition("=")
    if not host or not agent:
        raise BadInput(f"--rename takes HOST=AGENT, not {text!r}")
    return host, agent
