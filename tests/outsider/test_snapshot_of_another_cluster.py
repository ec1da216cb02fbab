"""See journal/bugs/snapshot-of-another-cluster.md."""

import shutil

import pytest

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
