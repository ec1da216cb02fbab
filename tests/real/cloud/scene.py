"""The story that every test starts from: a cloud is used, dumped, and used some more."""

import re
from xml.etree import ElementTree

from tests.real.lab.nodes import CommandFailed, lab_folder, wait_for
from tests.real.lab.openstack import together

AWKWARD_NAME = "o'brien\\'); DROP TABLE x; -- é"


class Scene:
    def __init__(self, cloud):
        self.cloud, self.api = cloud, cloud.api
        self.dump = lab_folder() / "logs" / "backup.sql"
        self.vms, self.volumes = {}, {}

    def play(self):
        self.before_the_backup()
        self.cloud.database.dump(self.dump, *self.cloud.lost_databases)
        self.after_the_backup()

    def before_the_backup(self):
        self.image = self.create_image()
        self.flavor = self.create_flavor("tiny", 64)
        self.blue = self.create_network("blue", "198.51.100.0/27", "2001:db8:1::/64")
        hosts = {"steady": "hv1", "doomed": "hv1", "mover": "hv1", "dozer": "hv1", "traveller": "hv1"}
        hosts |= {"holder": "hv2", "sleeper": "hv2"}
        together(*(lambda name=name: self.boot(name, hosts[name]) for name in hosts))
        for name in ("luggage", "data", "dropped", "spare"):
            self.create_volume(name)
        together(
            lambda: self.attach("luggage", "mover"),
            lambda: self.attach("dropped", "dozer"),
            lambda: self.act("sleeper", "os-stop", None, "SHUTOFF"),
        )

    def after_the_backup(self):
        self.green = self.create_network("green", "203.0.113.0/28")
        self.create_security_group("web")
        self.create_volume("fresh")
        self.create_volume("root", imageRef=self.image)
        # Under OVN, neutron makes a DNS name of it, and refuses this letter.
        awkward = AWKWARD_NAME.replace("é", "e") if self.cloud.driver.name == "ovn" else AWKWARD_NAME
        together(
            lambda: self.act("sleeper", "os-start", None),
            lambda: self.migrate("mover", "hv2"),
            lambda: self.attach("data", "holder"),
            lambda: (self.act("dozer", "os-stop", None, "SHUTOFF"), self.detach("dropped", "dozer")),
            lambda: (
                self.boot("newborn", "hv2", name=awkward, groups=("default", "web")),
                self.attach("fresh", "newborn"),
            ),
            lambda: self.boot("diskless", "hv1", volume="root"),
            lambda: self.boot("pioneer", "hv1", network=self.green, flavor=self.create_flavor("later", 96)),
        )
        self.delete("doomed")
        if self.cloud.driver.name == "ovs":
            wait_for("neutron's agent to wire the migrated VM", lambda: self._is_wired("mover"))

    def _is_wired(self, label):
        """nova ends a migration before that. Until then no machine shows the port's network, or its firewall."""
        ((port, (_, host, mac, _)),) = [each for each in self.ports().items() if each[1][0] == self.vms[label]]
        node = self.cloud.hypervisors[host]
        name = node.run("ovs-vsctl", "--bare", "--columns=name", "find", "Interface", f"external_ids:iface-id={port}")
        guarded = {each for each, _ in allowed_addresses(node)}  # None, if the firewall is not of flows.
        is_placed = "net_uuid" in node.run("ovs-vsctl", "get", "Port", name.strip(), "other_config")
        return is_placed and (mac in guarded or not guarded)

    def create_image(self):
        file = self.cloud.controller.folder / "blank.qcow2"
        self.cloud.controller.run("qemu-img", "create", "-f", "qcow2", file, "1M")
        image = self.api.post("image", "/images", {"name": "blank", "disk_format": "qcow2", "container_format": "bare"})
        self.api.request("PUT", "image", f"/images/{image['id']}/file", file.read_bytes())
        return image["id"]

    def filled_image(self, name, byte, **properties):
        file = self.cloud.controller.folder / f"{name}.raw"
        file.write_bytes(bytes.fromhex(byte) * (1 << 20))
        about = {"name": name, "disk_format": "raw", "container_format": "bare", "visibility": "public"}
        image = self.api.post("image", "/images", about | properties)["id"]
        self.api.request("PUT", "image", f"/images/{image}/file", file.read_bytes())
        return image

    def create_flavor(self, name, ram):
        return self.api.post("compute", "/flavors", {"flavor": {"name": name, "ram": ram, "vcpus": 1, "disk": 1}})["id"]

    def create_network(self, name, *cidrs):
        network = self.api.post("network", "/networks", {"network": {"name": name}})["id"]
        for cidr in cidrs:
            version = {"ip_version": 6, "ipv6_address_mode": "dhcpv6-stateful"} if ":" in cidr else {"ip_version": 4}
            self.api.post("network", "/subnets", {"subnet": {"network_id": network, "cidr": cidr} | version})
        return network

    def create_security_group(self, name):
        group = self.api.post("network", "/security-groups", {"security_group": {"name": name}})["id"]
        for rule in (
            {"protocol": "tcp", "port_range_min": 8000, "port_range_max": 8010, "remote_ip_prefix": "192.0.2.0/25"},
            {"protocol": "udp", "port_range_min": 53, "port_range_max": 53, "ethertype": "IPv6"},
            {"protocol": "icmp", "port_range_min": 8},
        ):
            body = {"security_group_rule": rule | {"security_group_id": group, "direction": "ingress"}}
            self.api.post("network", "/security-group-rules", body)

    def create_port(self, network, address=None):
        fixed = {"fixed_ips": [{"ip_address": address}]} if address else {}
        return self.api.post("network", "/ports", {"port": {"network_id": network} | fixed})

    def create_volume(self, name, **extra):
        self.volumes[name] = self.api.post("volumev3", "/volumes", {"volume": {"name": name, "size": 1} | extra})["id"]
        self.wait_for_volume(name, "available")

    def request_boot(self, label, host=None, name=None, network=None, flavor=None, volume=None, groups=()):
        server = {"name": name or label, "flavorRef": flavor or self.flavor, "imageRef": "" if volume else self.image}
        server["networks"] = [{"uuid": network or self.blue}]
        if groups:
            server["security_groups"] = [{"name": group} for group in groups]
        if host:
            server["host"] = host
        if volume:
            root = {"source_type": "volume", "destination_type": "volume", "boot_index": 0}
            server["block_device_mapping_v2"] = [root | {"uuid": self.volumes[volume]}]
        self.vms[label] = self.api.post("compute", "/servers", {"server": server})["id"]

    def boot(self, label, host=None, **options):
        self.request_boot(label, host, **options)
        self.wait_for_server(label, "ACTIVE")

    def delete(self, label):
        self.api.call("DELETE", "compute", f"/servers/{self.vms[label]}")
        wait_for(f"{label} to go", lambda: self.vms[label] not in self.listed())

    def request(self, label, action, body):
        self.api.post("compute", f"/servers/{self.vms[label]}/action", {action: body})

    def act(self, label, action, body, status="ACTIVE"):
        self.request(label, action, body)
        self.wait_for_server(label, status)

    def request_migration(self, label, host):
        self.request(label, "os-migrateLive", {"host": host, "block_migration": "auto"})

    def migrate(self, label, host):
        def ended():
            records = self.api.get("compute", f"/os-migrations?instance_uuid={self.vms[label]}")
            return {
                each["id"]: each["status"] for each in records if each["status"] in ("completed", "error", "failed")
            }

        earlier = ended().items()
        self.request_migration(label, host)
        ((_, status),) = wait_for(f"{label}'s migration", lambda: ended().items() - earlier)
        assert (status, self.server(label)["OS-EXT-SRV-ATTR:host"]) == ("completed", host), label
        self.wait_for_server(label, "ACTIVE")

    def start_slow_migration(self, label, source, target):
        """The migration's ports get one kilobyte a second, until `speed_up`."""
        for rule in (
            "qdisc add dev eth0 root handle 1: htb",
            "class add dev eth0 parent 1: classid 1:1 htb rate 8kbit quantum 1500",
            "filter add dev eth0 parent 1: protocol ip u32 match ip dport 49152 0xffc0 flowid 1:1",
        ):
            source.run("tc", *rule.split())
        self.request_migration(label, target.name)
        wait_for(f"{label} to be on both hosts", lambda: self.vms[label] in processes(target))

    def speed_up(self, source):
        source.run("tc", "qdisc", "del", "dev", "eth0", "root")

    def request_attach(self, volume, label):
        body = {"volumeAttachment": {"volumeId": self.volumes[volume]}}
        self.api.post("compute", f"/servers/{self.vms[label]}/os-volume_attachments", body)

    def attach(self, volume, label):
        self.request_attach(volume, label)
        self.wait_for_volume(volume, "in-use")

    def detach(self, volume, label):
        self.api.call("DELETE", "compute", f"/servers/{self.vms[label]}/os-volume_attachments/{self.volumes[volume]}")
        self.wait_for_volume(volume, "available")

    def server(self, label):
        return self.api.get("compute", f"/servers/{self.vms[label]}")

    def volume(self, name):
        return self.api.get("volumev3", f"/volumes/{self.volumes[name]}")

    def listed(self):
        return {server["id"]: server for server in self.api.get("compute", "/servers/detail")}

    def wait_for_server(self, label, status):
        def settled():
            server = self.server(label)
            assert server["status"] != "ERROR" or status == "ERROR", (label, server.get("fault"))
            return server["status"] == status and not server["OS-EXT-STS:task_state"]

        wait_for(f"{label} to be {status}", settled)

    def wait_for_volume(self, name, status):
        wait_for(f"volume {name} to be {status}", lambda: self.volume(name)["status"] == status)

    def ports(self):
        """What neutron says of every VM's port: {port: (vm, host, MAC, addresses)}."""
        return {
            port["id"]: (port["device_id"], port["binding:host_id"], port["mac_address"], addresses(port))
            for port in self.api.get("network", "/ports")
            if port["device_owner"].startswith("compute:")
        }


def addresses(port):
    return {fixed["ip_address"] for fixed in port["fixed_ips"]}


def processes(node):
    """{VM: (process id, start time)} of the QEMU processes on a hypervisor."""
    listing = node.run("ps", "-ww", "-eo", "pid,lstart,args")
    found = re.findall(r"^ *(\d+) (.{24}) \S*qemu-system\S* .* -uuid (\S+)", listing, re.MULTILINE)
    return {vm: (int(pid), started) for pid, started, vm in found}


def vlans(node):
    """{tap device: VLAN} on a hypervisor's switch."""
    listing = node.run("ovs-vsctl", "--format=csv", "--no-headings", "--columns=name,tag", "list", "Port")
    return dict(line.split(",") for line in listing.splitlines() if line.startswith("tap"))


def allowed_addresses(node):
    """{(MAC, address)} that the hypervisor's firewall lets its guests send from."""
    flows = node.run("ovs-ofctl", "dump-flows", "br-int", "table=71")
    return set(re.findall(r"dl_src=([0-9a-f:]+),(?:arp_spa|ipv6_src)=([0-9a-f.:]+)", flows))


def firewall(node, port, actions=""):
    """What the hypervisor's firewall lets into and out of a port. A group's number changes, so it is left out.

    `actions` is a pattern for what a flow must do.
    """
    number = int(node.run("ovs-vsctl", "get", "Interface", f"tap{port[:11]}", "ofport"))
    flows = node.run("ovs-ofctl", "--no-stats", "dump-flows", "br-int", f"reg5={number}")
    return set(re.findall(rf"table=([78]2), priority=7\d,(ct_state\S+) actions={actions}", flows))


def disks(node, vm):
    """The volumes that a domain has, or none if it is not defined there."""
    try:
        domain = ElementTree.fromstring(node.run("virsh", "-c", "qemu:///system", "dumpxml", vm))
    except CommandFailed:
        return set()
    return {serial.text for serial in domain.findall("devices/disk/serial")}
