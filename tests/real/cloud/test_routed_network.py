"""Routed networks: segment east has hv1 and net1's DHCP server, and segment west has hv2 with a server of its own."""

from types import SimpleNamespace

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.test_tenants_changes import Tenant
from tests.real.lab import openstack
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.lab.openstack import LOST_DATABASES, Cloud, together

SIDES = {"hv1": "east", "net1": "east", "hv2": "west"}
HOSTS = {"east": "hv1", "west": "hv2"}
CASES = ("same", "was-off", "on-east", "on-west", "off-east", "off-west", "new-east", "new-west", "early")


class Routed(Cloud):
    def install(self):
        self.daemons.append((self.hypervisors["hv2"], "neutron-dhcp-agent"))
        super().install()

    def _config(self, node, project):
        is_new = not (node.folder / f"{project}.conf").exists()
        path = super()._config(node, project)
        if is_new and project == "neutron":
            more = "[DEFAULT]\nservice_plugins = segments\n[ml2_type_vlan]\nnetwork_vlan_ranges = east,west\n"
            if side := SIDES.get(node.name):
                node.run(
                    "ovs-vsctl", "add-br", f"br-{side}", "--", "set", "bridge", f"br-{side}", "datapath_type=netdev"
                )
                more += f"[ovs]\nbridge_mappings = {side}:br-{side}\n"
            more += f"[placement]\n{openstack.ACCOUNT}\n"
            path.write_text(path.read_text().replace("type_drivers = vxlan", "type_drivers = vxlan,vlan") + more)
        return path


@pytest.fixture(scope="session")
def cloud():
    cloud = Routed()
    cloud.install()
    return cloud


class Segments(Tenant):
    def __init__(self, cloud):
        super().__init__(cloud)
        self.networks, self.segments, self.subnets = {}, {}, {}

    def add_network(self, case):
        place = {"network_type": "vlan", "segmentation_id": 200 + CASES.index(case)}
        first = {f"provider:{name}": value for name, value in (place | {"physical_network": "east"}).items()}
        network = self.networks[case] = self.api.post("network", "/networks", {"network": {"name": case} | first})["id"]
        self.api.post("network", "/segments", {"segment": place | {"network_id": network, "physical_network": "west"}})
        for each in self.api.get("network", f"/segments?network_id={network}"):
            self.segments[case, each["physical_network"]] = each["id"]

    def prefix(self, case, side, n):
        return f"10.{CASES.index(case)}.{2 * n + (side == 'west')}."

    def add_subnet(self, case, side, n=0, dhcp=True):
        subnet = {"network_id": self.networks[case], "segment_id": self.segments[case, side], "ip_version": 4}
        subnet |= {"cidr": f"{self.prefix(case, side, n)}0/27", "enable_dhcp": dhcp}
        self.subnets[case, side, n] = self.api.post("network", "/subnets", {"subnet": subnet})["id"]

    def switch(self, *which, to):
        self.api.call("PUT", "network", f"/subnets/{self.subnets[which]}", {"subnet": {"enable_dhcp": to}})

    def start(self, case, side, n):
        port = self.create_port(self.networks[case], f"{self.prefix(case, side, n)}20")["id"]
        server = {"name": case, "flavorRef": self.flavor, "imageRef": self.image, "host": HOSTS[side]}
        self.vms[case] = self.api.post("compute", "/servers", {"server": server | {"networks": [{"port": port}]}})["id"]
        self.wait_for_server(case, "ACTIVE")

    def serves(self, case, side, n):
        """Whether that side's server has an address in the subnet."""
        node = self.cloud.network if side == "east" else self.cloud.hypervisors["hv2"]
        try:
            held = node.run("ip", "netns", "exec", f"qdhcp-{self.networks[case]}", "ip", "-o", "address")
        except CommandFailed:
            return False
        return f"inet {self.prefix(case, side, n)}" in held

    def has_restarted_dnsmasq(self):
        """neutron's agent kills it, changes its addresses, and then needs its server to start the next one."""
        nodes = {"east": self.cloud.network, "west": self.cloud.hypervisors["hv2"]}
        commands = {side: node.run("ps", "-ww", "-eo", "args") for side, node in nodes.items()}
        return all(
            (f"--dhcp-range=set:subnet-{id}," in commands[side]) != (case.startswith("off") and n == 1)
            for (case, side, n), id in self.subnets.items()
            if case != "was-off"
        )

    def look(self):
        """Whether each subnet is served, whether it is meant to be, and its segment."""
        rows = {each["id"]: each for each in self.api.get("network", "/subnets")}
        return {
            key: (self.serves(*key), rows[id]["enable_dhcp"], rows[id]["segment_id"])
            for key, id in self.subnets.items()
        }


@pytest.fixture(scope="module")
def outcome(cloud, operator):
    with setting_up():
        tenant = Segments(cloud)
        tenant.image, tenant.flavor = tenant.create_image(), tenant.create_flavor("tiny", 64)
        for case in CASES:
            tenant.add_network(case)
            for side in HOSTS:
                tenant.add_subnet(case, side)
        for side in HOSTS:
            tenant.add_subnet(f"on-{side}", side, 1, dhcp=False)
            tenant.add_subnet(f"off-{side}", side, 1)
        wait_for("DHCP", lambda: all(tenant.serves(*key) for key in tenant.subnets if not key[2]))
        tenant.switch("was-off", "west", 0, to=False)
        tenant.add_subnet("early", "west", 1, dhcp=False)  # The same changes as below, but the dump has them.
        tenant.switch("early", "west", 1, to=True)
        tenant.add_subnet("early", "east", 1)
        together(
            lambda: tenant.start("same", "west", 0),
            lambda: tenant.start("was-off", "west", 0),
            *(lambda side=side: tenant.start(f"on-{side}", side, 1) for side in HOSTS),
        )
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        for side in HOSTS:
            tenant.switch(f"on-{side}", side, 1, to=True)
            tenant.switch(f"off-{side}", side, 1, to=False)
            tenant.add_subnet(f"new-{side}", side, 1)
        together(*(lambda side=side: tenant.start(f"new-{side}", side, 1) for side in HOSTS))
        wait_for(
            "DHCP", lambda: all(tenant.serves(*key) != key[0].startswith("off") for key in tenant.subnets if key[2])
        )
        wait_for("dnsmasq to be back", tenant.has_restarted_dnsmasq)
        before = tenant.look()
        cloud.lose_databases()
        operator.machines[cloud.hypervisors["hv2"]][1].append({"type": "dnsmasq"})
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        operator.hold()
        try:
            repair, refusal = operator.export("repair", tenant.dump), ""
        except CommandFailed as error:
            repair, refusal = operator.export("forced", tenant.dump, "--isolated=@unrestored"), str(error)
        cloud.restore(tenant.dump)
        operator.apply(repair)
        cloud.start_control_plane()
        cloud.start_daemons()
        return SimpleNamespace(tenant=tenant, before=before, after=tenant.look(), refusal=refusal)


@pytest.mark.parametrize("case", CASES)
def test_dhcp_is_as_it_ran(outcome, case):
    before, after = (
        {key: row for key, row in each.items() if key[0] == case} for each in (outcome.before, outcome.after)
    )
    is_announced = outcome.tenant.networks[case] in outcome.refusal
    assert after == before or is_announced


def test_no_operator_is_needed_for_an_unchanged_network(outcome):
    assert not any(outcome.tenant.networks[case] in outcome.refusal for case in ("same", "was-off", "early"))


def test_none_is_needed_where_the_machines_tell_the_change(outcome):
    assert not outcome.refusal
