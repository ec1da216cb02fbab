"""Two projects that use a cloud through its APIs, as a seed decides.

Every draw is among labels and never among ids, so a seed gives the same calls on any cloud of its kind.
"""

import random
from itertools import count

from tests.real.cloud.scene import Scene
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import together
from tests.real.oracle.machines import domains

HOST = "OS-EXT-SRV-ATTR:host"
IMAGES = {
    "plain": {},
    "q35": {"hw_machine_type": "q35", "os_distro": "debian"},
    "scsi": {"hw_disk_bus": "scsi", "hw_scsi_model": "virtio-scsi"},
    "input": {"hw_input_bus": "virtio"},
    "video": {"hw_video_model": "vga", "hw_vif_model": "e1000"},
    "tools": {"hw_qemu_guest_agent": "yes"},
}
SPECS = ({}, {}, {"hw:cpu_cores": "2"}, {"hw:watchdog_action": "reset"})
CALLS = {}


class NothingToCallOn(Exception):
    pass


def call(weight, driver=None):
    """`driver` is the only one under which the repair restores its effect. Under the other it precedes the dump."""

    def register(method):
        CALLS[method.__name__] = weight, driver
        return method

    return register


class Tenants(Scene):
    def __init__(self, cloud, seed):
        super().__init__(cloud)
        self.random, self.numbers = random.Random(seed), count(1)
        self.projects = {"admin": cloud.api, "other": cloud.api.in_new_project("other")}
        self.owners = {}  # Of each label.
        self.flavors, self.networks, self.groups, self.rules, self.snapshots = {}, {}, {}, {}, {}
        self.cards, self.reserved = {}, {}  # Ports' ids.
        self.uplinks = {}  # The router of each network that has one.
        self.homes = {}  # The network of each card.
        self.holders = {}  # The VM of each card and attached volume.
        self.roots, self.images = {}, {}
        self.rebuilt = set()  # VMs' ids.

    def begin(self):
        self.images = {name: self.filled_image(name, "11", **properties) for name, properties in IMAGES.items()}
        self.add_flavor({})
        self.add_flavor()
        for project in self.projects:
            self.add_network(project)
            self.add_group(project)
            self.add_volume(project)
        hosts = self.cloud.hypervisors
        labels = [self.request_vm(host, project) for host in hosts for project in self.projects]
        together(*(lambda label=label: self.await_vm(label) for label in labels))

    def work(self, calls, *drivers):
        """Draws among the calls that are registered with one of these."""
        weights = {name: weight for name, (weight, only) in CALLS.items() if only in drivers}
        while calls:
            (name,) = self.random.choices(list(weights), list(weights.values()))
            print(f"\n{name}", end=" ", flush=True)
            try:
                getattr(self, name)()
                calls -= 1
            except NothingToCallOn:
                print("(not made)", end="")

    def draw(self, labels):
        if not (labels := sorted(labels)):
            raise NothingToCallOn
        print(label := self.random.choice(labels), end=" ")
        return label

    def maybe(self, chance=0.5):
        return self.random.random() < chance

    def label(self, kind, project=None):
        print(label := f"{kind}{next(self.numbers)}", end=" ")
        self.owners[label] = project or self.draw(self.projects)
        return label

    def beside(self, label, labels):
        return [each for each in labels if self.owners[each] == self.owners[label]]

    def owner(self, label):
        return self.projects[self.owners[label]]

    def make(self, project, kind, **body):
        return self.projects[project].post("network", f"/{kind.replace('_', '-')}s", {kind: body})["id"]

    def edit(self, kind, resource, **body):
        self.api.call("PUT", "network", f"/{kind.replace('_', '-')}s/{resource}", {kind: body})

    def listed(self):
        return {server["id"]: server for server in self.api.get("compute", "/servers/detail?all_tenants=1")}

    def vms_in(self, *statuses):
        listed = self.listed()
        return [label for label, vm in self.vms.items() if listed[vm]["status"] in statuses]

    def running_cards(self):
        running = self.vms_in("ACTIVE")
        return [card for card in self.cards if self.holders[card] in running]

    def floated_cards(self):
        ports = {each["port_id"] for each in self.api.get("network", "/floatingips")}
        return {card for card, port in self.cards.items() if port in ports}

    def subnet(self, network):
        return self.api.get("network", f"/subnets?network_id={self.networks[network]}&ip_version=4")[0]

    def new_address(self, network):
        """Above the pool, so that it is free."""
        return self.subnet(network)["cidr"].replace("0/24", str(100 + next(self.numbers)))

    def other_hosts(self, label):
        """No VM migrates between cells."""
        host, apart = self.server(label)[HOST], {node.name for node in self.cloud.second_cell}
        return [] if host in apart else sorted(self.cloud.hypervisors.keys() - apart - {host})

    def migrate(self, label, host):
        """Zed fetches a config drive with scp. The lab's takes it from the source's `outbox`."""
        if self.cloud.release.name == "zed" and (server := self.server(label))["config_drive"]:
            source, drive = self.cloud.hypervisors[server[HOST]], f"/var/lib/nova/instances/{server['id']}/disk.config"
            source.run("install", "-D", drive, f"{source.folder}/outbox{drive}")
        super().migrate(label, host)

    def forget_what_is_lost(self):
        """No machine knows a newer flavor or a newer group's name, nor whose an unused network is."""
        flavors = {each["id"] for each in self.api.get("compute", "/flavors")}
        self.flavors = {label: flavor for label, flavor in self.flavors.items() if flavor in flavors}
        groups = {each["name"] for each in self.api.get("network", "/security-groups")}
        self.groups = {label: group for label, group in self.groups.items() if label in groups}
        owners = {each["id"]: each["project_id"] for each in self.api.get("network", "/networks")}
        self.networks = {label: n for label, n in self.networks.items() if owners.get(n) == self.owner(label).project}

    # VMs.

    def request_vm(self, host=None, project=None):
        label = self.label("vm", project)
        card, network = self.label("card", self.owners[label]), self.draw(self.beside(label, self.networks))
        self.holders[card], self.homes[card] = label, network
        server = {"name": label, "host": host or self.draw(self.cloud.hypervisors), "config_drive": self.maybe(0.2)}
        server |= {"flavorRef": self.flavors[self.draw(self.flavors)], "imageRef": self.images[self.draw(self.images)]}
        groups = ["default"] + [each for each in self.beside(label, self.groups) if self.maybe()]
        server |= {"networks": [{"uuid": self.networks[network]}], "security_groups": [{"name": g} for g in groups]}
        if self.maybe(0.3):
            volume = self.roots[label] = self.add_volume(self.owners[label], imageRef=server["imageRef"])
            self.holders[volume] = label
            root = {"source_type": "volume", "destination_type": "volume", "uuid": self.volumes[volume]}
            root |= {"boot_index": 0, "delete_on_termination": self.maybe()}
            server |= {"imageRef": "", "block_device_mapping_v2": [root]}
        self.vms[label] = self.owner(label).post("compute", "/servers", {"server": server})["id"]
        return label

    def await_vm(self, label):
        self.wait_for_server(label, "ACTIVE")
        (card,) = (card for card in self.homes if self.holders.get(card) == label)
        self.cards[card] = self.api.get("network", f"/ports?device_id={self.vms[label]}")[0]["id"]

    @call(6)
    def add_vm(self, host=None):
        self.await_vm(label := self.request_vm(host))
        return label

    @call(2)
    def delete_vm(self):
        label = self.draw(self.vms_in("ACTIVE", "SHUTOFF"))
        attached = self.server(label)["os-extended-volumes:volumes_attached"]
        doomed = {each["id"] for each in attached if each["delete_on_termination"]}
        self.delete(label)
        del self.vms[label]
        for held in [each for each, holder in self.holders.items() if holder == label]:
            del self.holders[held]
            if held in self.cards:
                del self.cards[held]
            elif self.volumes[held] in doomed:
                self.await_end("volumes", self.volumes.pop(held))
            else:
                self.wait_for_volume(held, "available")

    @call(3)
    def halt_vm(self):
        ends = {"os-stop": "SHUTOFF", "pause": "PAUSED", "suspend": "SUSPENDED"}
        self.act(self.draw(self.vms_in("ACTIVE")), action := self.draw(ends), None, ends[action])

    @call(3)
    def wake_vm(self, label=None):
        actions = {"SHUTOFF": "os-start", "PAUSED": "unpause", "SUSPENDED": "resume"}
        label = label or self.draw(self.vms_in(*actions))
        self.act(label, actions[self.server(label)["status"]], None)

    @call(2)
    def reboot_vm(self):
        self.act(self.draw(self.vms_in("ACTIVE")), "reboot", {"type": "HARD"})

    @call(3)
    def move_vm(self):
        self.migrate(label := self.draw(self.vms_in("ACTIVE")), self.draw(self.other_hosts(label)))

    @call(2)
    def rebuild_vm(self):
        label = self.draw(set(self.vms_in("ACTIVE")) - {vm for vm, root in self.roots.items() if self.is_snapped(root)})
        self.act(label, "rebuild", {"imageRef": self.images[self.draw(self.images)]})
        self.rebuilt.add(self.vms[label])

    @call(2)
    def resize_vm(self):
        """In place: the lab's hypervisors cannot copy a disk to each other."""
        label = self.draw(self.vms_in("ACTIVE"))
        server = self.server(label)
        flavor = self.draw(self.flavors.keys() - {server["flavor"]["original_name"]})
        services = self.api.get("compute", "/os-services?binary=nova-compute")
        others = [f"/os-services/{each['id']}" for each in services if each["host"] != server[HOST]]
        for other in others:
            self.api.call("PUT", "compute", other, {"status": "disabled"})
        self.act(label, "resize", {"flavorRef": self.flavors[flavor]}, "VERIFY_RESIZE")
        self.act(label, "confirmResize", None)
        for other in others:
            self.api.call("PUT", "compute", other, {"status": "enabled"})

    @call(1)
    def shelve_and_unshelve_vm(self):
        label = self.draw(self.vms_in("ACTIVE"))
        host = self.draw([self.server(label)[HOST], *self.other_hosts(label)])
        self.act(label, "shelve", None, "SHELVED_OFFLOADED")
        wait_for("it to leave its host", lambda: not self.server(label)[HOST])
        self.act(label, "unshelve", {"host": host})

    @call(1)
    def describe_vm(self):
        path, word = f"/servers/{self.vms[self.draw(self.vms_in('ACTIVE'))]}", f"word{next(self.numbers)}"
        self.api.call("PUT", "compute", path, {"server": {"name": word, "description": word}})
        self.api.call("PUT", "compute", f"{path}/tags", {"tags": [word]})
        self.api.post("compute", f"{path}/metadata", {"metadata": {"word": word}})

    @call(1)
    def lock_vm(self):
        self.request(self.draw(self.vms), "lock", {"locked_reason": "its owner's"})

    @call(1)
    def add_flavor(self, specs=None):
        label, specs = self.label("flavor", "admin"), self.random.choice(SPECS) if specs is None else specs
        flavor = {"name": label, "ram": self.draw((64, 96)), "vcpus": 2 if specs else 1, "disk": 1}
        self.flavors[label] = self.api.post("compute", "/flavors", {"flavor": flavor})["id"]
        if specs:
            self.api.post("compute", f"/flavors/{self.flavors[label]}/os-extra_specs", {"extra_specs": specs})

    # Volumes.

    def is_snapped(self, volume):
        return any(of == volume for _, of in self.snapshots.values())

    def detached(self):
        return self.volumes.keys() - self.holders.keys()

    def await_end(self, kind, resource):
        path = f"/{kind}?all_tenants=1"
        wait_for(f"{resource} to go", lambda: resource not in {each["id"] for each in self.api.get("volumev3", path)})

    @call(3)
    def add_volume(self, project=None, **more):
        label = self.label("volume", project)
        body = {"volume": {"name": label, "size": 1, **more}}
        self.volumes[label] = self.owner(label).post("volumev3", "/volumes", body)["id"]
        self.wait_for_volume(label, "available")
        return label

    @call(1)
    def delete_volume(self):
        volume = self.volumes.pop(self.draw(each for each in self.detached() if not self.is_snapped(each)))
        self.api.call("DELETE", "volumev3", f"/volumes/{volume}")
        self.await_end("volumes", volume)

    @call(5)
    def attach_volume(self):
        volume = self.draw(self.detached())
        self.make_room(vm := self.draw(self.beside(volume, self.vms_in("ACTIVE", "SHUTOFF"))))
        self.attach(volume, vm)
        self.holders[volume] = vm

    @call(2)
    def detach_volume(self):
        """A guest with no operating system lets go of no device."""
        vms = self.vms_in("ACTIVE", "SHUTOFF")
        volume = self.draw({each for each in self.volumes if self.holders.get(each) in vms} - {*self.roots.values()})
        self.while_stopped(vm := self.holders.pop(volume), lambda: self.detach(volume, vm))

    def make_room(self, label):
        if self.server(label)["status"] == "ACTIVE" and "0 spare root ports" in domains(self.cloud)[self.vms[label]]:
            self.act(label, "reboot", {"type": "HARD"})

    def while_stopped(self, label, job):
        if was_running := self.server(label)["status"] == "ACTIVE":
            self.act(label, "os-stop", None, "SHUTOFF")
        job()
        if was_running:
            self.act(label, "os-start", None)

    @call(2)
    def flag_volume(self):
        vms = self.vms_in("ACTIVE")
        volume = self.draw(each for each in self.volumes if self.holders.get(each) in vms)
        path = f"/servers/{self.vms[self.holders[volume]]}/os-volume_attachments/{self.volumes[volume]}"
        flag = not self.api.get("compute", path)["delete_on_termination"]
        body = {"volumeAttachment": {"volumeId": self.volumes[volume], "delete_on_termination": flag}}
        self.api.call("PUT", "compute", path, body)

    @call(1)
    def extend_volume(self):
        size = self.volume(volume := self.draw(self.detached()))["size"] + 1
        self.api.post("volumev3", f"/volumes/{self.volumes[volume]}/action", {"os-extend": {"new_size": size}})
        wait_for("it to grow", lambda: self.volume(volume)["size"] == size)
        self.wait_for_volume(volume, "available")

    @call(2)
    def transfer_volume(self):
        volume = self.draw(self.detached())
        body = {"transfer": {"volume_id": self.volumes[volume]}}
        offer = self.owner(volume).post("volumev3", "/volume-transfers", body)
        self.owners[volume] = self.draw(self.projects.keys() - {self.owners[volume]})
        body = {"accept": {"auth_key": offer["auth_key"]}}
        self.owner(volume).post("volumev3", f"/volume-transfers/{offer['id']}/accept", body)

    @call(2)
    def add_snapshot(self):
        volume = self.draw(self.volumes)
        body = {"snapshot": {"volume_id": self.volumes[volume]}}
        snapshot = self.owner(volume).post("volumev3", "/snapshots", body)["id"]
        self.snapshots[self.label("snapshot", self.owners[volume])] = snapshot, volume
        wait_for("the snapshot", lambda: self.api.get("volumev3", f"/snapshots/{snapshot}")["status"] == "available")

    @call(1)
    def delete_snapshot(self):
        snapshot, _ = self.snapshots.pop(self.draw(self.snapshots))
        self.api.call("DELETE", "volumev3", f"/snapshots/{snapshot}")
        self.await_end("snapshots", snapshot)

    # Networks and ports.

    @call(2)
    def add_network(self, project=None):
        label, n = self.label("network", project), next(self.numbers)
        network = self.networks[label] = self.make(project := self.owners[label], "network", name=label)
        pool = {"start": f"10.0.{n}.2", "end": f"10.0.{n}.99"}
        self.make(project, "subnet", network_id=network, cidr=f"10.0.{n}.0/24", ip_version=4, allocation_pools=[pool])
        if self.maybe(0.3):
            six = {"cidr": f"2001:db8:{n}::/64", "ip_version": 6, "ipv6_address_mode": "dhcpv6-stateful"}
            self.make(project, "subnet", network_id=network, **six)

    @call(1)
    def delete_network(self):
        used = {self.homes[card] for card in (*self.cards, *self.reserved)} | self.uplinks.keys()
        label = self.draw(each for each in self.networks.keys() - used if len(self.beside(each, self.networks)) > 1)
        self.api.call("DELETE", "network", f"/networks/{self.networks.pop(label)}")

    @call(2)
    def set_dhcp_options(self):
        network, n = self.draw(self.networks), next(self.numbers)
        routes = [{"destination": f"10.9.{n}.0/24", "nexthop": self.new_address(network)}] * self.maybe()
        servers = [f"192.0.2.{n}"] * self.maybe()
        self.edit("subnet", self.subnet(network)["id"], dns_nameservers=servers, host_routes=routes)

    @call(2)
    def attach_card(self):
        self.make_room(vm := self.draw(self.vms_in("ACTIVE")))
        card, network = self.label("card", self.owners[vm]), self.draw(self.beside(vm, self.networks))
        self.holders[card], self.homes[card] = vm, network
        body = {"interfaceAttachment": {"net_id": self.networks[network]}}
        self.cards[card] = self.owner(vm).post("compute", f"/servers/{self.vms[vm]}/os-interface", body)["port_id"]

    @call(1)
    def detach_card(self):
        vms = [self.holders[card] for card in self.running_cards()]
        card = self.draw(card for card in self.cards if vms.count(self.holders[card]) > 1)
        port, vm = self.cards.pop(card), self.holders.pop(card)

        def detach():
            mac = self.api.get("network", f"/ports/{port}")["mac_address"]
            self.api.call("DELETE", "compute", f"/servers/{self.vms[vm]}/os-interface/{port}")
            wait_for("the port to go", lambda: port not in self.ports() and mac not in str(self.server(vm)))

        self.while_stopped(vm, detach)

    @call(1)
    def reserve_port(self):
        network = self.draw(self.networks)
        card = self.label("port", self.owners[network])
        self.reserved[card] = self.make(self.owners[card], "port", network_id=self.networks[network], name=card)
        self.homes[card] = network

    @call(1)
    def delete_port(self):
        self.api.call("DELETE", "network", f"/ports/{self.reserved.pop(self.draw(self.reserved))}")

    @call(2)
    def renumber_card(self, card=None):
        """neutron refuses this while a floating IP leads to the card. See `renumber_floated_card`."""
        card = card or self.draw(set(self.running_cards()) - self.floated_cards())
        held = self.api.get("network", f"/ports/{self.cards[card]}")["fixed_ips"]
        six = [each for each in held if ":" in each["ip_address"]]
        self.edit("port", self.cards[card], fixed_ips=[{"ip_address": self.new_address(self.homes[card])}, *six])

    @call(2)
    def set_pairs(self):
        card = self.draw(self.running_cards())
        pairs = [self.new_address(self.homes[card]), f"10.8.{next(self.numbers)}.0/28"]
        self.edit("port", self.cards[card], allowed_address_pairs=[{"ip_address": ip} for ip in pairs if self.maybe()])

    # Security groups.

    @call(1)
    def add_group(self, project=None):
        label = self.label("group", project)
        self.groups[label] = self.make(self.owners[label], "security_group", name=label)
        self.add_rule(label)

    @call(2)
    def add_rule(self, group=None):
        group, first = group or self.draw(self.groups), 100 * next(self.numbers)
        rule = {"direction": "ingress", "protocol": self.draw(("tcp", "udp")), "security_group_id": self.groups[group]}
        rule |= {"port_range_min": first, "port_range_max": first + self.draw((0, 10))}
        rule |= {"remote_ip_prefix": "192.0.2.0/25"} if self.maybe() else {}
        label = self.label("rule", self.owners[group])
        self.rules[label] = self.make(self.owners[group], "security_group_rule", **rule)

    @call(2)
    def delete_rule(self):
        self.api.call("DELETE", "network", f"/security-group-rules/{self.rules.pop(self.draw(self.rules))}")

    @call(2)
    def join_or_leave_group(self):
        card = self.draw(self.running_cards())
        group = self.groups[self.draw(self.beside(card, self.groups))]
        groups = set(self.api.get("network", f"/ports/{self.cards[card]}")["security_groups"]) ^ {group}
        self.edit("port", self.cards[card], security_groups=sorted(groups))
