"""A repair's export waits until a large pool has been read again."""

import csv
import json

from rollcall.cli.common import connect
from rollcall.cli.export import exporting
from tests.machines.pools import FakePool
from tests.outsider.cloud import Cloud, until

IMAGES = {f"v{number}": [] for number in range(2600)}  # More than a scan opens in one go.


def test_no_volume_keeps_the_size_that_it_had_before(tmp_path):
    pool = FakePool(lambda source, kind: source, tmp_path, timeout_s=20)
    pool.has(size=1 << 30, **IMAGES)
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"ceph": ("storage", {})})
        cloud.kill("ceph")
        source = ", ".join(f"{key} = {json.dumps(value)}" for key, value in pool.agent.items())
        config = tmp_path / "agents/ceph/agent.toml"
        config.write_text(f"{config.read_text().partition('sources =')[0]}sources = [{{ {source} }}]\n")
        cloud.start_agent("ceph")
        cloud.rebuild({})
        until(lambda: cloud.hosts_are("covered"))
        pool.has(size=2 << 30, pause_s=2, **IMAGES)
        with (
            exporting(connect(tmp_path / "rollcall-site/clients/operate/client.toml"), None) as take_export,
            (take_export() / "volumes.csv").open() as file,
        ):
            assert [row["size_gb"] for row in csv.DictReader(file)] == ["2"] * len(IMAGES)
