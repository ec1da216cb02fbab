"""Three replicas of 0.4.0 were killed while a VM was being created. Only this release is there to open their files."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from rollcall.agent.memory import StateFile
from rollcall.backup.read import read_backup
from rollcall.client.plans import PlanFile
from rollcall.common import config
from tests.formats import killed
from tests.outsider.cloud import Cloud, until
from tests.outsider.test_upgrade import is_migrated, stop

FILES = Path(__file__).parent / "0.4.0/killed"
ANSWERS = json.loads((FILES / "answers.json").read_text())


def put_back(cloud, replica):
    """The release's data and configuration, beside new credentials."""
    old, new = (site / f"replica-{replica}" for site in (FILES / "rollcall-site", cloud.site))
    shutil.rmtree(new / "data")
    shutil.copytree(old / "data", new / "data")
    text = (old / "server.toml").read_text()
    (new / "server.toml").write_text(killed.with_ports(text, killed.FIRST_PORT, cloud.port))


@pytest.fixture
def cloud(tmp_path):
    with Cloud(tmp_path) as cloud:
        for replica in cloud.replicas:
            put_back(cloud, replica)
        yield cloud
        assert not cloud.tracebacks()


def check(cloud):
    cloud.ready()
    for replica in cloud.replicas:
        assert json.loads(json.dumps(killed.answers(cloud, replica))) == ANSWERS


def test_every_replica_answers_as_the_release_did_also_from_its_new_snapshot_or_a_disk_from_before(cloud):
    cloud.start(*cloud.replicas)
    check(cloud)
    until(lambda: is_migrated(cloud))
    stop(cloud)
    put_back(cloud, 2)
    cloud.start(*cloud.replicas)
    check(cloud)


def test_a_crash_at_any_stage_of_the_conversion_loses_nothing(cloud):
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
    check(cloud)


def test_its_configuration_loads():
    kinds = {"server": config.ServerConfig, "agent": config.AgentConfig, "client": config.ClientConfig}
    assert len([config.load(path, kinds[path.stem]) for path in FILES.rglob("*.toml")]) == 10


def test_an_agent_remembers_the_create_that_it_began(tmp_path):
    memory = StateFile(shutil.copytree(FILES / "agents/b/state", tmp_path / "state")).read()
    assert (memory.store, memory.generation) == (ANSWERS["status"]["store"], ANSWERS["status"]["generation"])
    assert [made for _, made in memory.creates] == [False] and memory.signed


def test_its_plans_keep_their_ids_and_approvals():
    applied, drafted = (PlanFile.load(FILES / name) for name in ("applied.json", "drafted.json"))
    applied.check_approved()
    assert any(what.startswith(f"Applied plan {applied.id[:16]}") for _, _, what in ANSWERS["audit"])
    assert [(step.action, step.host, step.kept["vms"][0][1]) for step in drafted.plan.steps] == [("delete", "b", "a")]


def test_its_export_serves_as_a_backup():
    backup = read_backup([FILES / "export"])
    assert backup.epoch == ANSWERS["status"]["generation"]
    assert (backup.rows["hosts"], backup.rows["volumes"], backup.rows["attachments"]) == (4, 1, 1)
