"""The drill's inputs, outputs and manners."""

import json
import signal
import subprocess
import sys
import time

import pytest

from rollcall.cli.drill import judge
from rollcall.drill import out as output
from rollcall.model.tables import COLUMNS
from tests.drill.handmade import (
    Out,
    backup_of,
    cloud,
    drill,
    leftovers,
    provision,
    read,
    row,
    start,
    vm,
    write_estate,
)


def test_requests_and_operator_acts_reach_the_machines_and_the_output(tmp_path):
    live = cloud()
    live["volumes"].append(row("volumes", "spare", "st", "5", "shop", "false"))
    out = drill(
        tmp_path,
        [
            {"at": 0, "operator": ["status", "--json"]},
            provision(4, "new", volume="spare", host="hv-d", ip="10.0.0.99"),
            provision(4, "nonsense", vcpus=0),
            read(4, "address", subnet="front", ip="10.0.0.10"),
            read(4, "not-an-address", subnet="front", ip="ten"),
            {"at": 5, "operator": ["no-such-command"]},
            {"at": 5, "operator": ["export", "--format", "csv", "--out", "mine"]},
        ],
        live=live,
        out="very/" * 30 + "deep",
    )
    assert [line["exit"] for line in out.lines("operator")] == [0, 2, 0]
    assert (out.folder / "operator" / "mine" / "vms.csv").exists()
    assert (out.history["new"]["outcome"], out.history["new"]["ip"]) == ("created", "10.0.0.99")
    assert out.history["nonsense"]["outcome"] == "refused"
    assert (out.history["address"]["state"], out.history["not-an-address"]["state"]) == ("live", None)
    assert out.timings["first_provision_s"] == out.history["new"]["done"]
    assert {(c["host"], c["action"], c["sender"]) for c in out.lines("commands") if c["accepted"]} == {
        ("st", "export", "store"),
        ("hv-d", "create", "store"),
    }
    assert {"volume": "spare", "vm": "new", "host": "hv-d"} in out.table("after/attachments")


def test_odd_ids_and_further_columns_survive_without_a_backup(tmp_path):
    hosts = ["a b", "../../etc", 'Ünï, "cödé" ☁', "NULL", "x" * 300]
    live = {
        "hosts": [row("hosts", host, "hypervisor", "rack 1", "8", "8192") for host in hosts],
        "vms": [vm(f"vm\r\non {host}", host) | {"owner": f"{host}\r"} for host in hosts],
        "ports": [],
    }
    (tmp_path / "out" / "export").mkdir(parents=True)
    (tmp_path / "out" / "export" / "stale.csv").touch()
    (tmp_path / "out" / "notes.txt").write_text("mine")
    out = drill(tmp_path, live=live, backup=None)
    assert out.table("after/vms") == live["vms"]
    assert out.states() == {each["vm"]: ("live", "") for each in live["vms"]}
    assert {path.stem for path in (out.folder / "after").iterdir()} == set(COLUMNS)
    assert (out.folder / "notes.txt").read_text() == "mine"
    assert not (out.folder / "export" / "stale.csv").exists()


def test_a_cloud_with_no_agent_at_all_stays_unknown(tmp_path):
    out = drill(tmp_path, live={}, backup=backup_of(cloud()))
    assert {state for state, _ in out.states().values()} == {"unknown"}


@pytest.mark.parametrize(
    ("path", "text", "message"),
    [
        ("backup/ips.csv", "subnet,ip,port,host,shared\nfront,10.0.0.300,p,,false\n", "ips.csv, line 2"),
        ("live/vms.csv", "vm,host,vcpus\nv,hv-a,many\n", "'many' is not a whole number"),
        ("events.jsonl", '{"at": 1, "fault": "kill_replica", "replica": 3}\n', "line 1: there is no replica 3"),
    ],
)
def test_a_malformed_estate_is_refused(tmp_path, path, text, message):
    estate = write_estate(tmp_path / "estate", cloud(), backup_of(cloud()))
    (estate / path).write_text(text)
    process = start(tmp_path, "drill", "--estate", estate, "--out", tmp_path / "out")
    _, stderr = process.communicate()
    assert (process.returncode, message in stderr, "Traceback" in stderr) == (2, True, False), stderr
    assert leftovers(tmp_path) == []


def test_it_never_overwrites_the_estate(tmp_path):
    estate = write_estate(tmp_path / "after", cloud(), None)
    process = start(tmp_path, "drill", "--estate", estate, "--out", tmp_path)
    assert "would overwrite" in process.communicate()[1]
    assert Out(estate).table("live/vms") == cloud()["vms"]


def wait_for_line(process, beginning):
    return next(line.strip() for line in process.stdout if beginning in line)


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_it_even_a_paused_one(tmp_path, how):
    events = [
        {"at": 0, "fault": "pause_agent", "hosts": ["hv-a"], "seconds": 300},
        {"at": 0.5, "fault": "pause_replica", "replica": 1, "seconds": 300},
        read(300, "late", vm="vm-a"),
    ]
    estate = write_estate(tmp_path / "estate", cloud(), None, events)
    with start(tmp_path, "drill", "--estate", estate, "--out", tmp_path / "out") as process:
        wait_for_line(process, "pause_replica")
        assert len(leftovers(tmp_path)) > 10
        process.send_signal(how)
        assert process.wait(30) != 0
    deadline = time.monotonic() + 30
    while leftovers(tmp_path) and time.monotonic() < deadline:
        time.sleep(0.1)
    assert leftovers(tmp_path) == []


def test_keep_leaves_a_cluster_for_the_cli(tmp_path):
    estate = write_estate(tmp_path / "estate", cloud(), backup_of(cloud()))
    with start(tmp_path, "drill", "--estate", estate, "--out", tmp_path / "out", "--keep") as process:
        try:
            config = wait_for_line(process, "ROLLCALL_CONFIG=").partition("=")[2]
            status = subprocess.check_output([sys.executable, "-m", "rollcall", "status", "--json", "--config", config])
            assert json.loads(status)["cloud"] == "complete"
        finally:
            process.send_signal(signal.SIGINT)
        assert process.wait(30) == 0
    assert leftovers(tmp_path) == []


def test_a_failed_verdict_names_its_seed_and_its_logs_outlive_the_next_drill(tmp_path, capsys):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "replica-0.log").write_text("the cause")
    (tmp_path / "planted.json").write_text("{}")
    timings = {"unfinished": None, "recipe": "--preset small --seed 4711"}
    assert judge(tmp_path, tmp_path, timings, json=True) == 1
    output.clear(tmp_path, None)
    (kept,) = tmp_path.glob("failed-*")
    assert (kept / "replica-0.log").read_text() == "the cause" and "is missing" in (kept / "violations.txt").read_text()
    assert "--seed 4711" in (said := capsys.readouterr().err) and kept.name in said
