"""With l2population and two network nodes, the hand-back releases some hosts while the others stay held.

Since the dump a router and a DHCP server have moved, a network and a hypervisor are new, and a spare port is in use.
"""

import re
from contextlib import suppress

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.recovery import Operator
from tests.real.cloud.tenants import Tenants
from tests.real.lab.hypervisor import start_ovs
from tests.real.lab.nodes import CommandFailed, Node, wait_for
from tests.real.lab.openstack import Cloud

OVS, DHCP, L3 = "neutron-openvswitch-agent", "neutron-dhcp-agent", "neutron-l3-agent"
SETTINGS = """
[DEFAULT]
service_plugins = router
enable_metadata_proxy = false
[ml2]
mechanism_drivers = openvswitch,l2population
[agent]
l2_population = true
"""
HOSTED = {L3: ("router", "l3", "qrouter"), DHCP: ("network", "dhcp", "qdhcp")}


class SparseCloud(Cloud):
    def __init__(self):
        super().__init__()
        self.second = Node("net2", 22).boot()
        start_ovs(self.second)
        self.second.run("mkdir", "/var/lib/neutron/dhcp")
        self.daemons += [(self.network, L3), *((self.second, program) for program in (OVS, DHCP, L3))]

    def _config(self, node, project):
        path = super()._config(node, project)
        if project == "neutron" and SETTINGS not in (text := path.read_text()):
            path.write_text(text + SETTINGS)
        return path


class Story(Tenants):
    def places(self, daemon, label):
        """The network nodes on which it has addresses, each with those."""
        found = {}
        for node in (self.cloud.network, self.cloud.second):
            with suppress(CommandFailed):
                shown = node.run("ip", "-n", f"{HOSTED[daemon][2]}-{self.ids[label]}", "address")
                found[node.name] = re.findall(r"inet (10\.\S+)", shown)
        return {name: addresses for name, addresses in found.items() if addresses}

    def move(self, daemon, label, host):
        (kind, agent, _), id, api = HOSTED[daemon], self.ids[label], self.api
        query = f"device_id={id}" if daemon == L3 else f"network_id={id}&device_owner=network:dhcp"

        def is_on(name):
            ports = {(port["binding:host_id"], port["status"]) for port in api.get("network", f"/ports?{query}")}
            return list(self.places(daemon, label)) == [name] and ports == {(name, "ACTIVE")}

        (old,) = wait_for(f"an agent for {label}", lambda: api.get("network", f"/{kind}s/{id}/{agent}-agents"))
        wait_for(f"{label} to be served", lambda: is_on(old["host"]))
        if old["host"] != host:
            (new,) = api.get("network", f"/agents?binary={daemon}&host={host}")
            api.call("DELETE", "network", f"/agents/{old['id']}/{agent}-{kind}s/{id}")
            wait_for(f"{label} to leave", lambda: not self.places(daemon, label))
            api.post("network", f"/agents/{new['id']}/{agent}-{kind}s", {f"{kind}_id": id})
            wait_for(f"{label} to be on {host}", lambda: is_on(host))

    def hears(self, node, other):
        """A tunnel with no flow drops all that comes through it."""
        where = f"options:remote_ip={other.address}"
        numbers = node.run("ovs-vsctl", "--bare", "--columns=ofport", "find", "Interface", where).split()
        flows = node.run("ovs-ofctl", "--no-names", "dump-flows", "br-tun", "table=0")
        return not set(numbers).isdisjoint(re.findall(r"in_port=(\d+)", flows))

    def services(self):
        return {label: self.places(L3 if label == "router" else DHCP, label) for label in ("router", "moved", "newer")}

    def has_tunnels(self):
        first, *others = self.cloud.hypervisors.values()
        return {other.name: self.hears(first, other) for other in others}

    def add_network(self, label, cidr, **more):
        self.make(label, "network")
        self.subnet(f"{label}4", label, cidr, **more)

    def play(self):
        cloud = self.cloud
        self.image, self.flavor = self.create_image(), self.create_flavor("tiny", 64)
        self.add_network("static", "10.1.0.0/24", enable_dhcp=False)
        self.add_network("moved", "10.2.0.0/24")
        self.make("router", "router")
        self.plug("router", "moved4")
        spare = self.create_port(self.ids["static"])["id"]
        self.boot_all(steady=("hv1", "static"))
        self.move(L3, "router", "net2")
        self.move(DHCP, "moved", "net2")
        cloud.database.dump(self.dump, *cloud.lost_databases)

        self.move(L3, "router", "net1")
        self.move(DHCP, "moved", "net1")
        self.add_network("newer", "10.3.0.0/24")
        self.move(DHCP, "newer", "net2")
        cloud.add_hypervisor("hv4", 14)
        wait_for("its agent", lambda: any(each["alive"] for each in self.api.get("network", "/agents?host=hv4")))
        self.boot_all(racked=("hv4", "static"))
        server = {"name": "late", "flavorRef": self.flavor, "imageRef": self.image, "networks": [{"port": spare}]}
        self.vms["late"] = self.api.post("compute", "/servers", {"server": server | {"host": "hv2"}})["id"]
        self.wait_for_server("late", "ACTIVE")
        wait_for("the tunnels", lambda: all(self.has_tunnels().values()))


@pytest.fixture(scope="module")
def story():
    with setting_up():
        (cloud := SparseCloud()).install()
        (story := Story(cloud)).play()
        story.before = story.services()
        operator = story.operator = Operator(cloud)
        operator.machines[cloud.second] = operator.machines[cloud.network]
        cloud.driver.wait_until_wired(cloud)
        cloud.lose_databases()
        operator.install(story.dump, newer=["hv4"])
        operator.rebuild(operator.folder / "backup")
        operator.hold()
        operator.wait_until_complete()
    story.repair = operator.export("repair", story.dump)
    operator.verify(story.repair, story.dump)
    cloud.restore(story.dump)
    cloud.database.execute("UPDATE neutron.agents SET heartbeat_timestamp = '2001-01-01', started_at = '2001-01-01'")
    operator.apply(story.repair)
    cloud.start_control_plane()
    return story


def test_the_first_hosts_take_nothing_from_those_that_are_held(story):
    kept = ["net2", "hv2", "hv4"]
    options = "--watch=1", "--stay", *(f"--except={host}" for host in kept)
    story.operator.hand_back(*options, repair=story.repair, without=kept)
    awaited = {each["binary"] for each in story.api.get("network", "/agents?host=net2") if each["alive"]}
    assert awaited == {DHCP}
    assert story.services() == story.before
    assert story.has_tunnels() == {"hv2": True, "hv4": True}


def test_nor_do_the_others_from_them(story):
    story.operator.hand_back("--watch=1", repair=story.repair, without=["net1", "ceph1", "hv1"])
    assert story.services() == story.before and all(story.has_tunnels().values())
    agents = "/agents?host=net2"
    wait_for("its heartbeat", lambda: all(a["heartbeat_timestamp"] < "2200" for a in story.api.get("network", agents)))
