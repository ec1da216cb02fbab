"""What happens to agents while they wait for the order, which no estate can say."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import row


def test_hosts_that_were_blind_before_the_order_and_see_again_report(tmp_path):
    """After a power cut an agent may well start before libvirt does."""
    tables = {host: {"vms": [row("vms", host, host, "", "p", 1, 1, "running")]} for host in ("recovers", "restarts")}
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({host: ("hypervisor", rows | {"unreadable": []}) for host, rows in tables.items()})
        until(lambda: cloud.hosts_are("blind"))
        cloud.kill("restarts")
        for host in tables:
            with cloud.editing(host) as machine:
                del machine["unreadable"]
        cloud.start_agent("restarts")
        cloud.rebuild({})
        assert [cloud.read(0, "read", kind="vm", id=host)["state"] for host in tables] == ["live", "live"]
