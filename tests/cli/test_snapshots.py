"""`rollcall snapshot` and spares, against real servers, a real gateway and real agents."""

import shutil
import uuid

import pytest

from rollcall.model.requests import Provision
from rollcall.replica.server import layout
from tests.api.scripted import eventually
from tests.cli.test_changing_members import Cluster, loaded

PROVISION = "provision --subnet large --vcpus 1 --ram-mb 1"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as running:
        running.rebuild()
        yield running


def start(cluster, *numbers):
    for number in numbers:
        cluster.start(number)
    with cluster.client() as client:
        client.status(allow_stale=False)


def roles(cluster):
    with cluster.client() as client:
        return [f"{each.health} {each.role}" for each in client.change_members().members]


def restore(number, file="saved"):
    return f"snapshot restore {file} --config site/replica-{number}/server.toml --accept-data-loss"


def test_a_dead_machine_and_then_a_power_cut_need_no_operator(cluster):
    with loaded(cluster, power_cuts=1) as load:
        cluster.change(f"add --spare --zone b --host {cluster.host}")
        cluster.run("replicas zone a 0")
        eventually(lambda: roles(cluster)[3].startswith("working"), 60)
        cluster.stop(0)
        eventually(lambda: cluster.voters() == [1, 2, 3], 120)
        cluster.stop(1, 2, 3)
        start(cluster, 1, 2, 3)
        load.goes_on()
        shutil.rmtree(cluster.folder / "site/replica-0/data")
        start(cluster, 0)
        eventually(lambda: roles(cluster)[0].startswith("working"), 60)
    assert len(cluster.voters()) == 3
    assert len({load.outcomes[vm].ip for vm in load.created()}) == len(load.created())
    added, zoned, *swaps = cluster.json("audit --kind members")
    assert added["what"].startswith("add spare replica 3") and zoned["what"] == "put replica 0 in zone a"
    assert added["who"] == "operator" and "replica 0 did not work for 10 s" in [each["why"] for each in swaps]


def test_a_restore_goes_back_but_keeps_the_members_the_revocations_and_the_highest_generation(cluster):
    """Replica 0 has lost its disk, 1 was removed, 2 and 3 know the present, and the spare is not restored at all."""
    saved, era = cluster.json("snapshot save saved"), cluster.json("status")["era"]
    assert not (cluster.folder / "saved").stat().st_mode & 0o077
    cluster.run("snapshot save saved", code=2)
    assert cluster.json("snapshot save other --config site/clients/read/client.toml", code=4)["message"]
    made = cluster.json(PROVISION)
    cluster.run("subnet add later --network later --cidr 10.65.0.0/16 --rack r1")
    cluster.run("revoke --cert site/clients/read/credentials/cert.pem")
    cluster.run("epoch advance")
    cluster.change(f"replace 1 --host {cluster.host}")
    cluster.change(f"add --spare --host {cluster.host}")
    eventually(lambda: roles(cluster)[-1] == "working spare", 60)
    before = cluster.json("status")

    assert "is using" in cluster.json(restore(0), code=2)["message"]
    cluster.stop("gateway")
    cluster.stop(4, 0, 1, 2, 3)
    cluster.run(restore(0).removesuffix(" --accept-data-loss"), code=3)
    shutil.rmtree(cluster.folder / "site/replica-0/data")
    given_up = [cluster.json(restore(number))["given_up"] for number in (0, 2, 3)]
    assert given_up[0] == 0 and min(given_up[1:]) > saved["index"]
    start(cluster, 0, 2, 3, 4)
    status = eventually(lambda: not (said := cluster.json("status"))["stale"] and said, 60)
    assert (status["phase"], status["generation"]) == ("rolled-back", saved["generation"])
    assert status["highest_generation"] == before["generation"] > saved["generation"]
    assert status["era"] not in (era, before["era"]) and cluster.json("replicas wait")["removed"] == [1]
    cluster.run("hosts --config site/clients/read/client.toml", code=4)
    audit = " ".join(record["what"] for record in cluster.json("audit --kind decision"))
    assert "large" in audit and "later" not in audit and f"snapshot of log position {saved['index']}" in audit

    cluster.start_gateway()
    cluster.run("epoch advance")
    cluster.await_agents()
    eventually(lambda: cluster.json(f"get vm {made['vm']}")["state"] == "live", 60)
    eventually(lambda: all(role.startswith("working") for role in roles(cluster)), 60)
    assert "no-roster" in [item["cause"] for item in cluster.json("queue")]  # The lost history may have added a host.
    cluster.run("roster confirm backup/hosts.csv")
    with loaded(cluster, names_vms=False) as load:
        load.goes_on()
    with cluster.client() as client:  # The lost history may have put a VM with this id on the dark host.
        named = Provision(request=f"{status['era']}-1", vm=str(uuid.uuid4()), vcpus=1, ram_mb=1, subnet="large")
        answer = eventually(lambda: (said := client.provision(named)).outcome != "uncertain" and said, 60)
    assert answer.outcome == "refused"
    assert made["ip"] not in [load.outcomes[vm].ip for vm in load.created()]


def test_a_replica_with_no_disk_knows_its_cluster_from_its_credentials(tmp_path):
    site = layout.init(tmp_path / "site")
    assert layout.cluster_of(site.server_config(0).parent / "credentials") == site.cluster
