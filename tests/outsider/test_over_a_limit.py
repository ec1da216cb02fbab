"""An agent whose source takes too long says so in the queue, where it once read as a host that gives no answer."""

import os

from tests.outsider.cloud import Cloud, until


def test_the_queue_names_the_limit_that_a_scan_is_over(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"slow": ("hypervisor", {})})
        cloud.rebuild({})
        os.mkfifo(tmp_path / "endless")
        (tmp_path / "endless").replace(tmp_path / "slow.json")

        def told():
            status, queue = cloud.get(0, "queue")
            return [item for item in queue if status == 200 and item["cause"] == "blind"]

        (item,) = until(told)
        assert "cannot read its machine" in item["title"] and " 5 s" in " ".join(item["evidence"]), item
