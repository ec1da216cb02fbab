"""A voter's store hangs, and its log is paused for a moment before a spare has taken over."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import decide, setting_up


@pytest.mark.parametrize("log_pauses", [False, True])
def test_a_spare_gets_its_vote(tmp_path, log_pauses):
    (tmp_path / "ports").mkdir()
    with Cloud(tmp_path) as cloud, Cloud(tmp_path / "ports") as unused:

        def reads(number, word):
            lines = cloud.cli("replicas", "list", "--config", cloud.only(0), codes=range(7)).splitlines()
            return any(cells[:1] == [str(number)] and word in cells for cells in map(str.split, lines))

        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            cloud.cli("replicas", "add", "--spare", "--host", "127.0.0.1", "--port", unused.port)
            cloud.start(3)
            until(lambda: reads(3, "working"))
            sick = 2 if cloud.leader() == 1 else 1
            cloud.parts(sick, "rollcall-store")[0].suspend()
            decide(cloud, "revoke", serials=["a1"])  # Something for it to fall behind on.
            until(lambda: reads(sick, "unready"))
            if log_pauses:
                (log := cloud.parts(sick, "rollcall-log")[0]).suspend()
                until(lambda: reads(sick, "silent"))
                log.resume()
        until(lambda: reads(3, "voter"), 20 if log_pauses else 60)
