"""See journal/bug-export-complete-with-unknown.md."""

import threading
import uuid

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, rebuilt, roll_call, setting_up

ACT = 'act = ["sh", "-c", "touch began; for i in $(seq 900); do [ -e began ] && sleep 0.1; done"]'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the scopes do not know of a pending provision's rows")
def test_an_export_has_no_unknown_address_in_a_subnet_that_it_calls_complete(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            cloud.kill("a")
            config = tmp_path / "agents/a/agent.toml"
            config.write_text(config.read_text().partition("act = ")[0] + ACT + " }]\n")
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("covered"))
            roll_call(cloud)
            wish = {"request": "r", "vm": str(uuid.uuid4()), "vcpus": 1, "ram_mb": 1, "subnet": "s"}
            if not CONTROL:
                threading.Thread(target=cloud.post, args=(0, "provision"), kwargs=wish, daemon=True).start()
                until((tmp_path / "began").exists)
            exported = {table: list(map(dict, rows)) for table, rows in cloud.export(0).items()}
            (tmp_path / "began").unlink(missing_ok=True)
        unknown = [cells["ip"] for cells in exported["ips"] if cells["state"] == "unknown"]
        assert not (unknown and {cells["state"] for cells in exported["scopes"]} == {"complete"}), exported["scopes"]
