"""Drafting plans. Nothing here changes anything: see `approvals` for the steps that follow."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated, Literal

import typer
from msgspec.structs import replace

from rollcall.cli.approvals import of_warrants, totals, ways_back
from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, print_table, say
from rollcall.cli.decisions import Hosts
from rollcall.cli.resources import IdArgument, SubnetOption, make_ref
from rollcall.cli.team import SkipOption, all_items, assigned_since, refuse_rows
from rollcall.client.plans import PlanFile
from rollcall.model import commands
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.requests import Goal, Kind, Like

app = typer.Typer(help="Draft a plan that changes something live. Then `approve` and `apply` it.")

STEPS_SHOWN = 50
DEFAULT_OUT = Path("plan.json")
Out = Annotated[Path, typer.Option("--out", metavar="FILE", help="Where to write the plan.")]
Reversible = Annotated[
    bool, typer.Option("--reversible", help="Only stop the other copies, or take the other links down.")
]
OnHosts = Annotated[list[str] | None, typer.Option("--host", help="Only its copy on this host. Repeatable.")]


def _draft(goal: Goal, out: Path, config: Path | None, json: bool) -> None:
    file = PlanFile(plan=(client := connect(config)).draft(goal))
    file.save(out)
    if json:
        return print_json({"id": file.id, "file": out, "plan": file.plan})
    say(file.plan.title, bold=True)
    if not file.plan.steps:
        return say(f"There is nothing to do. Wrote an empty plan to {out}.")
    shown = enumerate(file.plan.steps[:STEPS_SHOWN], 1)
    print_table(["step", "host", "action", "what"], ([n, step.host, step.action, step.summary] for n, step in shown))
    if len(file.plan.steps) > STEPS_SHOWN:
        say(f"The first {STEPS_SHOWN} of {len(file.plan.steps):,} steps. `approve --show` shows them all.")
    for line in [*totals(file.plan), *ways_back(file.plan), *of_warrants(file.plan)]:
        say(line)
    if goal.goal in ("resolve", "conflicts") and not goal.reversible:
        with suppress(Refused, Unavailable):
            first = client.draft(replace(goal, reversible=True)).steps[0]
            say(f"To keep a way back, add --reversible. It would {first.summary}.", color="yellow")
    say(f"Wrote {out}. Nothing has been changed.")
    say(f"Next: {commands.command('approve', str(out))}")


def resolve(
    kind: Annotated[Literal["vm", "port", "ip", "volume"], typer.Argument(help="What is in conflict.")],
    id: IdArgument,
    keep: Annotated[str, typer.Option(help="What stays: a vm's or a port's host, an ip's port, a volume's VM.")],
    subnet: SubnetOption = "",
    reversible: Reversible = False,
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Draft a plan that ends a conflict by removing every side but one."""
    _draft(Goal(goal="resolve", ref=make_ref(kind, id, subnet), keep=keep, reversible=reversible), out, config, json)


@app.command()
def conflicts(
    like: Annotated[Like, typer.Argument(metavar="CLASS", help="As `rollcall queue` names it.")],
    keep: Annotated[
        Literal["running", "holder", "registrar", "backup", "other"] | None,
        typer.Option(help="The side that stays of each. `other` is the one that the backup lacks."),
    ] = None,
    hosts: Annotated[
        list[str] | None, typer.Option("--host", help="Only where all that would go is on these hosts. Repeatable.")
    ] = None,
    reversible: Reversible = False,
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """End every conflict of one class, such as stopped-duplicates, by removing all sides but one."""
    goal = Goal(goal="conflicts", like=like, keep=keep or "", hosts=hosts or [], reversible=reversible)
    _draft(goal, out, config, json)


@app.command()
def choices(
    file: Annotated[Path, typer.Argument(dir_okay=False, help="From `rollcall queue --csv`, with `keep` filled in.")],
    skip: SkipOption = False,
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """End the conflicts in a spreadsheet, each as chosen there. A row whose conflict has changed since is refused."""
    from rollcall.cli import worksheet

    entries = {entry.item: entry for entry in worksheet.read(file) if entry.choice}
    items = all_items(connect(config))
    unseen = [key for key, entry in entries.items() if key in items and not entry.has_seen(items[key])]
    refuse_rows([assigned_since(entries.pop(key).line, items[key]) for key in unseen], skip)
    while chosen := [entry.choice for entry in entries.values() if entry.choice]:
        try:
            return _draft(Goal(goal="choices", choices=chosen), out, config, json)
        except Refused as error:
            if error.code != "stale-choices":
                raise
            refuse_rows([f"line {entries.pop(each.partition(':')[0]).line}, {each}" for each in error.evidence], skip)
    raise Refused(f"No row of {file} has a letter in `keep` that can be followed.", code="nothing-to-do")


def _on_one(goal: Literal["stop", "start", "reboot", "delete", "link-down", "link-up"], kind: Kind, help: str) -> None:
    @app.command(goal, help=help)
    def command(
        id: Annotated[str, typer.Argument(metavar=kind.upper())],
        hosts: OnHosts = None,
        out: Out = DEFAULT_OUT,
        config: ConfigOption = None,
        json: JsonOption = False,
    ) -> None:
        _draft(Goal(goal=goal, ref=make_ref(kind, id), hosts=hosts or []), out, config, json)


def _in_bulk(goal: Literal["leftovers", "unhold"], help: str) -> None:
    @app.command(goal, help=help)
    def command(
        hosts: Hosts = None,
        subnet: Annotated[str | None, typer.Option(help="For leftovers: only in this subnet.")] = None,
        resume: Annotated[bool, typer.Option("--resume", help="For unhold: let half-done work go on.")] = False,
        out: Out = DEFAULT_OUT,
        config: ConfigOption = None,
        json: JsonOption = False,
    ) -> None:
        if subnet is not None and goal != "leftovers":
            raise BadInput(f"{goal} acts on hosts, so it takes no --subnet")
        if resume and goal != "unhold":
            raise BadInput(f"{goal} wakes no daemon, so it takes no --resume")
        ref = None if subnet is None else make_ref("subnet", subnet)
        _draft(Goal(goal=goal, ref=ref, hosts=hosts or [], resume=resume), out, config, json)


_on_one("stop", "vm", "Stop a VM. It keeps its addresses and volumes.")
_on_one("start", "vm", "Start a stopped VM, if no other copy runs and nothing else uses its volumes or addresses.")
_on_one("reboot", "vm", "Reset a running VM in place, as its reset button would. It waits for no other host.")
_on_one("link-down", "port", "Cut a VM's port off its network. It keeps its addresses.")
_on_one("link-up", "port", "Connect a port again.")
_on_one("delete", "vm", "Delete a VM, with its ports, addresses and attachments.")
_in_bulk("leftovers", "Unbind the addresses and unexport the volumes that nothing holds.")
_in_bulk("unhold", "Let held management daemons run again, and end the warrants of silent hosts.")


@app.command()
def hold(
    hosts: Hosts = None,
    unwatched: Annotated[
        bool, typer.Option("--unwatched", help="On the hosts that a stopped hand-back has left running.")
    ] = False,
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Hold old management daemons, without touching guests. With no --host, also on silent hosts as they return."""
    if unwatched:
        from rollcall.client.rebuild import wait_settled

        if (client := connect(config)).status(allow_stale=False).phase == "handing-back":
            wait_settled(client)  # After `epoch advance`, agents have yet to say what runs.
        if not (hosts := sorted({*(hosts or ()), *client.handback().unheld})):
            raise Refused("No stopped hand-back has left a daemon running.", code="nothing-to-do")
    _draft(Goal(goal="hold", hosts=hosts or []), out, config, json)


@app.command()
def detach(
    vm: str,
    volume: Annotated[str, typer.Option()],
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Detach a volume from a VM."""
    _draft(Goal(goal="detach", ref=make_ref("attachment", vm, volume=volume)), out, config, json)
