"""Many tenants use the same private range, and the backup leaves out the optional `network`. The control states it."""

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, setting_up

COUNT = 6000


def test_the_scopes_are_listed(tmp_path):
    subnets = [row("subnets", f"s{n}", f"n{n}" * CONTROL, "192.168.0.0/24", "", "") for n in range(COUNT)]
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {})})
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": subnets})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            cloud.spawn("rebuild", "rebuild", *ORDER)  # Its last words wait for the scopes too.
            until(lambda: cloud.get(0, "status")[1].get("cloud") == "complete")
        assert cloud.cli("scopes").count("subnet:") == COUNT
