import io
import json
from pathlib import Path

import pytest

from rollcall.model import views
from rollcall.model.requests import Goal, Ref
from rollcall.model.signed import Approval, verify

ROWS = {"vms": [("vm-1", "h2", "payroll", "p", "2", "512", "running", "")]}


def plan(steps=1):
    step = views.Step(host="h2", boot="b", action="delete", resource="vm-1", rows=ROWS, summary="something harmless")
    return views.Plan(generation=5, index=9, title="A plan", steps=[step] * steps)


@pytest.mark.parametrize(
    ("line", "goal"),
    [
        ("resolve vm v --keep h", Goal(goal="resolve", ref=Ref(kind="vm", id="v"), keep="h")),
        (
            "resolve ip ::01 --subnet s --keep p",
            Goal(goal="resolve", ref=Ref(kind="ip", id="::1", within="s"), keep="p"),
        ),
        ("resolve volume d --keep v", Goal(goal="resolve", ref=Ref(kind="volume", id="d"), keep="v")),
        ("resolve port p --keep h", Goal(goal="resolve", ref=Ref(kind="port", id="p"), keep="h")),
        ("plan leftovers --subnet s", Goal(goal="leftovers", ref=Ref(kind="subnet", id="s"))),
        ("plan hold --host a --host b", Goal(goal="hold", hosts=["a", "b"])),
        ("plan unhold", Goal(goal="unhold")),
        ("plan unhold --resume", Goal(goal="unhold", resume=True)),
        ("plan stop v", Goal(goal="stop", ref=Ref(kind="vm", id="v"))),
        ("plan delete v", Goal(goal="delete", ref=Ref(kind="vm", id="v"))),
        ("plan detach v --volume d", Goal(goal="detach", ref=Ref(kind="attachment", id="v", within="d"))),
    ],
)
def test_drafting_only_drafts(replicas, cli, line, goal):
    replicas.script(draft=plan())
    ran = cli(f"{line} --out 'my plan.json'")
    assert ran.code == 0 and ran.out.endswith("rollcall approve 'my plan.json'\n")
    assert replicas.got("draft")[0] == (goal,) and not replicas.got("decide")


def test_approval_shows_and_signs_the_rows_and_apply_follows_the_plan(replicas, cli):
    replicas.script(draft=plan(2), progress=views.Progress(plan="p", state="done", done=2, steps=2))
    cli("plan delete vm-1")
    assert cli("apply plan.json").code == 3
    shown = cli("approve plan.json --yes").out
    assert "delete vm-1 on h2" in shown and "name=payroll" in shown and "harmless" not in shown
    assert cli("apply plan.json").code == 0
    [decision] = {decision.id: decision for decision, _ in replicas.got("decide")}.values()
    key = replicas.site.authority.operator_key.public_key()
    signed = [verify(approval, Approval, key) for approval in decision.what.approvals]
    assert [(each.step, each.rows, each.generation) for each in signed] == [(0, ROWS, 5), (1, ROWS, 5)]
    assert replicas.got("progress")[0] == (signed[0].plan,)


@pytest.mark.parametrize(
    ("steps", "options", "code"),
    [(1, "", 2), (10, "--yes", 0), (11, "--yes", 2), (11, "--yes --count 10", 3), (11, "--count 11", 0)],
)
def test_confirmation_without_a_terminal(replicas, cli, steps, options, code):
    replicas.script(draft=plan(steps))
    cli("plan leftovers")
    assert cli(f"approve plan.json {options}").code == code
    assert len(json.loads(Path("plan.json").read_text())["approvals"]) == (0 if code else steps)


@pytest.mark.parametrize(("steps", "typed", "code"), [(1, "y", 0), (1, "", 3), (11, "11", 0), (11, "12", 3)])
def test_confirmation_on_a_terminal(replicas, cli, monkeypatch, steps, typed, code):
    replicas.script(draft=plan(steps))
    cli("plan leftovers")
    keyboard = io.StringIO(typed + "\n")
    keyboard.isatty = lambda: True
    monkeypatch.setattr("sys.stdin", keyboard)
    assert cli("approve plan.json").code == code


def test_a_plan_edited_after_approval_is_not_sent(replicas, cli):
    replicas.script(draft=plan())
    cli("plan delete vm-1")
    cli("approve plan.json --yes")
    Path("plan.json").write_text(Path("plan.json").read_text().replace("vm-1", "vm-2"))
    assert "changed after" in cli("apply plan.json").err and not replicas.got("decide")


def test_a_failed_plan_says_why(replicas, cli):
    problem = views.Problem(code="changed", message="vm-1 changed since")
    replicas.script(draft=plan(), progress=views.Progress(plan="p", state="failed", done=0, steps=1, problem=problem))
    cli("plan delete vm-1")
    cli("approve plan.json --yes")
    ran = cli("apply plan.json")
    assert ran.code == 1 and "vm-1 changed since" in ran.err


@pytest.mark.parametrize(("options", "side_by_side"), [("", True), ("--in-order", False)])
def test_steps_overlap_unless_the_operator_says_not(replicas, cli, options, side_by_side):
    replicas.script(draft=plan(11), progress=views.Progress(plan="p", state="done", done=11, steps=11))
    cli("plan leftovers")
    cli("approve plan.json --count 11")
    assert cli(f"apply plan.json {options}").code == 0
    assert {decision.what.side_by_side for decision, _ in replicas.got("decide")} == {side_by_side}
