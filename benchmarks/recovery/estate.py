"""A cloud as it was at the backup, and as it is five days later. Every count follows from that of the hypervisors.

As at Larkspur, a hypervisor has 30 VMs, 75 ports, 500 addresses and 22 volumes, and 15% of the VMs have moved, come or
gone. A project has a router, a security group and three networks. A few projects are far larger than the rest.
"""

import ipaddress
import itertools
import uuid
from dataclasses import dataclass, field, replace
from random import Random

RACK_SIZE = 40
FIRST_NUMBER = 1000  # Row ids below it are left to the cloud that the estate is added to.
PUBLIC = "100.64"


def derived(id, word):
    """The id of something that belongs to `id`."""
    return str(uuid.uuid5(uuid.NAMESPACE_OID, f"{id} {word}"))


@dataclass(slots=True, eq=False)
class Resource:
    id: str
    number: int  # Its row id. No two resources have the same.


@dataclass(slots=True, eq=False)
class Host(Resource):
    name: str
    rack: str

    @property
    def address(self):
        return str(ipaddress.ip_address("172.16.0.0") + self.number)


@dataclass(slots=True, eq=False)
class Network(Resource):
    project: str
    prefix: str  # Of its /16.
    subnet: Resource
    segment: Resource

    @property
    def cidr(self):
        return f"{self.prefix}.0.0/16"

    @property
    def gateway(self):
        return f"{self.prefix}.0.1"

    @property
    def is_public(self):
        return self.prefix == PUBLIC

    @property
    def mtu(self):
        return 1500 if self.is_public else 1442


@dataclass(slots=True, eq=False)
class Port(Resource):
    network: Network
    ips: list[str]
    owner: str
    device: str
    group: str = ""
    host: str = ""

    @property
    def mac(self):
        return f"fa:16:3f:{self.number.to_bytes(3).hex(':')}"

    @property
    def project(self):
        return "" if self.network.is_public else self.network.project


@dataclass(slots=True, eq=False)
class Rule(Resource):
    direction: str
    version: int
    tcp_port: int | None = None

    @property
    def is_from_members(self):
        return self.direction == "ingress" and not self.tcp_port


@dataclass(slots=True, eq=False)
class Project(Resource):
    networks: list[Network]
    group: Resource
    rules: list[Rule]
    router: Resource
    router_ports: list[Port]  # Its gateway is first.
    service_ports: list[Port]  # OVN's for metadata, or else the DHCP servers'.
    node: Host | None = None  # Without OVN, where its router and DHCP servers run.


@dataclass(slots=True, eq=False)
class Volume(Resource):
    node: Host


@dataclass(slots=True, eq=False)
class FloatingIp(Resource):
    port: Port


@dataclass(slots=True, eq=False)
class Vm(Resource):
    project: Project
    host: Host
    is_running: bool
    ports: list[Port]
    volume: Volume | None
    floating: FloatingIp | None  # It leads to the first address of its first port.

    @property
    def name(self):
        return f"vm-{self.number}"


@dataclass
class Estate:
    hypervisors: list[Host]
    storage: list[Host]
    public: Network
    projects: list[Project] = field(default_factory=list)
    vms: list[Vm] = field(default_factory=list)
    dark: list[Host] = field(default_factory=list)  # Hypervisors that are cut off all night.
    network_nodes: list[Host] = field(default_factory=list)  # One in each rack, or none under OVN.

    @property
    def has_ovn(self):
        return not self.network_nodes

    @property
    def lit(self):
        return [host for host in self.hypervisors if host not in self.dark]

    @property
    def networks(self):
        return [self.public, *(network for project in self.projects for network in project.networks)]

    @property
    def ports(self):
        """All that neutron has. A floating IP's is not in OVN."""
        return [
            *(port for project in self.projects for port in project.router_ports + project.service_ports),
            *(port for vm in self.vms for port in vm.ports),
            *(vm.floating.port for vm in self.vms if vm.floating),
        ]


def generate(hypervisors, seed, addresses_per_port=20 / 3, dark=0, driver="ovn"):
    """The estate at the backup, and now."""
    maker = _Maker(hypervisors, seed, addresses_per_port)
    then = maker.empty
    then.dark = then.hypervisors[hypervisors - dark :]
    then.network_nodes = maker.network_nodes() if driver == "ovs" else []
    then.projects = [maker.project() for _ in range(max(2, hypervisors // 6))]
    then.vms = maker.vms(then.projects, 30 * hypervisors)
    return then, maker.five_days_after(then)


class _Maker:
    def __init__(self, hypervisors, seed, addresses_per_port):
        self._random, self._addresses_per_port = Random(seed), addresses_per_port
        self._numbers, self._prefixes = itertools.count(FIRST_NUMBER), itertools.cycle(range(256))
        self._given, self._freed = {}, {}  # By network: how many addresses, and those of deleted VMs.
        racks = [f"r{n // RACK_SIZE:03}" for n in range(hypervisors)]
        self.empty = Estate(  # The lab's real hypervisors come first by name, and so are released first.
            [Host(*self._new(), f"kvm-{n:05}", rack) for n, rack in enumerate(racks)],
            [Host(*self._new(), f"ceph-{rack}", rack) for rack in dict.fromkeys(racks)],
            self._network(self._new()[0].replace("-", ""), PUBLIC),
        )

    def network_nodes(self):
        return [Host(*self._new(), f"net-{node.rack}", node.rack) for node in self.empty.storage]

    def five_days_after(self, then):
        random, share = self._random, max(1, len(then.vms) // 20)
        vms = random.sample(then.vms, len(then.vms))
        deleted, moved, switched = vms[:share], vms[share : 2 * share], vms[2 * share : 2 * share + share // 5 + 1]
        kept = vms[2 * share + len(switched) :]
        for port in (port for vm in deleted for port in vm.ports):
            self._freed.setdefault(port.network, []).extend(port.ips)
        kept += [replace(vm, is_running=not vm.is_running) for vm in switched]
        for vm in moved:
            host = random.choice(then.hypervisors)
            kept.append(replace(vm, host=host, ports=[replace(port, host=host.name) for port in vm.ports]))
        projects = [
            replace(project, rules=[*project.rules, Rule(*self._new(), "ingress", 4, 443)]) if n % 10 == 0 else project
            for n, project in enumerate(then.projects)
        ]
        newer = [self.project() for _ in range(len(projects) // 50 + 1)]
        kept += [*map(self._vm, newer), *self.vms(projects + newer, max(0, share - len(newer)))]
        return replace(then, projects=projects + newer, vms=sorted(kept, key=lambda vm: vm.number))

    def project(self):
        id, number = self._new()
        id, group, router = id.replace("-", ""), Resource(*self._new()), Resource(*self._new())
        networks = [self._network(id, f"10.{next(self._prefixes)}") for _ in range(3)]
        rules = [Rule(*self._new(), direction, version) for direction in ("egress", "ingress") for version in (4, 6)]
        routed = [self._port(self.empty.public, 1, "network:router_gateway", router.id)]
        routed += [Port(*self._new(), each, [each.gateway], "network:router_interface", router.id) for each in networks]
        if not self.empty.network_nodes:
            metadata = [self._port(each, 1, "network:distributed", f"ovnmeta-{each.id}") for each in networks]
            return Project(id, number, networks, group, rules, router, routed, metadata)
        node = self._random.choice(self.empty.network_nodes)
        server = f"dhcp{uuid.uuid5(uuid.NAMESPACE_DNS, node.name)}"
        dhcp = [self._port(each, 1, "network:dhcp", f"{server}-{each.id}") for each in networks]
        for port in routed + dhcp:
            port.host = node.name
        return Project(id, number, networks, group, rules, router, routed, dhcp, node)

    def vms(self, projects, count):
        weights = [1 / (rank + 1 + len(projects) / 100) for rank in range(len(projects))]
        return list(map(self._vm, self._random.choices(projects, weights, k=count)))

    def _vm(self, project):
        random, (id, number) = self._random, self._new()
        vm = Vm(id, number, project, random.choice(self.empty.hypervisors), random.random() < 0.95, [], None, None)
        for network in project.networks[: random.choice((2, 3))]:
            port = self._port(network, max(1, int(self._addresses_per_port + random.random())), "compute:nova", id)
            port.group, port.host = project.group.id, vm.host.name
            vm.ports.append(port)
        if random.random() < 0.75:
            vm.volume = Volume(*self._new(), random.choice(self.empty.storage))
        if random.random() < 0.1:
            id, number = self._new()
            vm.floating = FloatingIp(id, number, self._port(self.empty.public, 1, "network:floatingip", id))
        return vm

    def _network(self, project, prefix):
        return Network(*self._new(), project, prefix, Resource(*self._new()), Resource(*self._new()))

    def _port(self, network, addresses, owner, device):
        return Port(*self._new(), network, [self._address(network) for _ in range(addresses)], owner, device)

    def _address(self, network):
        if self._freed.get(network) and self._random.random() < 0.2:
            return self._freed[network].pop()
        place = self._given[network] = self._given.get(network, 1) + 1
        if place >= 0xFFFF:
            raise ValueError(f"{network.cidr} is full: ask for fewer hypervisors or addresses")
        return f"{network.prefix}.{place >> 8}.{place & 255}"

    def _new(self):
        return str(uuid.UUID(int=self._random.getrandbits(128), version=4)), next(self._numbers)
