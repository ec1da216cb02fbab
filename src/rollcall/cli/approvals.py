"""Approving a plan with the operator's key, and applying it."""

import contextlib
import sys
import time
from pathlib import Path
from typing import Annotated

import typer

from rollcall.cli import plan_summary
from rollcall.cli.common import (
    ConfigOption,
    Exit,
    JsonOption,
    WhyOption,
    connect,
    find_config,
    print_json,
    print_problem,
    say,
)
from rollcall.cli.resources import pairs
from rollcall.client import Client
from rollcall.client.plans import PlanFile
from rollcall.common.config import ClientConfig, load
from rollcall.common.display import clock
from rollcall.model.actions import UNDONE_BY
from rollcall.model.commands import command
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.requests import Apply
from rollcall.model.tables import row_fields
from rollcall.model.views import Plan, Progress, Step

LARGE_PLAN_STEPS = 10
CUSTOMERS_SHOWN = 40
HOSTS_SHOWN = 40
POLL_S = 0.1
_ON_A_WARRANT = {
    "hold": "by a warrant, once its agent reaches the store",
    "unhold": "only ends its warrant: its agent holds no further daemon, and wakes none",
}
File = Annotated[Path, typer.Argument(help="The plan file.")]


def _show(plan: Plan, project: str, *, stderr: bool) -> None:
    """Only what agents check. The title and summaries are the store's words, and could differ from the rows."""
    for number, step in enumerate(plan.steps, 1):
        if project and project not in plan_summary.customers(step):
            continue
        say(f"{number}. {step.action} {step.resource} on {step.host}", bold=True, stderr=stderr)
        if not step.boot and (meaning := _ON_A_WARRANT.get(step.action)):
            say(f"     {meaning}", stderr=stderr)
        for table, rows in step.rows.items():
            for row in rows:
                say(f"     {table}: {pairs(row_fields(table, row))}", stderr=stderr)
        for table, rows in step.kept.items():
            for row in rows:
                say(f"     only while this stays, in {table}: {pairs(row_fields(table, row))}", stderr=stderr)


def _summarise(planned: PlanFile, most: int | None, *, stderr: bool) -> None:
    say(f"Plan {planned.id}, by customer:", bold=True, stderr=stderr)
    for line in [*plan_summary.by_customer(planned.plan, most), *totals(planned.plan), *ways_back(planned.plan)]:
        say(line, stderr=stderr)


def of_warrants(plan: Plan, most: int | None = HOSTS_SHOWN) -> list[str]:
    """Returns what the plan's signature allows beyond its steps, and how to end that."""
    if not (hosts := plan.warranted.hosts if plan.warranted else []):
        return []
    shown = hosts[:most]
    named = ", ".join(shown) + f" and {len(hosts) - len(shown):,} more" * (shown != hosts)
    return [
        f"This also signs a warrant for each host that does not answer: {named}.",
        "Its agent holds the old daemons there as soon as it reaches the store, and leaves the guests alone.",
        "That lasts until `rollcall handback` or `rollcall plan unhold` releases the host.",
    ]


def totals(plan: Plan) -> list[str]:
    """For a plan too long to take in. Like `_show`, it goes only by what is signed."""
    hosts: dict[str, list[str]] = {}
    for step in plan.steps if len(plan.steps) > LARGE_PLAN_STEPS else ():
        hosts.setdefault(plan_summary.what(step), []).append(step.host)
    return [f"In all: {what}, {len(on):,} times; hosts: {len(set(on)):,}." for what, on in hosts.items()]


def ways_back(plan: Plan) -> list[str]:
    """How to undo its first steps, and which cannot be undone."""
    lines, deleted = [], {(step.host, step.resource) for step in plan.steps if step.action == "delete"}
    undoable = [step for step in plan.steps if step.action in UNDONE_BY and (step.host, step.resource) not in deleted]
    undoable = [step for step in undoable if not _stops_a_stopped_vm(step)]
    for step in undoable:
        named = [step.resource] if step.rows else []
        lines.append(f"To undo: {command('plan', UNDONE_BY[step.action], *named, '--host', step.host)}")
    if len(lines) > LARGE_PLAN_STEPS:
        lines[3:] = [f"And likewise for {len(lines) - 3:,} more."]
    if any(step.action == "hold" for step in undoable):
        lines.append("An unhold needs --resume, and fails if input waits for a daemon. `rollcall handback` does not.")
    if any(_stops_a_stopped_vm(step) and (step.host, step.resource) not in deleted for step in plan.steps):
        lines.append("A stop of a stopped VM only switches its autostart off. To undo that, use `virsh autostart`.")
    if any(step.action == "stop" for step in undoable):
        lines.append("A start is refused while any hypervisor is silent, unless you attest that it is off.")
    final = sorted({step.action for step in plan.steps} - UNDONE_BY.keys())
    return lines + [f"Rollcall cannot undo: {', '.join(final)}."] * bool(final)


def _stops_a_stopped_vm(step: Step) -> bool:
    vms = step.rows.get("vms", ()) if step.action == "stop" else ()
    return any(row_fields("vms", row)["power"] == "stopped" for row in vms)


def _confirm(steps: int, yes: bool, count: int | None) -> None:
    large = steps > LARGE_PLAN_STEPS
    if count is None and (not steps or (yes and not large)):
        return
    if count is None and not sys.stdin.isatty():
        next_step = "Read the plan, and add " + ("--count with its number of steps." if large else "--yes.")
        raise BadInput("there is no terminal to confirm on. Nothing was signed.", next_step=next_step)
    if count is None and large:
        count = typer.prompt(f"This changes live resources in {steps} steps. Type that number", type=int, err=True)
    if count is not None and count != steps:
        raise Refused(f"the plan has {steps} steps, not {count}. Nothing was signed.", code="not-confirmed")
    if count is None and not typer.confirm("Sign this plan?", err=True):
        raise Refused("Nothing was signed.", code="not-confirmed")


def approve(
    file: File,
    yes: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask. Not enough for more than 10 steps.")] = False,
    count: Annotated[int | None, typer.Option(help="The plan's number of steps. Do not ask.")] = None,
    minutes: Annotated[float, typer.Option(min=0.1, max=24 * 60, help="How long the approval lasts.")] = 60,
    show: Annotated[bool, typer.Option("--show", help="Print every row of every step, and sign nothing.")] = False,
    project: Annotated[str, typer.Option(help="With --show: only this customer's steps.")] = "",
    id: Annotated[str, typer.Option(help="Sign only if it is still the plan that --show gave this id.")] = "",
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Show a plan, and sign exactly that. It needs no network: the key stays on this machine."""
    from rollcall.client.rebuild import operator_key

    planned, key = PlanFile.load(file), operator_key(load(find_config(config), ClientConfig))
    steps = len(planned.plan.steps)
    if project and not show:
        raise BadInput("--project needs --show. An approval is always of the whole plan.")
    if id not in ("", planned.id):
        raise Refused(f"{file} holds plan {planned.id}, not {id}. Nothing was signed.", code="not-confirmed")
    if not project:
        _summarise(planned, None if show else CUSTOMERS_SHOWN, stderr=json)
    if show or steps <= LARGE_PLAN_STEPS:
        _show(planned.plan, project, stderr=json)
    else:
        say(f"To read every row that you would sign: {command('approve', str(file), '--show')}", stderr=json)
    for line in of_warrants(planned.plan, None if show else HOSTS_SHOWN):
        say(line, stderr=json)
    if show:
        return print_json({"id": planned.id, "file": file, "steps": steps}) if json else None
    _confirm(steps, yes, count)
    expires_at = time.time() + 60 * minutes
    planned.approve(key, expires_at)
    planned.save(file)
    if json:
        return print_json({"id": planned.id, "file": file, "steps": steps, "expires_at": expires_at})
    say(f"Approved plan {planned.id} until {clock(expires_at)}. A step lapses if its resource changes.")
    say(f"Next: {command('apply', str(file))}")


def _follow(client: Client, plan: str, stall_s: float) -> Progress:
    done, changed_at, shown_at = 0, time.monotonic(), time.monotonic()
    failures: list[str] = []
    while (now := time.monotonic()) < changed_at + stall_s:
        with contextlib.suppress(Unavailable):
            progress = client.progress(plan)
            if progress.state != "running":
                return progress
            failures = [progress.problem.message] if progress.problem else []
            if progress.done != done:
                done, changed_at = progress.done, now
            if now > shown_at + 2:
                say(f"{done:,} of {progress.steps:,} steps done", stderr=True)
                shown_at = now
        time.sleep(POLL_S)
    message = f"no step has finished for {stall_s:g} s, after {done:,} did. The store keeps trying."
    next_step = "Run the same command again to go on watching."
    raise Unavailable(message, code="uncertain", evidence=failures, next_step=next_step)


def apply(
    file: File,
    why: WhyOption = "",
    timeout: Annotated[float, typer.Option(min=0.1, help="Stop watching after this many seconds with no step.")] = 120,
    in_order: Annotated[bool, typer.Option("--in-order", help="Never run independent steps side by side.")] = False,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Send an approved plan to the store, and follow it to its end. Running it again repeats no step."""
    planned = PlanFile.load(file)
    planned.check_approved()
    progress = Progress(plan=planned.id, state="done", done=0, steps=0)
    if planned.approvals:
        client = connect(config)
        side_by_side = not in_order and len(planned.approvals) > LARGE_PLAN_STEPS
        what = Apply(approvals=planned.approvals, side_by_side=side_by_side, warrants=planned.warrants or [])
        try:
            client.decide(what, why)
        except Refused as error:
            if error.code != "plan-used":
                raise
            say("This plan was sent before, and no step is repeated.", stderr=True)
        progress = _follow(client, planned.id, timeout)
    if json:
        print_json(progress)
    else:
        say(f"Plan {progress.plan}: {progress.state}, {progress.done:,} of {progress.steps:,} steps carried out.")
    if problem := progress.problem:
        print_problem(problem.code, problem.message, problem.evidence, problem.next_step)
    if progress.state == "failed":
        raise typer.Exit(Exit.FAILED)
