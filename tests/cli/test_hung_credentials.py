"""Real replicas whose `credentials` folders hang. Opening a FIFO that has no other end never returns."""

import os

from rollcall.common import config
from rollcall.common.net.revocations import Revocations
from rollcall.model.errors import RollcallError
from tests.api.scripted import eventually
from tests.cli.test_changing_members import Cluster, loaded


def test_the_store_serves_while_every_credentials_folder_hangs_in_a_change_of_members(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.rebuild()
        for number in range(3):
            (folder := tmp_path / f"site/replica-{number}/credentials/directory").mkdir()
            os.mkfifo(folder / "hung.json")
            os.mkfifo(folder.with_name("members.new"))
        with cluster.client() as client:

            def is_refused():
                try:
                    client.change_members(zones={0: "a"})
                except RollcallError as error:
                    return "credentials folder (a sync does not return)" in error.message

            eventually(is_refused, 120)
        with loaded(cluster) as load:
            load.goes_on()


def test_a_revocation_reaches_every_agent_and_stalls_nothing_while_they_hang(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.rebuild()
        for number in range(3):
            (folder := tmp_path / f"site/replica-{number}/credentials/revocations").mkdir()
            os.mkfifo(folder / "hung.json")
        (key := config.load(cluster.gateway, config.GatewayConfig).credentials / "operator.pub").unlink()
        os.mkfifo(key)
        cluster.run("revoke abc123")
        folders = [config.load(path, config.AgentConfig).credentials for path in cluster.agents.values()]
        eventually(lambda: all(Revocations(each).serials == {"abc123"} for each in folders), 60)
        with loaded(cluster) as load:
            load.goes_on()
