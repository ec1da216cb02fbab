"""`rollcall recover` from tables, on a real store. tests/maps and tests/real have the other kinds of database."""

import json
import os
import pty
import shutil
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollcall.cli.common import Exit
from rollcall.cli.recover import command
from rollcall.cli.recover.night import Night
from rollcall.client import Client, first_readings
from rollcall.model.errors import Refused
from tests.cli.recovering import answering, due, question
from tests.outsider import machine
from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup

ROWS = guest("web", "a", "10.1.0.5") | {"subnets": [SUBNET]}
HOLDER = f"""import json, runpy, sys
with runpy.run_path({machine.__file__!r})["editing"](sys.argv[1]) as tables:
    tables["legacy"] = ["site-daemon"] * (json.load(sys.stdin)["action"] != "hold")
"""
GIVEN = "--backup", "backup", "--watch", 0


@pytest.fixture
def cloud(tmp_path):
    """Its one host has an old daemon, which a script can hold."""
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", ROWS | {"legacy": ["site-daemon"]})})
        cloud.kill("a")
        (script := tmp_path / "holder.py").write_text(HOLDER)
        text = (config := tmp_path / "agents/a/agent.toml").read_text().replace(machine.__file__, str(script))
        config.write_text(text.replace("act = ", 'actions = ["hold", "unhold"], act = '))
        cloud.start_agent("a")
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts} | in_backup(ROWS))
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        yield cloud


def test_it_gives_no_word_by_itself_and_goes_on_from_wherever_it_stopped(cloud):
    def status():
        return cloud.read(0, "status")

    assert question(cloud, *GIVEN) == "lost=yes" and due(cloud, *GIVEN) == ("fence", "to-come")
    cloud.cli("recover", *GIVEN, *answering("lost=no"), codes=(3,))
    assert status()["phase"] == "empty"

    assert question(cloud, *GIVEN, *answering("lost=yes")) == "hold=1" and due(cloud) == ("hold", "asking")
    assert "hold site-daemon" in cloud.log("cli") and cloud.tables("a")["legacy"]
    assert question(cloud, *GIVEN, *answering("hold=1")) == "hosts=1"
    assert not cloud.tables("a")["legacy"]
    for wrong in ("hosts=yes", "hosts=2", "hosts=no"):
        assert (
            json.loads(cloud.cli("recover", *GIVEN, *answering(wrong), "--json", codes=(3,)))["code"] == "not-confirmed"
        )
    assert not status()["hosts_whole"] and due(cloud, *GIVEN) == ("hosts", "stopped")

    assert question(cloud, *GIVEN, *answering("hosts=1")) == "seal=yes"
    assert question(cloud, *GIVEN, *answering("seal=no")) == "queue=0"
    assert not [each for each in cloud.read(0, "audit") if "Sealed" in each["what"]] and not status()["handback"]
    assert question(cloud, *GIVEN, *answering("seal=yes", "queue=0")) == "reloaded=PATH"
    assert [each for each in cloud.read(0, "audit") if "Sealed" in each["what"]] and status()["handback"] == "closed"

    shutil.rmtree(cloud.folder / "handback")  # As on another machine.
    assert due(cloud) == ("place", "asking")
    write_tables(cloud.folder / "wrong", {"hosts": cloud.hosts, "subnets": [SUBNET]})
    assert "step-failed" in cloud.cli("recover", *GIVEN, *answering("reloaded=wrong"), "--json", codes=(3,))
    assert "database-differs" in cloud.log("cli") and not cloud.tables("a")["legacy"]
    lines = json.loads(cloud.cli("recover", *GIVEN, *answering("reloaded=handback/export"), "--json"))
    assert {line["state"] for line in lines} == {"done"}
    assert cloud.tables("a")["legacy"] and (status()["phase"], status()["handback"]) == ("standby", "")
    assert question(cloud, *GIVEN) == "lost=yes"


@pytest.mark.parametrize("unheld", ["", "Hosts on which one could still act: 1."])
def test_it_goes_on_if_a_warrant_has_left_the_hold_nothing_to_do(tmp_path, monkeypatch, unheld):
    def refuse(*words, tolerated=Exit.OK):
        assert words[:2] == ("plan", "hold") and tolerated == Exit.REFUSED

    monkeypatch.chdir(tmp_path)
    (tmp_path / "hold.json").write_text("An earlier plan")
    with pytest.raises(Refused) if unheld else nullcontext():
        Night._hold(SimpleNamespace(commands=SimpleNamespace(run=refuse), _unheld=lambda: unheld))


def test_a_person_needs_one_command(cloud):
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"y\ny\ny\ny\ny\nhandback/export\n")
    words = [sys.executable, "-m", "rollcall", "recover", *map(str, GIVEN)]
    done = subprocess.run(words, cwd=cloud.folder, stdin=terminal, capture_output=True, text=True, timeout=300)
    os.close(keyboard)
    os.close(terminal)
    assert done.returncode == 0, done.stderr
    assert "1. hold a on a" in done.stdout and "[x] Release the daemons" in done.stdout
    assert cloud.tables("a")["legacy"] and cloud.read(0, "status")["phase"] == "standby"


@pytest.mark.parametrize("offers_seal", [True, False], ids=["with tables", "as for OpenStack"])
def test_the_queue_is_surveyed_once(cloud, monkeypatch, capfd, offers_seal):
    monkeypatch.setattr(command, "Night", lambda *parts: Night(*parts[:-1], offers_seal))
    calls, call = [], Client.call
    monkeypatch.setattr(Client, "call", lambda client, each: calls.append(repr(each)) or call(client, each))
    monkeypatch.chdir(cloud.folder)
    monkeypatch.setattr(sys, "stdin", SimpleNamespace(isatty=bool))
    answers = ["lost=yes", "hold=1", "hosts=1", "seal=no", "queue=0"]
    with pytest.raises(Refused, match="Reload your database"):
        command.recover(backup=[Path("backup")], watch=0, answers=answers)
    assert sum("/v1/queue" in each for each in calls) == 1 and "Nothing to decide." in capfd.readouterr().out


def test_tables_beside_a_dark_host_need_a_word_for_what_is_unknown(cloud):
    dark = guest("far", "b", "10.1.0.6")
    hosts = [*cloud.hosts, cloud.hosts[0] | {"host": "b"}]
    both = {table: [*ROWS.get(table, ()), *dark.get(table, ())] for table in ROWS}
    write_tables(cloud.folder / "with-b", {"hosts": hosts} | in_backup(both))
    given = "--backup", "with-b", "--watch", 0
    given += tuple(answering("lost=yes", "hosts=2", "hold=1", "seal=no", "reloaded=handback/export"))
    given += tuple(answering(question(cloud, *given)))
    accept = question(cloud, *given)
    assert accept.startswith("accept=") and "vm unknown, on hosts that are unknown" in cloud.log("cli")
    for wrong in ("accept=yes", "accept=no"):
        cloud.cli("recover", *given, *answering(wrong), codes=(3,))
    assert cloud.read(0, "handback")["stage"] == "closed" and not cloud.tables("a")["legacy"]
    assert "Left for later: b" in cloud.cli("recover", *given, *answering(accept))
    assert cloud.tables("a")["legacy"] and cloud.read(0, "status")["phase"] == "standby"


def test_a_release_that_is_under_way_is_followed_with_no_file_at_hand(cloud):
    answers = answering("lost=yes", "hosts=1", "hold=1", "seal=no", "queue=0", "reloaded=handback/export")
    cloud.spawn("first", "recover", "--backup", "backup", "--watch", 3600, *answers)
    until(lambda: cloud.read(0, "handback")["watch_left_s"] or cloud.running["first"].poll(), 200)
    cloud.kill("first")
    shutil.rmtree(cloud.folder / "handback")
    assert due(cloud) == ("release", "working")
    cloud.spawn("second", "recover")
    until(lambda: "under way already" in cloud.log("second"))
    with cloud.editing("a") as tables:
        tables["vms"][0]["power"] = "stopped"
    cloud.finish("second", codes=(1,))
    assert question(cloud) == "again=yes" and not cloud.tables("a")["legacy"]


@pytest.mark.parametrize("options", [["--answer", "sure=yes"], ["--answer", "lost"], ["--database", "panel"]])
def test_options_that_mean_nothing_are_refused_before_the_store_is_asked(tmp_path, options):
    with Cloud(tmp_path) as cloud:
        cloud.cli("recover", *options, codes=(2,))


@pytest.mark.parametrize(("progress", "held_up", "looks"), [(100, 0, 101), (0, 0, 47), (0, 71, 117), (10**6, 0, 602)])
def test_first_readings_are_awaited_while_they_make_progress(monkeypatch, progress, held_up, looks):
    now, asked = [0], []

    def hosts():
        asked.append(now[0])
        status = "covered" if now[0] >= progress > 0 else "blind"
        return [SimpleNamespace(host="ovn", status=status, detail=f"at {min(now[0], progress)}")]

    clock = SimpleNamespace(monotonic=lambda: now[0], sleep=lambda seconds: now.append(now.pop() + seconds))
    monkeypatch.setattr(first_readings, "time", clock)
    first_readings.wait(SimpleNamespace(hosts=hosts), print, lambda: now[0] < held_up)
    assert len(asked) == looks


def test_the_daemons_are_held_while_ovn_is_read_and_the_hosts_are_confirmed_after_that(cloud):
    hosts = cloud.hosts
    shutil.rmtree(cloud.folder / "roster")
    cloud.add_agents({"ovn": ("switch", {})})
    whole = (file := cloud.folder / "ovn.json").read_text()
    file.write_text("not yet")
    write_tables(cloud.folder / "with-ovn", {"hosts": hosts + cloud.hosts} | in_backup(ROWS))
    until(lambda: any(each["host"] == "ovn" for each in cloud.read(0, "hosts")))
    cloud.spawn("night", "recover", "--backup", "with-ovn", *answering("lost=yes", "hold=1"))
    until(lambda: "OVN's agent is still reading" in cloud.log("night"), 40)
    assert not cloud.tables("a")["legacy"] and "stands in the racks" not in cloud.log("night")
    file.write_text(whole)
    cloud.finish("night", codes=(3,))
    assert "--answer hosts=2" in cloud.log("night")


def test_all_that_must_be_read_on_the_night_is_short():
    pages = (Path(__file__).parents[2] / "docs" / name for name in ("recover.md", "runbook.md"))
    assert sum(len(page.read_text().split()) for page in pages) <= 3000
