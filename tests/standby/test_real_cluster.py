"""From standby to the rebuild by the manual's commands, against real `rollcall server` processes."""

from tests.api.scripted import eventually
from tests.cli.test_real_cluster import Cluster


def test_two_nights_and_the_loss(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("standby")) as cluster:
        with cluster.client() as client:
            eventually(lambda: client.status(allow_stale=False).gateways == 3, 60)
        vms = cluster.folder / "backup/vms.csv"
        vms.write_text("vm,host\nfirst,h1\n")
        cluster.run("standby --backup backup")
        eventually(lambda: cluster.json("status")["hosts"].get("covered") == 2, 60)
        vms.write_text("vm,host,project\nweb,h1,acme\nlost,h1,acme\n")
        status = cluster.json("standby --backup backup")
        assert (status["phase"], status["generation"], status["hosts"]["fenced"]) == ("standby", 0, 0)
        assert cluster.json("attest --rack r2", 3)["code"] == "standby"
        assert cluster.json("standby --backup backup --taken-at 2020-01-01", 3)["code"] == "older-backup"

        vms.unlink()
        assert cluster.json("rebuild")["backup"] == status["backup"]
        eventually(lambda: cluster.json("status")["hosts"]["fenced"] == 2, 60)
        assert cluster.json("get vm web")["fields"]["project"] == "acme"
