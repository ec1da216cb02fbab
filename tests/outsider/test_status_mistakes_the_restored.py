"""See journal/bugs/status-mistakes-the-restored.md."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import setting_up


@pytest.mark.parametrize("earlier_restores", [0, 1])
def test_the_replica_that_a_restore_missed_does_not_pass_for_the_restored_one(tmp_path, earlier_restores):
    def at_rest():
        view = cloud.get(0, "replica")[1]
        return view if view.get("serving") or "replicas 0, 1 went" in view.get("waiting_for", "") else None

    with Cloud(tmp_path) as cloud, setting_up():
        cloud.start(*cloud.replicas)
        for number, restored in enumerate([(0, 1, 2)] * earlier_restores + [(0, 1)]):
            cloud.ready()
            cloud.cli("snapshot", "save", file := f"saved-{number}")
            for replica in cloud.replicas:
                cloud.kill(replica)
            for replica in restored:
                config = cloud.site / f"replica-{replica}/server.toml"
                cloud.cli("snapshot", "restore", file, "--config", config, "--accept-data-loss")
            cloud.start(*cloud.replicas)
        said = until(at_rest)["waiting_for"]
    assert "replicas 0, 1 went through no override" not in said
    assert ("replicas 0, 1 went through a restore that the others missed" in said) == bool(earlier_restores)
