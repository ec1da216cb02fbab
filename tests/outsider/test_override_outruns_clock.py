"""docs/replicas.md: after two overrides that know nothing of each other, a cold start waits for a choice."""

import contextlib
import re
import shutil

import pytest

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


@pytest.mark.parametrize("old_disk", [False, True])
def test_the_command_that_status_names_keeps_the_latest_override(tmp_path, old_disk):
    with after_overrides(tmp_path, old_disk) as cloud:
        until(lambda: all(view(cloud, n).get("waiting_for", "").startswith("an operator") for n in cloud.replicas))
        for number in cloud.replicas:
            override(cloud, number, codes=(2,))
        named = re.search("`rollcall (.*)`", cloud.cli("status", codes=range(7)))[1].split()
        config = cloud.site / "replica-2/server.toml"
        cloud.cli(*(config if word == "SERVER_TOML" else word for word in named))
        for number in cloud.replicas:
            assert goes_on(cloud, number), [view(cloud, number) for number in cloud.replicas]
            reasons = [record["why"] for record in cloud.read(number, "audit", kind="decision")]
            assert "latest" in reasons and "given-up-0" not in reasons
        assert any((cloud.site / "replica-0/data").glob("log.aside-*")) and not cloud.tracebacks()
