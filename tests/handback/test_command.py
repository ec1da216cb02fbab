"""`rollcall handback` does what its options say, or refuses. The store is a desk."""

import json
from types import SimpleNamespace

import pytest
import typer
from typer.testing import CliRunner

from rollcall.backup.verdict import Verdict
from rollcall.cli import handback as command
from rollcall.client.plans import PlanFile
from rollcall.database import applied
from rollcall.model import blocks, requests
from rollcall.model.errors import Refused
from rollcall.model.signed import sign
from rollcall.model.views import Problem
from rollcall.replica.queries import plans
from tests.ledger.desk import KEY, merged, vm
from tests.open_bugs import bug
from tests.standby.test_cycle import Cycle

RIGHT = vm("on-hv00", "hv00"), vm("on-hv01", "hv01")


@pytest.fixture
def desk(monkeypatch, tmp_path):
    desk = Cycle(hypervisors=2)

    def decide(what, why="", after=0):
        answer = desk.decide(what)
        assert not isinstance(answer, Problem), answer
        return answer

    def close(*_, **__):
        decide(requests.Close(generation=None if desk.state.in_incident else desk.next_generation()))
        decide(requests.Roster())  # In place of whole cables.
        desk.work(3)
        desk.settle()
        return desk.progress

    def status(**_):
        return SimpleNamespace(store=desk.state.store, generation=desk.state.epoch.generation, index=desk.state.index)

    def unpack(_, folder):
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "manifest.json").write_text(json.dumps({"generation": desk.state.epoch.generation}))

    def run(*options, database=RIGHT):
        backup = SimpleNamespace(blocks=blocks.encode(merged(desk.base, *database)), is_a_dump=False)
        monkeypatch.setattr(command.compare, "read", lambda *_: backup)
        result = CliRunner().invoke(app, ["--out", str(tmp_path), *options])
        return getattr(result.exception, "code", result.exception) or 0

    client = SimpleNamespace(config=None, handback=lambda: desk.progress, decide=decide, status=status, export=list)
    client.hosts = lambda: [SimpleNamespace(host=host, status="covered") for host in desk.connections]
    monkeypatch.setattr(command, "connect", lambda config: client)
    monkeypatch.setattr(command.compare, "copy_of_the_ledger", lambda _: desk.copy())
    monkeypatch.setattr(command.procedure, "close", close)
    monkeypatch.setattr(command.procedure, "wait", lambda *_: desk.finish())
    monkeypatch.setattr(command.procedure, "operator_key", lambda config: KEY)
    monkeypatch.setattr("rollcall.export.archive.unpack", unpack)
    (app := typer.Typer()).command()(command.handback)
    desk.command, desk.client = run, client
    return desk


@pytest.mark.parametrize("option", ["--except=hv01", "--resume", "--stay", "--watch=30"])
def test_an_option_that_the_running_release_lacks_is_refused(desk, option):
    desk.hand_back()
    assert desk.command("--backup=right", option) == "handing-back"


def test_the_same_options_again_only_follow_it(desk):
    desk.hand_back(kept=["hv01"])
    assert desk.command("--backup=right", "--except=hv01", "--watch=5") == 0 and desk.held == {"hv01"}


@pytest.mark.parametrize("option", ["--repair=repair", "--why=resumed"])
def test_a_release_goes_on_only_with_the_repaired_databases(desk, monkeypatch, option):
    """They may have been lost again, and the command would invite neutron into whatever has their names."""
    verdict = Verdict(desk.state.epoch.generation, "", [], [], {}, stamp=applied.Stamp("placement", "stamp"))
    monkeypatch.setattr(command, "verdict_of", lambda *_: verdict)
    monkeypatch.setattr(applied, "_has", lambda *_: False)
    monkeypatch.setattr(command.control_plane, "choose", lambda *_: None)
    monkeypatch.setattr(command.procedure, "wait", lambda *_: desk.progress)
    desk.hand_back(control_plane="openstack", stamps=sign(applied.Stamps([verdict.stamp]), KEY))
    assert desk.command(option) == "database-differs"


@pytest.mark.parametrize("when", ["before the release", bug("in it", "gate-opens-on-an-unrepaired-database")])
def test_no_daemon_is_released_onto_reloaded_tables_that_were_lost_again(desk, when):
    if when == "in it":
        desk.hand_back()
    desk.command("--backup=stale", database=RIGHT[:1])
    assert desk.held


def test_the_release_is_signed_with_the_repairs_stamp(desk, monkeypatch):
    verdict = Verdict(desk.state.epoch.generation, "", [], [], {}, stamp=applied.Stamp("panel", "stamp", "sqlite"))
    monkeypatch.setattr(command, "verdict_of", lambda *_: verdict)
    monkeypatch.setattr(applied, "_has", lambda *_: True)
    monkeypatch.setattr(command.handback_records, "write", lambda *_: None)
    monkeypatch.setattr(command.procedure, "wait", lambda *_: desk.progress)
    desk.command("--repair=repair")
    assert command.procedure.stamps_of(desk.client, desk.progress) == [verdict.stamp]


@pytest.mark.parametrize(("how", "stage"), [("silent", "open"), ("returned", "open"), ("covered", "released")])
def test_a_host_that_verify_holds_keeps_the_incident_open_only_if_it_answers(desk, monkeypatch, how, stage):
    status, returned = ("covered", {"hv01": 1}) if how == "returned" else (how, {})
    desk.client.recovery = lambda: SimpleNamespace(returned=returned)
    verdict = Verdict(desk.state.epoch.generation, "", [], [], {"hv01: a difference": ["hv01"]})
    monkeypatch.setattr(command, "verdict_of", lambda *_: verdict)
    monkeypatch.setattr(command.control_plane, "choose", lambda *_: None)
    monkeypatch.setattr(command.handback_records, "write", lambda *_: None)
    desk.client.hosts = lambda: [SimpleNamespace(host=host, status=status) for host in desk.daemons]
    assert desk.command("--repair=repair", "--watch=1") == 0
    assert (desk.progress.stage, list(desk.progress.left), desk.held) == (stage, ["hv01"], {"hv01"})


def test_advice_on_thousands_of_floating_ips_takes_one_line(tmp_path, capsys):
    advise, commands = command.control_plane.FloatingAdvice(tmp_path), "openstack floating ip set\n" * 500
    for _ in range(4):
        advise(commands)
    assert capsys.readouterr().err.count("\n") == 1 and (tmp_path / "floating-ips.txt").read_text() == commands * 4


def test_records_that_a_killed_command_had_put_off_are_written_by_the_next(desk, tmp_path, monkeypatch):
    desk.hand_back(stay=True)
    command.handback_records.put_off(tmp_path)
    monkeypatch.setattr(command.procedure, "wait", lambda *_: desk.progress)  # They are made from the desk meanwhile.
    desk.command()
    assert (tmp_path / "changes.jsonl").exists() and not command.handback_records.are_due(tmp_path)


def test_a_release_with_a_script_needs_it_again_and_a_cancel_puts_its_hosts_back(desk, tmp_path):
    (script := tmp_path / "plane").write_text(f"#!/bin/sh\ncat >{tmp_path}/$1\n")
    script.chmod(0o700)
    desk.hand_back(control_plane="script")
    assert desk.command() == "handing-back"
    assert desk.command("--cancel") == "hosts-not-opened" and desk.progress.stage == "open"
    desk.hand_back(control_plane="script")
    assert desk.command("--cancel", f"--control-plane={script}") == 0
    assert (tmp_path / "open").read_text().split() == ["hv00", "hv01"]


def test_so_does_the_hand_back_of_a_host_that_it_left(desk):
    desk.hand_back(control_plane="script", kept=["hv01"], watch_s=0)
    while desk.progress.in_incident:
        duties = desk.progress.duties
        desk.decide(requests.ControlPlaneSays(release=duties.release, closed=True, opened=duties.to_open))
        desk.work(1)
    assert desk.command("--backup=right") == "handing-back" and desk.held == {"hv01"}


def test_the_command_keeps_a_host_that_changes_after_its_comparison(desk, monkeypatch):
    release = command.procedure.release
    monkeypatch.setattr(command.procedure, "release", lambda *a, **k: desk.stop_vm("hv01") or release(*a, **k))
    assert desk.command("--backup=right", "--watch=1") == 0 and desk.held == {"hv01"}


def test_a_release_that_a_colleague_cancels_is_no_success(desk, monkeypatch):
    monkeypatch.setattr(command.procedure, "wait", lambda *_: desk.decide(requests.Reopen()) and desk.progress)
    assert desk.command("--backup=right") == 1


@pytest.mark.parametrize("deed", ["create", "reserve", "step", "hold"])
def test_whatever_touches_a_guest_outdates_a_repair(desk, deed):
    with command.procedure.closed_for_a_repair(desk.client):
        written = desk.state.index
    assert desk.provision("refused").problem.code == "handing-back"
    desk.decide(requests.Reopen())
    if deed in ("create", "reserve"):
        desk.ask("late", reserve=deed == "reserve")
    else:
        desk.held -= {"hv01"} if deed == "hold" else set()
        desk.tell("hv01", vm("on-hv00", "hv01", "stopped"))
        desk.work(5)
        about = {"goal": "resolve", "ref": requests.Ref(kind="vm", id="on-hv00"), "keep": "hv00"}
        plan = PlanFile(plan=plans.draft(desk.world, requests.Goal(**{"goal": "hold"} if deed == "hold" else about)))
        plan.approve(KEY, 1e12)
        desk.decide(requests.Apply(approvals=plan.approvals))
    desk.work(10)
    assert (desk.acts or deed == "reserve") and (desk.progress.acted > written) == (deed != "hold")


def test_a_refused_repair_leaves_provisioning_open(desk):
    with pytest.raises(Refused), command.procedure.closed_for_a_repair(desk.client):
        raise Refused("it differs")
    assert desk.progress.stage == "open"


def signed(folder, choose=lambda line: True, edit=lambda line: line):
    """The option that accepts the chosen lines of the last refusal, in a file as Notepad saves it."""
    lines = filter(choose, map(edit, (folder / "differences.txt").read_text().splitlines()))
    (file := folder.with_suffix(".signed")).write_text("\r\n".join(lines), "utf-8-sig")
    return f"--accept={file}"


def uncomment(line):
    return line.removeprefix("# ")


def stopped(*hosts):
    return [vm(f"on-{host}", host, "stopped" if host in hosts else "running") for host in ("hv00", "hv01")]


@pytest.mark.parametrize("options", [["--no-compare"], ["--backup=wrong", "--accept=1"]])
def test_no_option_releases_a_daemon_to_a_difference_that_nobody_has_seen(desk, options):
    assert desk.command(*options, "--watch=1", database=stopped("hv00")) and not desk.acts


def test_a_signature_covers_only_its_own_difference(desk, tmp_path):
    assert desk.command("--backup=wrong", database=stopped("hv00")) == "database-differs"
    assert desk.command("--backup=wrong", f"--accept={tmp_path}/differences.txt", database=stopped("hv00"))
    options = "--backup=wrong", signed(tmp_path), "--watch=1"
    assert desk.command(*options, database=stopped("hv01")) == "database-differs" and not desk.acts
    assert desk.command(*options, database=stopped("hv00")) == 0 and not desk.held


def test_one_line_signs_for_like_differences_and_for_no_further_one(desk, tmp_path):
    database = [*RIGHT, *(vm(f"gone-{n}", "hv00") for n in range(4))]
    assert desk.command("--backup=wrong", database=database[:-1]) == "database-differs"
    options = "--backup=wrong", signed(tmp_path, lambda line: line.startswith("all 3: "), uncomment), "--watch=1"
    for other in (database, [*RIGHT, *database[-3:]]):
        assert desk.command(*options, database=other) == "database-differs" and not desk.acts
    assert desk.command(*options, database=database[:-1]) == 0 and not desk.held


@pytest.mark.parametrize(("deleted", "edit"), [("on-hv01", str), ("on-hv0", str), ("on-hv01", uncomment)])
def test_a_line_that_is_deleted_from_a_copy_is_not_signed_by_its_heading(desk, tmp_path, deleted, edit):
    database = stopped("hv00", "hv01")
    assert desk.command("--backup=wrong", database=database) == "database-differs"
    option = signed(tmp_path, lambda line: deleted not in line, edit)
    assert desk.command("--backup=wrong", option, "--watch=1", database=database) == "database-differs"


def test_a_refusal_in_standby_changes_nothing(desk):
    assert desk.command("--backup=right", "--except=hv01", "--watch=1") == 0
    before = desk.state.index
    assert desk.command("--backup=wrong", database=RIGHT[:1]) == "database-differs" and desk.state.index == before


def test_nor_does_one_in_an_incident_close_provisioning(desk):
    before = desk.state.index
    assert desk.command("--backup=wrong", database=RIGHT[:1]) == "database-differs" and desk.state.index == before
    assert desk.command("--backup=right", "--watch=1") == 0 and not desk.held


def test_a_vm_that_was_deleted_since_does_not_keep_a_host_held(desk):
    assert desk.command("--backup=right", "--except=hv01", "--watch=1") == 0
    desk.tell("hv00", gone := vm("gone", "hv00", ip="10.0.0.99"))
    desk.tell("hv00", removed=gone, why="deleted")
    desk.work(5)
    assert desk.command("--backup=right", "--watch=1") == 0 and not desk.held


def test_a_second_incident_keeps_the_firsts_reports(desk, tmp_path):
    made = [desk.provision("first", project="acme").vm]
    assert desk.command("--backup=old") == "database-differs"
    assert desk.command("--backup=old", signed(tmp_path), "--watch=1") == 0
    (tmp_path / "differences.txt").unlink()
    desk.night(vm(made[0], "hv00"))
    desk.lose()
    first = {path.name: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    assert any(made[0].encode() in text for text in first.values())
    assert desk.command() == desk.command() == 0
    assert first == {path.name: path.read_bytes() for path in tmp_path.glob("generation-100/**/*") if path.is_file()}
