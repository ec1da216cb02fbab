"""Drafting plans. Nothing here changes anything: see `approvals` for the steps that follow."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from rollcall.cli.approvals import totals
from rollcall.cli.common import ConfigOption, JsonOption, connect, print_json, print_table, say
from rollcall.cli.decisions import Hosts
from rollcall.cli.resources import IdArgument, SubnetOption, make_ref
from rollcall.client.plans import PlanFile
from rollcall.model import commands
from rollcall.model.errors import BadInput
from rollcall.model.requests import Goal, Like

app = typer.Typer(help="Draft a plan that changes something live. Then `approve` and `apply` it.")

STEPS_SHOWN = 50
DEFAULT_OUT = Path("plan.json")
Out = Annotated[Path, typer.Option("--out", metavar="FILE", help="Where to write the plan.")]


def _draft(goal: Goal, out: Path, config: Path | None, json: bool) -> None:
    file = PlanFile(plan=connect(config).draft(goal))
    file.save(out)
    if json:
        return print_json({"id": file.id, "file": out, "plan": file.plan})
    say(file.plan.title, bold=True)
    if not file.plan.steps:
        return say(f"There is nothing to do. Wrote an empty plan to {out}.")
    shown = enumerate(file.plan.steps[:STEPS_SHOWN], 1)
    print_table(["step", "host", "action", "what"], ([n, step.host, step.action, step.summary] for n, step in shown))
    if len(file.plan.steps) > STEPS_SHOWN:
        say(f"The first {STEPS_SHOWN} of {len(file.plan.steps):,} steps. `approve` shows them all.")
    for line in totals(file.plan):
        say(line)
    say(f"Wrote {out}. Nothing has been changed.")
    say(f"Next: {commands.command('approve', str(out))}")


def resolve(
    kind: Annotated[Literal["vm", "port", "ip", "volume"], typer.Argument(help="What is in conflict.")],
    id: IdArgument,
    keep: Annotated[str, typer.Option(help="What stays: a vm's or a port's host, an ip's port, a volume's VM.")],
    subnet: SubnetOption = "",
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Draft a plan that ends a conflict by removing every side but one."""
    _draft(Goal(goal="resolve", ref=make_ref(kind, id, subnet), keep=keep), out, config, json)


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
    out: Out = DEFAULT_OUT,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """End every conflict of one class, such as stopped-duplicates, by removing all sides but one."""
    _draft(Goal(goal="conflicts", like=like, keep=keep or "", hosts=hosts or []), out, config, json)


def _on_vm(goal: Literal["stop", "delete"], help: str) -> None:
    @app.command(goal, help=help)
    def command(vm: str, out: Out = DEFAULT_OUT, config: ConfigOption = None, json: JsonOption = False) -> None:
        _draft(Goal(goal=goal, ref=make_ref("vm", vm)), out, config, json)


def _in_bulk(goal: Literal["leftovers", "hold", "unhold"], help: str) -> None:
    @app.command(goal, help=help)
    def command(
        hosts: Hosts = None,
        subnet: Annotated[str | None, typer.Option(help="For leftovers: only in this subnet.")] = None,
        out: Out = DEFAULT_OUT,
        config: ConfigOption = None,
        json: JsonOption = False,
    ) -> None:
        if subnet is not None and goal != "leftovers":
            raise BadInput(f"{goal} acts on hosts, so it takes no --subnet")
        ref = None if subnet is None else make_ref("subnet", subnet)
        _draft(Goal(goal=goal, ref=ref, hosts=hosts or []), out, config, json)


_on_vm("stop", "Stop a VM. It keeps its addresses and volumes.")
_on_vm("delete", "Delete a VM, with its ports, addresses and attachments.")
_in_bulk("leftovers", "Unbind the addresses and unexport the volumes that nothing holds.")
_in_bulk("hold", "Hold old management daemons, without touching guests.")
_in_bulk("unhold", "Let held management daemons run again.")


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
