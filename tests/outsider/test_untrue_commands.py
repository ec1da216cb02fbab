"""Commands whose answers an operator acts on."""

import csv
import json

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, rebuilt, setting_up


def test_a_decision_that_may_have_been_passed_on_is_called_uncertain(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.kill(1)
        cloud.kill(2)
        decision = {"id": "once", "what": {"act": "rollcall"}}
        status, problem = until(lambda: (reply := cloud.post(0, "decide", **decision))[0] and reply)
        assert (status, problem["code"]) == (503, "uncertain")


def with_another_key(agent):
    (agent / "credentials/operator.pub").write_text(Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex())


def with_no_act(agent):
    before, _, rest = (agent / "agent.toml").read_text().partition(", act = [")
    (agent / "agent.toml").write_text(before + rest.partition("]")[2])


def with_a_wrong_clock(agent):
    (agent / "sitecustomize.py").write_text("import time\ntrue = time.time\ntime.time = lambda: true() + 200_000\n")


SAID = {with_another_key: "another signing key", with_no_act: "no way to bind", with_a_wrong_clock: "its clock"}


@pytest.mark.parametrize("spoil", SAID)
def test_readiness_names_a_registrar_that_would_bind_nothing(tmp_path, spoil):
    subnets = {"subnets": [SUBNET | {"registrar": "registrar"}]}
    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", {}), "registrar": ("switch", subnets)})
        cloud.kill("registrar")
        spoil(tmp_path / "agents/registrar")
        cloud.start_agent("registrar", source=tmp_path / "agents/registrar")
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts} | subnets)
        cloud.ready()
        cloud.cli("standby", "--backup", "backup")
        until(lambda: cloud.hosts_are("covered"))
        found = json.loads(cloud.cli("readiness", "--json", codes=(0, 1)))
    assert not found["ready"]
    assert SAID[spoil] in str(found["checks"])


def test_doctor_names_a_damaged_log(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {}) as cloud, setting_up():
        cloud.ready()
        cloud.kill(2)
        with min((data := cloud.site / "replica-2/data").glob("log/*.segment")).open("r+b") as file:
            file.seek(300)
            file.write(b"x" * 100)
        cloud.start(2)
        cloud.ready()
        assert any(data.glob("log.aside-*"))
        said = " ".join(check["detail"] for check in json.loads(cloud.cli("doctor", "--json", codes=(0, 1))))
    assert "aside" in said


def test_a_choice_is_refused_once_a_colleague_has_taken_its_conflict(tmp_path):
    twins = {host: ("hypervisor", guest("twin", host, "10.1.0.5")) for host in "ab"}
    with rebuilt(tmp_path, twins, {"subnets": [SUBNET]}) as cloud, setting_up():
        (item,) = until(lambda: [each for each in cloud.read(0, "queue") if each["sides"]])
        cloud.cli("queue", "--csv", sheet := tmp_path / "queue.csv")
        (row,) = csv.DictReader(sheet.read_text("utf-8-sig").splitlines())
        with sheet.open("w", newline="") as file:
            csv.writer(file).writerows([row, (row | {"keep": "a", "how": "remove"}).values()])
        cloud.cli("assign", item["key"], "--to", "night-shift", "--note", "b has the live data")
        said = cloud.cli("plan", "choices", sheet, "--out", "plan.json", "--json", codes=(0, 3))
        with sheet.open("w", newline="") as file:
            seen = {"keep": "b", "how": "remove", "assignee": "night-shift", "note": "b has the live data"}
            csv.writer(file).writerows([row, (row | seen).values()])
        cloud.cli("plan", "choices", sheet, "--out", "informed.json")
    assert not (tmp_path / "plan.json").exists() and "b has the live data" in said
    assert (tmp_path / "informed.json").exists()
