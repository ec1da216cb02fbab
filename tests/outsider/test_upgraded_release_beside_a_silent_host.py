"""See journal/bugs/upgraded-release-beside-a-silent-host.md."""

from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, provision, roll_call, setting_up, state
from tests.outsider.test_upgrade import latest, old, stop  # noqa: F401

pytestmark = slow
SUBNET = row("subnets", "s", "n", "10.1.0.0/24", "", "sw")


@latest
def test_a_release_beside_a_silent_host_proves_nothing_of_what_that_may_hold(tmp_path, old):  # noqa: F811
    """The control does all of it on this version."""
    source, web = None if CONTROL else old, guest("web", "a", "10.1.0.5")
    bound = {"subnets": [SUBNET], "ips": [row("ips", "s", "10.1.0.5", "port-web", "sw", "false")]}
    machines = {"a": ("hypervisor", web), "b": ("hypervisor", {}), "sw": ("switch", bound)}
    with Cloud(tmp_path, source=source) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas, source=source)
            cloud.add_agents(machines, source=source)
            cloud.rebuild({"subnets": [SUBNET]}, source=source)
            cloud.cli("roster", "confirm", "roster/hosts.csv", source=source)
            cloud.kill("b")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("silent"))
            for host, now in {"b": guest("web", "b", "10.1.0.5"), "a": {}, "sw": {"subnets": [SUBNET]}}.items():
                with cloud.editing(host) as tables:
                    tables.clear()
                    tables |= now
            for command in ("call", "call", "release --all"):
                cloud.cli(*command.split(), source=source)
            stop(cloud)
            cloud.start(*cloud.replicas)
            cloud.start_agent("a")
            cloud.start_agent("sw")
            cloud.ready()
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 2)
            roll_call(cloud)
            assert state(cloud, "vm", "web") == "unknown"
            reading, answer = state(cloud, "ip", "10.1.0.5", "s"), provision(cloud, ip="10.1.0.5")
        assert (reading, answer["outcome"]) == ("unknown", "refused"), answer
