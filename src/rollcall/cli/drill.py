"""`rollcall drill`: rehearse a rebuild on one machine. `rollcall fleet` does the same across many."""

import shlex
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from rollcall.cli.common import Exit, JsonOption, print_json, say
from rollcall.common.compiled import kernel_library
from rollcall.model.errors import BadInput

DEFAULT_OUT = Path("out/drill")

Preset = Annotated[str | None, typer.Option(metavar="NAME", help="The estate: small (default), larkspur or libvirt.")]
Scale = Annotated[float, typer.Option(min=0.001, help="Multiply the preset's size.")]
Seed = Annotated[int | None, typer.Option(min=0, help="The preset's seed. Default: a random one, which is printed.")]
Script = Annotated[str, typer.Option(metavar="NAME[:KEY=VALUE,...]", help="The preset's events; see docs/drill.md.")]
Out = Annotated[Path, typer.Option(metavar="DIR", help="Where to write the results.")]
Standby = Annotated[bool, typer.Option("--standby", help="Stand by with the backup first, off the clock.")]
PerProcess = Annotated[int | None, typer.Option(min=1, help="Default: 1 if memory, cores and process limits allow.")]


def drill(
    estate: Annotated[Path | None, typer.Option(metavar="DIR", help="An estate; see docs/estate-format.md.")] = None,
    out: Out = DEFAULT_OUT,
    replicas: Annotated[int, typer.Option(help="3 or 5.")] = 3,
    preset: Preset = None,
    scale: Scale = 1.0,
    seed: Seed = None,
    script: Script = "default",
    chaos: Annotated[int | None, typer.Option(min=0, metavar="SEED", help="Random faults under load.")] = None,
    agents_per_process: PerProcess = None,
    gateways: Annotated[int | None, typer.Option(min=1, help="Per replica. Default: by cores and agents.")] = None,
    standby: Standby = False,
    keep: Annotated[bool, typer.Option("--keep", help="Leave everything running afterwards, until Ctrl-C.")] = False,
    json: JsonOption = False,
) -> None:
    """Rehearse a rebuild with real replicas and agents over simulated machines, and check every promise."""
    from rollcall.drill import out as output
    from rollcall.drill import run
    from rollcall.drill.waiting import DrillFailed

    def tell(text: str) -> None:
        say(text, stderr=json)

    if replicas not in (3, 5):
        raise BadInput("--replicas is 3 or 5")
    if estate and (preset or scale != 1 or seed is not None or chaos is not None or script != "default"):
        raise BadInput("--preset, --scale, --seed, --script and --chaos generate an estate, so leave out --estate")
    if estate and not estate.is_dir():
        raise BadInput(f"the estate {estate} is not a folder")
    if chaos is not None:
        seed, script = chaos, f"chaos:replicas={replicas}" if script == "default" else script
    kernel_library()  # Before an earlier drill's results are removed.
    kernel_library("common/screen")
    output.clear(out := out.absolute(), estate)
    recipe = "" if estate else _generate(out / "estate", preset or "small", choose_seed(seed), scale, script, tell)
    estate = estate or out / "estate"
    options = run.Options(replicas, agents_per_process, gateways, keep, recipe, standby)
    try:
        with run.drill(estate, out, options, tell) as done:
            code = judge(estate, out, done.timings, json)
            if keep:
                _keep(done.client_config, done.wait, tell)
    except DrillFailed as error:
        error.evidence = [*error.evidence, _trail(recipe, output.keep_failure(out, [error.message]))]
        raise
    raise typer.Exit(code)


def _trail(recipe: str, kept: Path) -> str:
    return f"The logs are kept in {kept}" + (f". The estate was {recipe}" if recipe else "")


def choose_seed(seed: int | None) -> int:
    import secrets

    return secrets.randbelow(10**6) if seed is None else seed


def _generate(folder: Path, preset: str, seed: int, scale: float, script: str, tell: Callable[[str], None]) -> str:
    from rollcall.drill import generate

    tell(f"Generating {(recipe := generate.options(preset, seed, scale, script))}")
    try:
        generate.write(folder, preset, seed, scale, script)
    except ValueError as error:
        raise BadInput(str(error)) from error
    return recipe


def judge(estate: Path, out: Path, timings: dict[str, Any], json: bool) -> Exit:
    """Print the timings, and the checker's verdict on each promise."""
    from rollcall.drill.check import PLAIN_BACKUP, check
    from rollcall.drill.estate import is_generated
    from rollcall.drill.out import keep_failure
    from rollcall.drill.results import write_backup

    if not is_generated(estate):  # A backup that we did not generate may be saved in any form.
        write_backup(out / PLAIN_BACKUP, estate)
    verdicts = check(estate, out)
    ok = not timings["unfinished"] and all(verdict.ok for verdict in verdicts)
    violations = [f"{verdict.promise}: {violation}" for verdict in verdicts for violation in verdict.violations]
    trail = "" if ok else _trail(timings.get("recipe", ""), keep_failure(out, violations))
    if json:
        if trail:
            say(trail, stderr=True)
        fields = ("promise", "ok", "checked", "violations")
        listed = [{name: getattr(verdict, name) for name in fields} for verdict in verdicts]
        print_json({"ok": ok, "out": str(out), "timings": timings, "verdicts": listed})
        return Exit.OK if ok else Exit.FAILED
    say()
    for name in ("settled_s", "first_provision_s", "connect_s", "rows_resent", "queue_items", "replica_peak_mib"):
        say(f"{name:<18} {'-' if timings[name] is None else round(timings[name], 2)}")
    say()
    for verdict in verdicts:
        word, color = ("kept", "green") if verdict.ok else ("VIOLATED", "red")
        say(f"{word:<9}{verdict.promise} ({verdict.checked:,} checks)", color=color)
        for violation in verdict.violations[:10]:
            say(f"{'':<11}{violation}")
    for name, count in timings.get("tracebacks", {}).items():
        say(f"{out / 'logs' / name} holds {count} tracebacks.", color="yellow")
    for reason, count in timings.get("agents_dropped", {}).items():
        say(f"{count:,} of the agents' connections ended: {reason}")
    if timings["unfinished"]:
        say(f"The drill gave up waiting for {timings['unfinished']}.", color="red")
    say(f"{'Every promise was kept' if ok else 'The drill FAILED'}. The results are in {out}", bold=True)
    if trail:
        say(trail)
    return Exit.OK if ok else Exit.FAILED


def _keep(client_config: Path, wait: Callable[[], None], tell: Callable[[str], None]) -> None:
    for line in (
        "",
        "The cluster is still running. In another terminal:",
        f"  export ROLLCALL_CONFIG={shlex.quote(str(client_config))}",
        "  rollcall status",
        "  rollcall queue",
        "  rollcall console    # prints an address for your browser",
        "Ctrl-C here stops it and removes its disks.",
    ):
        tell(line)
    try:
        wait()
    except KeyboardInterrupt:
        tell("Stopping.")


fleet = typer.Typer(help="Run one drill across many machines; see docs/fleet.md.", no_args_is_help=True)
BundleArgument = Annotated[Path, typer.Argument(metavar="BUNDLE", help="The folder that `fleet prepare` wrote.")]
Start = Annotated[float, typer.Option(metavar="UNIX_TIME", help="When the rebuild is ordered. The same everywhere.")]
Seconds = Annotated[float | None, typer.Option("--for", help="Stop this long after the start. Default: on SIGTERM.")]


@fleet.command()
def prepare(
    bundle: Annotated[Path, typer.Argument(help="A new folder, to be copied to every machine.")],
    replica: Annotated[list[str], typer.Option(metavar="HOST", help="Where a replica will run. Give 3 or 5.")],
    parts: Annotated[int, typer.Option(min=1, max=1000, help="How many machines will run agents.")],
    preset: Preset = None,
    scale: Scale = 1.0,
    seed: Seed = None,
    script: Script = "default",
    gateways: Annotated[int, typer.Option(min=1, help="Per replica.")] = 4,
    port: Annotated[int, typer.Option(min=1, max=65000, help="The first of each replica's six ports.")] = 7400,
    bind: Annotated[str, typer.Option(metavar="ADDRESS", help="Listen here instead of on HOST.")] = "",
    partitioned: Annotated[
        list[int] | None, typer.Option(metavar="PART", help="A part that you will cut off, from start to end.")
    ] = None,
) -> None:
    """Write the bundle: configs, throwaway credentials and the estate's recipe."""
    from rollcall.drill import fleet
    from rollcall.replica.server.layout import place

    if len(replica) not in (3, 5):
        raise BadInput("give --replica 3 or 5 times")
    recipe = fleet.Recipe(preset or "small", choose_seed(seed), scale, script, parts)
    try:
        fleet.prepare(bundle, recipe, place(replica, port), gateways, bind, partitioned or [])
    except ValueError as error:
        raise BadInput(str(error)) from error
    say(f"Wrote {bundle}: {recipe.preset} x {scale:g}, seed {recipe.seed}, in {parts} parts. It holds private keys.")


@fleet.command()
def replica(
    bundle: BundleArgument,
    number: int,
    start: Start,
    out: Out = DEFAULT_OUT,
    seconds: Seconds = None,
    data: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Keep the replica's disk here. A new folder.")
    ] = None,
    resume: Annotated[bool, typer.Option("--resume", help="Join a run under way, on whatever --data holds.")] = False,
) -> None:
    """Run one replica, play the faults that hit it, and measure its memory."""
    from rollcall.drill import fleet

    if resume and not data:
        raise BadInput("--resume needs --data")
    disk = fleet.Disk(data, resume) if data else None
    fleet.run_replica(fleet.Bundle(bundle), number, start, seconds, out, disk, say)


@fleet.command()
def part(
    bundle: BundleArgument,
    number: int,
    start: Start,
    out: Out = DEFAULT_OUT,
    seconds: Seconds = None,
    agents_per_process: Annotated[int, typer.Option(min=1, help="More if this machine is short of memory.")] = 1,
) -> None:
    """Run one part's agents and machines, numbered from 0. When stopped, it writes its result."""
    from rollcall.drill import fleet

    loaded = fleet.Bundle(bundle)
    if not 0 <= number < loaded.fleet.recipe.parts:
        raise BadInput(f"this bundle's parts are 0 to {loaded.fleet.recipe.parts - 1}")
    fleet.run_part(loaded, number, start, seconds, out, agents_per_process, say)


@fleet.command()
def conduct(bundle: BundleArgument, start: Start, out: Out = DEFAULT_OUT, standby: Standby = False) -> None:
    """Order the rebuild, send the requests, time it all and take the export. Stop the others after it ends."""
    from rollcall.drill import fleet

    timings = fleet.conduct(fleet.Bundle(bundle), start, out.absolute(), standby, say)
    print_json(timings)
    raise typer.Exit(Exit.FAILED if timings["unfinished"] else Exit.OK)


@fleet.command()
def check(
    bundle: BundleArgument,
    results: Annotated[list[Path], typer.Argument(help="Folders that hold the .result files, at any depth.")],
    out: Annotated[Path, typer.Option(metavar="DIR", help="What `fleet conduct` wrote.")] = DEFAULT_OUT,
    faults: Annotated[Path | None, typer.Option(metavar="FILE", help="The faults that you made yourself.")] = None,
    json: JsonOption = False,
) -> None:
    """Join the results into one drill's output, and check every promise."""
    from rollcall.drill import fleet

    timings = fleet.gather(fleet.Bundle(bundle), out, results, faults, lambda text: say(text, stderr=json))
    raise typer.Exit(judge(out / "estate", out, timings, json))
