"""Changes to subnets and to a VM's hardware that the machines show. Each has a twin as its control."""

import ipaddress

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.test_between_repairs import repair
from tests.real.cloud.test_stale_states import add_subnet
from tests.real.cloud.test_unchanged_hardware import Guests
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

MODES = {"beside-stateful": "dhcpv6-stateful", "beside-slaac": "slaac"}
OUTSIDE = "192.0.2.254"
ONE_SOCKET = {"hw:cpu_sockets": "1", "hw:cpu_cores": "2"}
CHANGED = {"cores": "2", "channels": 1}  # A VM for each: a resize would have the repair notice the channel.


class Subnets(Guests):
    def network(self, name, cidr, mode=None, **more):
        self.networks[name] = self.create_network(name)
        self.subnets[name] = add_subnet(self.api, self.networks[name], cidr, **more)
        if mode:
            add_subnet(self.api, self.networks[name], f"2001:db8:{len(self.networks)}::/64", ipv6_address_mode=mode)

    def begin(self):
        self.resize_in_place()
        self.networks, self.subnets = {}, {}
        self.image, self.flavor = self.filled_image("plain", "11"), self.sized("tiny")
        self.tools = self.filled_image("tools", "22", hw_qemu_guest_agent="yes")
        for number, (name, mode) in enumerate(MODES.items()):
            self.network(name, f"10.0.{number}.0/24", mode)
        labels = [f"{part}-{time}" for part in CHANGED for time in ("earlier", "later")]
        together(*(lambda label=label: self.boot_from_a_volume(label) for label in labels))

    def boot_from_a_volume(self, label):
        root = {"source_type": "image", "destination_type": "volume", "uuid": self.image, "volume_size": 1}
        server = {"name": label, "flavorRef": self.flavor, "block_device_mapping_v2": [root | {"boot_index": 0}]}
        server["networks"] = [{"uuid": network} for network in self.networks.values()]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]
        self.wait_for_server(label, "ACTIVE")

    def work(self, time, number):
        self.network(f"gateway-{time}", f"10.{number}.0.0/24", gateway_ip=OUTSIDE)
        self.network(f"stateless-{time}", f"10.{number}.1.0/24", "dhcpv6-stateless")
        together(
            lambda: self.resize(f"cores-{time}", self.sized(time, ONE_SOCKET, vcpus=2)),
            lambda: self.act(f"channels-{time}", "rebuild", {"imageRef": self.tools}),
        )

    def switch_dhcp_off(self):
        for name in MODES:
            self.api.call("PUT", "network", f"/subnets/{self.subnets[name]}", {"subnet": {"enable_dhcp": False}})
        wait_for("DHCP to end", lambda: not any(map(self.is_served, MODES)))
        # neutron's agent kills dnsmasq first, and needs its server to start the next one.
        wait_for("dnsmasq to be back for IPv6", lambda: all(map(self.has_dnsmasq, MODES)))

    def has_dnsmasq(self, name):
        commands = self.cloud.network.run("ps", "-ww", "-eo", "comm,args").splitlines()
        return any(each.startswith("dnsmasq") and f"/{self.networks[name]}/host" in each for each in commands)

    def is_served(self, name):
        return f"--dhcp-range=set:subnet-{self.subnets[name]}," in self.cloud.network.run("ps", "-ww", "-eo", "args")

    def options(self, name):
        return self.cloud.network.path(f"/var/lib/neutron/dhcp/{self.networks[name]}/opts").read_text()

    def machine(self, label):
        return {"cores": self.topology(label)["cores"], "channels": len(self.devices(label, "channel"))}


@pytest.fixture(scope="module")
def repaired(cloud, operator):
    tenant = Subnets(cloud)
    with setting_up():
        tenant.begin()
        tenant.work("earlier", 1)
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        tenant.work("later", 2)
        tenant.switch_dhcp_off()
        assert f"option:router,{OUTSIDE}" in tenant.options("gateway-later")
        assert {part: tenant.machine(f"{part}-later")[part] for part in CHANGED} == CHANGED
        cloud.lose_databases()
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        repair(cloud, operator, "repair", tenant.dump)
        free = [label for label in tenant.vms if not tenant.is_locked(label)]
        together(*(lambda label=label: tenant.act(label, "reboot", {"type": "HARD"}) for label in free))
    return tenant


@pytest.mark.parametrize("name", ["beside-stateful", "beside-slaac"])
def test_dhcp_that_was_switched_off_stays_off(repaired, name):
    assert not repaired.api.get("network", f"/subnets/{repaired.subnets[name]}")["enable_dhcp"]
    assert not repaired.is_served(name)


@pytest.mark.parametrize("time", ["earlier", "later"])
def test_dhcp_goes_on_naming_a_gateway_outside_the_range(repaired, time):
    assert f"option:router,{OUTSIDE}" in repaired.options(f"gateway-{time}")


@pytest.mark.parametrize("time", ["earlier", "later"])
def test_a_new_port_has_the_address_that_its_guest_will_configure(repaired, time):
    port = repaired.create_port(repaired.networks[f"stateless-{time}"])
    six = [ipaddress.ip_address(each["ip_address"]) for each in port["fixed_ips"] if ":" in each["ip_address"]]
    assert [ip.packed[-3:].hex(":") for ip in six] == [port["mac_address"][-8:]]


@pytest.mark.parametrize("part", CHANGED)
@pytest.mark.parametrize("time", ["earlier", "later"])
def test_a_hard_reboot_builds_the_same_machine(repaired, time, part):
    """A repair may also lock the VM, and then nobody reboots it."""
    assert repaired.machine(f"{part}-{time}")[part] == CHANGED[part]
