"""From standby to the rebuild by the manual's commands, against real `rollcall server` processes."""

import re
from datetime import UTC, datetime
from urllib.request import urlopen

from rollcall.export.archive import Archive
from rollcall.model.requests import NoteTrial
from tests.api.scripted import eventually
from tests.cli.test_real_cluster import Cluster


def metrics(cluster):
    with urlopen(f"http://{cluster.site.replicas[0].health}/metrics", timeout=60) as response:
        return response.read().decode()


def night(cluster):
    """A file's date may lag the clock by a tick, so the job says when it took the backup."""
    return cluster.json(f"standby --backup backup --taken-at {datetime.now(UTC).isoformat()}")


def drift(cluster):
    return [(item["cause"], item["id"]) for item in cluster.json("drift list")["items"] if item["id"] != "split"]


def test_two_nights_and_the_loss(tmp_path_factory, request):
    with Cluster(tmp_path_factory.mktemp("standby")) as cluster, cluster.client() as client:
        eventually(lambda: client.status(allow_stale=False).gateways == 3, 60)
        assert cluster.json("readiness", 3)["code"] == "not-standby"
        vms = cluster.folder / "backup/vms.csv"
        vms.write_text("vm,host\nfirst,h1\n")
        cluster.run("standby --backup backup")
        eventually(lambda: client.status().hosts.get("covered") == 2, 60)
        vms.write_text("vm,host,project\nlost,h1,acme\n")
        status = night(cluster)
        assert (status["phase"], status["generation"], status["hosts"]["fenced"]) == ("standby", 0, 0)
        assert cluster.json("attest --rack r2", 3)["code"] == "standby"
        assert cluster.json("standby --backup backup --taken-at 2020-01-01", 3)["code"] == "older-backup"

        eventually(lambda: drift(cluster) == [("rogue", "web"), ("missing", "lost")], 60)
        cluster.run("drift set-aside web --why 'made by hand'")
        assert "made by hand" in cluster.run("drift list --only aside")
        assert cluster.json("drift set-aside nothing --why slip", 3)["code"] == "no-such-drift"
        eventually(lambda: "1 of 2 would block" in cluster.run("readiness", 1), 60)
        client.decide(NoteTrial(verified=True, summary="it verifies"))
        named = set(re.findall(r"rollcall_\w+", (request.config.rootpath / "deploy/alerts.yml").read_text()))
        eventually(lambda: all(map(metrics(cluster).__contains__, {*named, "rollcall_drift_aside 1.0"})), 120)
        cluster.run("drift take-back web")
        assert ("rogue", "web") in drift(cluster)

        (forecast := cluster.folder / "forecast").mkdir()
        Archive(client.forecast()).extract(forecast)
        assert "counts its rows" in cluster.json("standby --backup forecast", 2)["message"]

        vms.unlink()
        assert cluster.json("rebuild")["backup"] == status["backup"]
        eventually(lambda: client.status().hosts["fenced"] == 2, 60)
        assert cluster.json("get vm lost")["fields"]["project"] == "acme" and client.history()
