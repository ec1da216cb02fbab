"""docs/replicas.md: of two overrides, the later wins if a majority holds its history. Otherwise a cold start waits."""

import contextlib
import shutil

from tests.outsider.cloud import Cloud, until
from tests.outsider.small_cloud import CONTROL, setting_up
from tests.outsider.test_override import override
from tests.outsider.test_sick_disk_blocks_restart import goes_on, view


def run_by_override(cloud, replicas, why):
    """Starts two of three, has one decision acknowledged, and cuts the power."""
    (absent,) = set(cloud.replicas) - set(replicas)
    cloud.start(*replicas)
    until(lambda: all(view(cloud, n).get("waiting_for", "").startswith(f"replica {absent}.") for n in replicas))
    override(cloud, replicas[0])
    until(lambda: cloud.post(replicas[0], "decide", id=why, what={"act": "rollcall"}, why=why)[0] == 200)
    for number in replicas:
        cloud.kill(number)


@contextlib.contextmanager
def after_overrides(folder, old_disk):
    """Each repeat puts the term of replicas 0 and 1 another 250 s ahead of the clock. The control has no repeat."""
    with Cloud(folder) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.ready()
            for number in cloud.replicas:
                cloud.kill(number)
            for count in range(1 if CONTROL else 3):
                run_by_override(cloud, [0, 1], f"given-up-{count}")
            data = cloud.site / "replica-1/data"
            data.rename(folder / "old-disk")
            run_by_override(cloud, [2, 1], "latest")
            if old_disk:
                shutil.rmtree(data)
                (folder / "old-disk").rename(data)
            cloud.start(*cloud.replicas)
            until(lambda: all(view(cloud, number) for number in cloud.replicas))
        yield cloud


def test_the_latest_override_wins_when_every_clock_is_right(tmp_path):
    with after_overrides(tmp_path, old_disk=False) as cloud:
        assert goes_on(cloud, 2), [view(cloud, number) for number in cloud.replicas]


def test_one_old_disk_does_not_undo_the_latest_override(tmp_path):
    with after_overrides(tmp_path, old_disk=True) as cloud:
        if goes_on(cloud, 2):  # It may wait instead.
            assert "latest" in [record["why"] for record in cloud.get(2, "audit", kind="decision")[1]]
