"""See journal/bugs/upgrade-forgets-a-start.md."""

from tests.outsider import released
from tests.outsider.cloud import until
from tests.outsider.estate import row
from tests.outsider.small_cloud import SUBNET, setting_up
from tests.outsider.test_restore_forgets_a_start import Slow
from tests.outsider.test_restored_store_makes_a_vm_again import settle
from tests.outsider.test_upgrade import upgrade


class Site(released.Installed, Slow):
    pass


def test_an_uncertain_start_outlasts_an_upgrade(tmp_path, tmp_path_factory):
    with Site(tmp_path, released.build(tmp_path_factory.mktemp("build"))) as cloud:
        a, b, c = (f"{name}{cloud.port}" for name in "abc")
        with setting_up():
            cloud.start(*cloud.replicas)
            copies = {host: {"vms": [row("vms", "twin", host, "", "p", 1, 1, "stopped")]} for host in (a, b)}
            cloud.add_agents({host: ("hypervisor", copies.get(host, {})) for host in (a, b, c)})
            cloud.rebuild({"subnets": [SUBNET]})
            settle(cloud, 3)
            until(lambda: cloud.try_to_start(a) and cloud.started(), 120)
            until(lambda: f"may yet start VM twin on {a}" in cloud.try_to_start(b), 120)
            released.compact(cloud, c)
            cloud.installed = None
            upgrade(cloud)
            settle(cloud, 3)
            until(lambda: f"may yet start VM twin on {a}" in cloud.try_to_start(b) or b in cloud.started(), 120)
        assert cloud.started() == [a]
