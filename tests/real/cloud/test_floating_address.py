"""With neutron's routers running. `ROLLCALL_CONTROL=1` takes the dump after the changes instead."""

import re

from tests.outsider.small_cloud import CONTROL, setting_up
from tests.real.cloud.scene import Scene, addresses
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES

REUSED, KEPT = "203.0.113.20", "203.0.113.21"
L3 = "neutron-l3-agent"


def configure(node, project, settings):
    file = node.folder / f"{project}.conf"
    file.write_text(f"{file.read_text()}\n[DEFAULT]\n{settings}\n")


def start_routing(cloud):
    """Returns once the agent has compared its routers with the database's."""
    node = cloud.network
    mark = cloud.log_size(node, L3)
    node.start(L3, node.folder.parent / "bin" / L3, "--config-file", node.folder / "neutron.conf", "--debug")
    cloud.wait_for_log(node, L3, "periodic_sync_routers_task successfully completed", mark)
    return mark


def on_routers(node):
    names = re.findall(r"qrouter-\S+", node.run("ip", "netns"))
    return {ip for name in names for ip in re.findall(r"inet ([\d.]+)", node.run("ip", "-n", name, "address"))}


def is_filtered(node, ip):
    return bool(re.search(rf"arp_spa={re.escape(ip)}\b", node.run("ovs-ofctl", "dump-flows", "br-int", "table=71")))


def test_a_router_does_not_take_back_an_address_that_a_guest_now_has(cloud, operator):
    scene, api, node = Scene(cloud), cloud.api, cloud.network

    def port_of(label):
        return api.get("network", f"/ports?device_id={scene.vms[label]}")[0]

    def float_to(label, ip):
        wish = {"floating_network_id": public, "floating_ip_address": ip, "port_id": port_of(label)["id"]}
        return api.post("network", "/floatingips", {"floatingip": wish})["id"]

    with setting_up():
        configure(cloud.controller, "neutron", "service_plugins = router")
        configure(node, "neutron", "enable_metadata_proxy = false")
        cloud.stop_control_plane()
        cloud.start_control_plane()
        start_routing(cloud)
        scene.image, scene.flavor = scene.create_image(), scene.create_flavor("tiny", 64)
        scene.blue = scene.create_network("blue", "198.51.100.0/27")
        public = api.post("network", "/networks", {"network": {"router:external": True, "shared": True}})["id"]
        pools = [{"start": "203.0.113.2", "end": "203.0.113.10"}]
        subnet = {"network_id": public, "cidr": "203.0.113.0/27", "ip_version": 4, "allocation_pools": pools}
        api.post("network", "/subnets", {"subnet": subnet})
        router = api.post("network", "/routers", {"router": {"external_gateway_info": {"network_id": public}}})["id"]
        (inner,) = api.get("network", f"/subnets?network_id={scene.blue}")
        api.call("PUT", "network", f"/routers/{router}/add_router_interface", {"subnet_id": inner["id"]})
        scene.boot("former", "hv1")
        scene.boot("steady", "hv1")
        floating = float_to("former", REUSED)
        float_to("steady", KEPT)
        wait_for("the floating addresses", lambda: {REUSED, KEPT} <= on_routers(node))
        cloud.database.dump(scene.dump, *LOST_DATABASES)

        api.call("DELETE", "network", f"/floatingips/{floating}")
        wait_for("the address to leave the router", lambda: REUSED not in on_routers(node))
        server = {"name": "direct", "flavorRef": scene.flavor, "imageRef": scene.image, "host": "hv2"}
        server["networks"] = [{"uuid": public, "fixed_ip": REUSED}]
        scene.vms["direct"] = api.post("compute", "/servers", {"server": server})["id"]
        scene.wait_for_server("direct", "ACTIVE")
        wait_for("hv2's firewall to show the address", lambda: is_filtered(cloud.hypervisors["hv2"], REUSED))
        if CONTROL:
            cloud.database.dump(scene.dump, *LOST_DATABASES)

        cloud.lose_databases()
        operator.install(scene.dump)
        operator.rebuild(scene.dump)
        operator.hold()
        operator.wait_until_complete()
        repair = operator.export("repair", scene.dump)
        cloud.restore(scene.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        node.stop(L3)
        cloud.start_daemons()
        mark = start_routing(cloud)
        cloud.wait_for_log(node, L3, f"Finished a router update for {router}", mark)
        assert addresses(port_of("direct")) == {REUSED} and KEPT in on_routers(node)
    listed = {each["floating_ip_address"] for each in api.get("network", "/floatingips") if each["port_id"]}
    assert (REUSED in on_routers(node), REUSED in listed) == (False, False)
