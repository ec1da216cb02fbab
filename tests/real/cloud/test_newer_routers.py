"""Routers and floating IPs that are newer than the dump, with neutron's L3 agent running."""

from types import SimpleNamespace

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import Scene
from tests.real.cloud.test_floating_address import L3, configure, on_routers, start_routing
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import LOST_DATABASES

OLD_FLOATING, NEW_FLOATING = "203.0.113.20", "203.0.113.21"
OLD_GATEWAY, NEW_GATEWAY = "198.51.100.1", "198.51.100.33"


@pytest.fixture(scope="module")
def exports(cloud, operator):
    scene, api, node = Scene(cloud), cloud.api, cloud.network

    def route(network):
        router = api.post("network", "/routers", {"router": {"external_gateway_info": {"network_id": public}}})["id"]
        (inner,) = api.get("network", f"/subnets?network_id={network}")
        api.call("PUT", "network", f"/routers/{router}/add_router_interface", {"subnet_id": inner["id"]})
        return router

    def boot(label):
        scene.boot(label, "hv1")
        return api.get("network", f"/ports?device_id={scene.vms[label]}")[0]

    def float_to(port, ip):
        wish = {"floating_network_id": public, "floating_ip_address": ip, "port_id": port["id"]}
        return api.post("network", "/floatingips", {"floatingip": wish})["id"]

    def translates(ip, port):
        rules = node.run("ip", "netns", "exec", f"qrouter-{old}", "iptables-save", "-t", "nat").splitlines()
        target = f"--to-destination {port['fixed_ips'][0]['ip_address']}"
        return any(f"{ip}/32" in rule and rule.endswith(target) for rule in rules)

    def refusal(name, dump):
        try:
            operator.export(name, dump)
        except CommandFailed as error:
            return str(error)
        return ""

    with setting_up():
        configure(cloud.controller, "neutron", "service_plugins = router")
        configure(node, "neutron", "enable_metadata_proxy = false")
        cloud.stop_control_plane()
        cloud.start_control_plane()
        start_routing(cloud)
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue = scene.create_network("blue", "198.51.100.0/27")
        green = scene.create_network("green", "198.51.100.32/27")
        public = api.post("network", "/networks", {"network": {"router:external": True}})["id"]
        pools = [{"start": "203.0.113.2", "end": "203.0.113.10"}]
        subnet = {"network_id": public, "cidr": "203.0.113.0/27", "ip_version": 4, "allocation_pools": pools}
        api.post("network", "/subnets", {"subnet": subnet | {"enable_dhcp": False}})
        old = route(scene.blue)
        first, second = boot("first"), boot("second")
        float_to(first, OLD_FLOATING)
        cloud.database.dump(scene.dump, *LOST_DATABASES)

        route(green)
        newer = float_to(second, NEW_FLOATING)
        wait_for("the routers", lambda: {OLD_FLOATING, NEW_FLOATING, OLD_GATEWAY, NEW_GATEWAY} <= on_routers(node))
        before_move = cloud.database.dump(operator.folder / "before-move.sql", *LOST_DATABASES)
        third = boot("third")
        api.call("PUT", "network", f"/floatingips/{newer}", {"floatingip": {"port_id": third["id"]}})
        wait_for(
            "the floating IP to move", lambda: translates(NEW_FLOATING, third) and NEW_FLOATING in on_routers(node)
        )
        fresh = operator.dump_again()
        cloud.lose_databases()
        operator.install(scene.dump)
        operator.rebuild(scene.dump)
        operator.hold()
        operator.wait_until_complete()
        dumps = {"stale": scene.dump, "moved": before_move, "current": fresh}
        refusals = {name: refusal(name, dump) for name, dump in dumps.items()}

        repair = operator.export("repair", scene.dump, "--isolated=@unrestored")
        cloud.restore(scene.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons()
        assert {NEW_FLOATING, NEW_GATEWAY} <= on_routers(node)
        node.stop(L3)  # The operator breaks their word, which shows what the refusal is for.
        cloud.wait_for_log(node, L3, f"Finished a router update for {old}", start_routing(cloud))
        wait_for("the newer ones to go", lambda: not {NEW_FLOATING, NEW_GATEWAY} & on_routers(node))
    return SimpleNamespace(**refusals, report=(repair / "report.txt").read_text())


def test_no_repair_is_written_while_the_l3_agent_would_remove_what_runs(exports):
    assert "--isolated=@unrestored" in exports.stale and OLD_FLOATING not in exports.stale
    assert all(ip in text for ip in (NEW_FLOATING, NEW_GATEWAY) for text in (exports.stale, exports.report))


def test_routers_that_are_as_in_the_dump_need_no_word(exports):
    assert exports.current == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-newer-routers.md")
def test_nor_is_one_written_that_leads_a_floating_ip_back_to_its_former_vm(exports):
    assert NEW_FLOATING in exports.moved
