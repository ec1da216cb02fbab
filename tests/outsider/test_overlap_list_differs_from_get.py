"""An address was used and released under one subnet, and is reserved under another that overlaps it."""

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import read_table, row

IP = "10.1.0.5"


@pytest.mark.parametrize("second", ["new", "old"])
def test_lists_and_exports_give_an_address_the_state_that_get_does(tmp_path, second):
    with Cloud(tmp_path) as cloud:
        host = f"hv{cloud.port}"
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", {})})
        cloud.rebuild({"subnets": [row("subnets", name, "n", "10.1.0.0/24", "", "") for name in ("old", "new")]})

        def state(subnet):
            return cloud.get(0, "read", kind="ip", id=IP, within=subnet)[1].get("state")

        def use(subnet, port):
            with cloud.editing(host) as tables:
                tables["ports"] = [row("ports", port, host, "", "n", "")]
                tables["ips"] = [row("ips", subnet, IP, port, host, "false")]
            until(lambda: state(subnet) == "live")
            with cloud.editing(host) as tables:
                tables.clear()
            until(lambda: state(subnet) == "reserved")

        use("old", "first")
        cloud.cli("release", "--subnet", "old", IP)
        use(second, "second")
        cloud.export(0)

        exported = {(cells["subnet"], cells["state"]) for cells in read_table(tmp_path / "export/ips.csv")}
        listed = [each["state"] for each in cloud.read(0, "list", kind="ip", state="absent")["readings"]]
        assert (listed, exported) == ([], {(subnet, state(subnet)) for subnet, _ in exported})
