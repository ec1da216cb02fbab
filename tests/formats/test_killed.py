"""Three replicas of a release were killed while a VM was being created. Only today's code opens their files."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from rollcall.agent.memory import StateFile
from rollcall.backup.read import read_backup
from rollcall.client.plans import PlanFile
from rollcall.common import config
from rollcall.replica.facts import entries
from tests.formats import killed
from tests.outsider.cloud import Cloud, until
from tests.outsider.test_upgrade import is_migrated, stop

ENTRY_FORMATS = {"0.4.0": b"\x02", "0.5.0": b"\x03", "0.6.0": b"\x04", "0.7.0": b"\x05"}


@pytest.fixture(params=ENTRY_FORMATS)
def files(request):
    return Path(__file__).parent / request.param / "killed"


def recorded(files):
    return json.loads((files / "answers.json").read_text())


def put_back(cloud, files, replica):
    """The release's data and configuration, beside new credentials."""
    old, new = (site / f"replica-{replica}" for site in (files / "rollcall-site", cloud.site))
    shutil.rmtree(new / "data")
    shutil.copytree(old / "data", new / "data")
    text = (old / "server.toml").read_text()
    (new / "server.toml").write_text(killed.with_ports(text, killed.FIRST_PORT, cloud.port))


@pytest.fixture
def cloud(tmp_path, files):
    with Cloud(tmp_path) as cloud:
        for replica in cloud.replicas:
            put_back(cloud, files, replica)
        yield cloud
        assert not cloud.tracebacks()


def check(cloud, files):
    cloud.ready()
    for replica in cloud.replicas:
        answers = killed.answers(cloud, replica, recorded(files).get("era"))
        assert json.loads(json.dumps(answers)) == recorded(files)


def test_every_replica_answers_as_the_release_did_also_from_its_new_snapshot_or_a_disk_from_before(cloud, files):
    cloud.start(*cloud.replicas)
    check(cloud, files)
    until(lambda: ENTRY_FORMATS[files.parent.name] == entries.FORMAT or is_migrated(cloud))
    stop(cloud)
    put_back(cloud, files, 2)
    cloud.start(*cloud.replicas)
    check(cloud, files)


@pytest.mark.parametrize("files", ["0.4.0"], indirect=True)
def test_a_crash_at_any_stage_of_the_conversion_loses_nothing(cloud, files):
    def has_said(text):
        return lambda: any(text in cloud.log(replica) for replica in cloud.replicas)

    def one_has_a_new_snapshot():
        return any(is_migrated(cloud, replica) for replica in cloud.replicas)

    for stage in (has_said("converting the data"), has_said("migrated the data"), one_has_a_new_snapshot):
        cloud.start(*cloud.replicas)
        until(stage)
        for replica in cloud.replicas:
            cloud.signal(replica, signal.SIGKILL)
        stop(cloud)
    cloud.start(*cloud.replicas)
    check(cloud, files)


def test_its_configuration_loads(files):
    kinds = {"server": config.ServerConfig, "agent": config.AgentConfig, "client": config.ClientConfig}
    assert len([config.load(path, kinds[path.stem]) for path in files.rglob("*.toml")]) == 10


def test_an_agent_remembers_the_create_that_it_began(tmp_path, files):
    memory = StateFile(shutil.copytree(files / "agents/b/state", tmp_path / "state")).read()
    assert (memory.store, memory.generation) == (
        recorded(files)["status"]["store"],
        recorded(files)["status"]["generation"],
    )
    assert [made for _, made in memory.creates] == [False] and memory.signed


def test_its_plans_keep_their_ids_and_approvals(files):
    applied, drafted = (PlanFile.load(files / name) for name in ("applied.json", "drafted.json"))
    applied.check_approved()
    assert any(what.startswith(f"Applied plan {applied.id[:16]}") for _, _, what in recorded(files)["audit"])
    actions = ["stop", "delete"] if files.parent.name >= "0.6.0" else ["delete"]  # It stops a running duplicate first.
    steps = [(step.action, step.host, step.kept["vms"][0][1]) for step in drafted.plan.steps]
    assert steps == [(action, "b", "a") for action in actions]


def test_its_export_serves_as_a_backup(files):
    backup = read_backup([files / "export"])
    assert backup.epoch == recorded(files)["status"]["generation"]
    assert (backup.rows["hosts"], backup.rows["volumes"], backup.rows["attachments"]) == (4, 1, 1)
