"""What must hold once OpenStack has its database back. The truth is taken from the machines, and from OpenStack itself
before the disaster; none of it comes from Rollcall.
"""

from dataclasses import dataclass

import pytest

from tests.real.cloud.scene import allowed_addresses, disks, firewall, processes, vlans
from tests.real.lab.api import ApiError
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together

HOST = "OS-EXT-SRV-ATTR:host"


@dataclass(frozen=True)
class DataPlane:
    """One hypervisor's guests."""

    processes: dict
    vlans: dict
    addresses: set
    rules: dict

    @classmethod
    def of(cls, node, ports):
        running = processes(node)
        own = {port: mac for port, (vm, _, mac, _) in ports.items() if vm in running}
        tags = vlans(node)
        allowed = {(mac, ip) for mac, ip in allowed_addresses(node) if mac in own.values()}
        rules = {port: firewall(node, port) for port in own}
        return cls(running, {port: tags.get(f"tap{port[:11]}") for port in own}, allowed, rules)


@dataclass
class Truth:
    servers: dict  # VM -> (name, host, status, flavor's name, volumes)
    ports: dict
    volumes: dict  # volume -> (status, project, {(VM, device)})

    @classmethod
    def of(cls, scene):
        def server(row):
            attached = {volume["id"] for volume in row["os-extended-volumes:volumes_attached"]}
            return row["name"], row[HOST], row["status"], row["flavor"]["original_name"], attached

        def volume(row):
            return (
                row["status"],
                row["os-vol-tenant-attr:tenant_id"],
                {(each["server_id"], each["device"]) for each in row["attachments"]},
            )

        servers = {vm: server(row) for vm, row in scene.listed().items()}
        volumes = {row["id"]: volume(row) for row in scene.api.get("volumev3", "/volumes/detail?all_tenants=1")}
        return cls(servers, scene.ports(), volumes)

    def move(self, vm, host):
        name, _, *rest = self.servers[vm]
        self.servers[vm] = (name, host, *rest)
        self.ports = {port: (vm, host, *row[2:]) if row[0] == vm else row for port, row in self.ports.items()}

    def addresses_of(self, vm):
        return sorted(ip for owner, _, _, ips in self.ports.values() if owner == vm for ip in ips)


def snapshot(cloud, truth):
    planes = {name: DataPlane.of(node, truth.ports) for name, node in cloud.hypervisors.items()}
    for plane in planes.values():
        assert plane.processes and plane.addresses and set(plane.vlans.values()).isdisjoint({None, "[]", "4095"})
        assert all(plane.rules.values())
    return planes


def guests_are_undisturbed(cloud, truth, before, names=None):
    for name in names or cloud.hypervisors:
        node = cloud.hypervisors[name]
        cloud.wait_for_periodic_tasks(node)
        assert DataPlane.of(node, truth.ports) == before[name]


def refused(request):
    with pytest.raises(ApiError) as error:
        request()
    return error.value.status


def openstack_tells_the_truth(scene, truth):
    assert Truth.of(scene) == truth
    for vm, server in scene.listed().items():
        assert sorted(each["addr"] for net in server["addresses"].values() for each in net) == truth.addresses_of(vm)
        assert not server["locked"]
    providers = {each["uuid"]: each["name"] for each in scene.api.get("placement", "/resource_providers")}
    for provider, host in providers.items():
        consumers = scene.api.get("placement", f"/resource_providers/{provider}/allocations")["allocations"]
        assert set(consumers) == {vm for vm, server in truth.servers.items() if server[1] == host}
    dhcp_serves_every_guest(scene, truth)


def dhcp_serves_every_guest(scene, truth):
    def served():
        files = scene.cloud.network.path("/var/lib/neutron/dhcp").glob("*/host")
        lines = [line.split(",") for file in files for line in file.read_text().splitlines()]
        return {(mac, field.strip("[]")) for mac, *fields in lines for field in fields}

    wanted = {(mac, ip) for _, _, mac, ips in truth.ports.values() for ip in ips}
    wait_for("DHCP to serve every address", lambda: wanted <= served())


def nothing_live_is_given_out(scene, truth):
    for label in ("steady", "newborn", "diskless", "pioneer"):
        network = scene.green if label == "pioneer" else scene.blue
        for ip in truth.addresses_of(scene.vms[label]):
            assert refused(lambda network=network, ip=ip: scene.create_port(network, ip)) == 409
    for volume in ("data", "fresh", "root", "luggage"):
        assert refused(lambda volume=volume: scene.request_attach(volume, "steady")) == 400


def every_server_reboots_and_migrates(scene, truth):
    other = {"hv1": "hv2", "hv2": "hv1"}
    hosts = {label: truth.servers[vm][1] for label, vm in scene.vms.items() if vm in truth.servers}
    before = {vm: process for node in scene.cloud.hypervisors.values() for vm, process in processes(node).items()}
    together(*(lambda label=label: scene.act(label, "reboot", {"type": "HARD"}) for label in hosts))
    for label, host in hosts.items():
        assert processes(scene.cloud.hypervisors[host])[scene.vms[label]] != before.get(scene.vms[label])
    together(*(lambda label=label: scene.migrate(label, other[hosts[label]]) for label in hosts))
    for label, host in hosts.items():
        vm, node = scene.vms[label], scene.cloud.hypervisors[other[host]]
        assert vm in processes(node) and vm not in processes(scene.cloud.hypervisors[host])
        assert disks(node, vm) == truth.servers[vm][4]
        wanted = {(mac, ip) for owner, _, mac, ips in truth.ports.values() if owner == vm for ip in ips}
        wait_for(f"{label}'s addresses to pass", lambda node=node, wanted=wanted: wanted <= allowed_addresses(node))


def new_vms_boot(scene, truth):
    together(*(lambda host=host: scene.boot(f"new-on-{host}", host) for host in scene.cloud.hypervisors))
    scene.attach("spare", "new-on-hv2")
    scene.attach("dropped", "new-on-hv1")
    held = [ip for _, _, _, ips in scene.ports().values() for ip in ips]
    assert len(held) == len(set(held)) == sum(len(ips) for *_, ips in truth.ports.values()) + 4
