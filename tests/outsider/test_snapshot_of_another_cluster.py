"""See journal/bugs/snapshot-of-another-cluster.md."""

import shutil

import pytest

from rollcall.common.net import pki
from rollcall.model.signed import Generation, sign
from rollcall.replica.formats import snapshot
from rollcall.replica.rules.world import World
from tests.outsider.cloud import Cloud
from tests.outsider.small_cloud import setting_up


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    """Two that have stopped, each with a snapshot."""

    def saved(name):
        with setting_up(), Cloud(tmp_path_factory.mktemp(name)) as cloud:
            cloud.start(*cloud.replicas)
            cloud.ready()
            cloud.cli("snapshot", "save", "saved")
        return cloud

    return saved("own"), saved("staging")


@pytest.mark.parametrize(("replica", "lost"), [(0, True), (1, False)])
def test_the_right_snapshot_can_follow_another_clusters(clusters, replica, lost):
    own, staging = clusters
    if lost:
        shutil.rmtree(own.site / f"replica-{replica}/data")
    options = "--config", own.site / f"replica-{replica}/server.toml", "--accept-data-loss", "--json"
    said = [own.cli("snapshot", "restore", each.folder / "saved", *options, codes=(0, 3)) for each in (staging, own)]
    assert ["other-store" in each for each in said] == [True, False]


@pytest.mark.parametrize("key", ["own", "another", "none"])
def test_a_file_that_names_no_cluster_goes_by_who_signed_its_generation(clusters, key):
    own, staging = clusters
    world = World()
    if signer := {"own": own, "another": staging}.get(key):
        private = pki.load_operator_key(signer.site / "authority/operator.key")
        world.state.epoch.signed = sign(Generation(1, "", 0), private)
    world.state.index = 1
    with (file := own.folder / f"bare-{key}").open("wb") as opened:
        snapshot.write(world, opened)
    shutil.rmtree(own.site / "replica-2/data")
    options = "--config", own.site / "replica-2/server.toml", "--accept-data-loss", "--json"
    assert ("other-store" in own.cli("snapshot", "restore", file, *options, codes=(0, 3))) == (key != "own")
    own.cli("snapshot", "restore", file, *options, "--trust-snapshot")
