"""A dump of OpenStack's databases, written as the tables of a backup."""

import csv
import io
import ipaddress
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple

from rollcall.backup.folder import UNFINISHED_MARK
from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.aside import aside
from rollcall.backup.openstack.dump.contradictions import check_agreement
from rollcall.backup.openstack.dump.databases import Database, Databases, unpack
from rollcall.backup.openstack.dump.releases import release_of
from rollcall.backup.openstack.dump.workers import map_in_processes
from rollcall.common.disk import sync
from rollcall.model.addresses import canonical_ip
from rollcall.model.disabled import TEMPORARILY
from rollcall.model.errors import BadInput
from rollcall.model.ids import main_cidr, subnet_id
from rollcall.model.machine import SERVER_ROLE
from rollcall.model.tables import COLUMNS, KINDS, RESERVED_CHARACTERS, Key, Row

READ = (
    *(schema.Instance, schema.ComputeNode, schema.BlockDevice, schema.Service),
    *(schema.Agent, schema.Subnet, schema.Port, schema.IpAllocation, schema.AddressPair),
    *(schema.Pool, schema.BindingLevel, schema.Volume, schema.Attachment, schema.Version),
    *(schema.OldVersion, schema.CellMapping, schema.InstanceMapping, schema.Provider, schema.Server),
    schema.Inventory,
)
ATTRIBUTES = {
    "hosts": ("openstack_host", "roles", "disabled"),
    "subnets": ("cidrs", "neutron_subnets", "gateways", "gateway_ip", "allocation_pools"),
    "vms": ("user", "keeps_domain"),
    "ips": ("held_for",),
    "volumes": ("backend_id", "held_for"),
}
L3_AGENT = "L3 agent"
NETWORK_NODE_AGENTS = ("DHCP agent", L3_AGENT)
OVS_AGENT = "Open vSwitch agent"
SWITCH_AGENTS = (OVS_AGENT, "Linux bridge agent")
ROLES = ("hypervisor", "storage", "switch", "ovn", SERVER_ROLE)  # A machine's kind is the first that it has.
OVN_HOST = "ovn"  # neutron stores no agent of OVN's, so the one who reads its database needs a name from us.
OUTSIDE_NOVA = "outside-nova"  # Stands for the user of an attachment that names no VM.
NOT_IN_A_DUMP = (
    "A dump names no racks, so hosts.csv leaves `rack` empty. Set it there or in each agent's settings: until a host "
    "has one, its silence counts against every rack.",
    "A dump does not say which racks a subnet reaches or who hands out its addresses, so subnets.csv leaves `racks` "
    "and `registrar` empty. Until you fill them in, one silent host keeps every subnet's unused addresses unproven.",
)
# nova's other drivers manage machines through an API (ironic, VMware). No agent can see what they run.
LIBVIRT_TYPES = ("QEMU", "")
# nova-compute, a second repair or the hand-back enables a service whose reason begins so.
_PASSING_REASONS = ("AUTO:", "Withheld by Rollcall: its state", "Held by Rollcall")
POWER_STATES = {"1": "running", "3": "paused"}
_WITHOUT_RESERVED = dict.fromkeys(map(ord, RESERVED_CHARACTERS), "\N{REPLACEMENT CHARACTER}")


@dataclass(frozen=True, slots=True)
class Converted:
    rows: dict[str, int]
    notes: list[str]


class _Piece(NamedTuple):
    text: str  # Lines of CSV.
    rows: int


def convert(
    files: list[Path],
    out: Path,
    *,
    rename: Mapping[str, str] | None = None,
    skip: Collection[str] = (),
    unchecked: bool = False,
) -> Converted:
    """Write the tables into the folder `out`. Nothing is written unless every dump is whole.

    The store waits for an agent on each host listed. `rename` maps OpenStack's name of a host to its agent's name.
    `skip` names hosts that will have no agent: they are left out, with their VMs and volumes.
    What those VMs use stays held. `unchecked` takes dumps that seem to lack rows.
    """
    databases = Databases(files, READ, unchecked=unchecked)
    missing = [service for service in ("nova", "neutron", "cinder") if not databases.all(service)]
    if len(missing) == 3:
        raise BadInput(f"no nova, neutron or cinder database is in {', '.join(map(str, files))}")
    _refuse_missing_cells(databases)
    notes = [f"The dumps hold no {service} database." for service in missing] + databases.notes
    with ExitStack() as stack:
        agreement = stack.enter_context(aside(partial(check_agreement, databases, unchecked=unchecked), databases.size))
        cloud = _Cloud(databases, rename or {}, skip)
        lazily = {
            "hosts": _pieces(cloud.hosts()),
            "subnets": _pieces(cloud.subnets()),
            "vms": _pieces(cloud.vms()),
            "ports": _pieces(cloud.ports()),
            "ips": cloud.ips(),
            "volumes": _pieces(cloud.volumes()),
            "attachments": _pieces(cloud.attachments()),
        }
        listing = {name: aside(partial(list[_Piece], pieces), databases.size) for name, pieces in lazily.items()}
        tables = {name: stack.enter_context(each) for name, each in listing.items()}
        notes += agreement()
        rows = _write_all(out, tables, files)
    return Converted(rows, [*notes, *cloud.notes, *NOT_IN_A_DUMP, *_why_no_repair(databases)])


def _write_all(out: Path, tables: Mapping[str, Callable[[], list[_Piece]]], files: list[Path]) -> dict[str, int]:
    """Return how many rows each table has. They take the date of the oldest of the dumps' `files`."""
    out.mkdir(parents=True, exist_ok=True)
    (out / UNFINISHED_MARK).touch()  # After a kill or a power cut, some of the tables would pass for a whole backup.
    sync(out)
    try:
        rows = {table: _write(out / f"{table}.csv", table, pieces) for table, pieces in tables.items()}
    except BaseException:
        for name in (*(f"{table}.csv" for table in tables), UNFINISHED_MARK):
            (out / name).unlink(missing_ok=True)
        raise
    dumped_at = min(file.stat().st_mtime for file in files)  # A standby takes the tables' date for the backup's.
    for table in tables:
        os.utime(out / f"{table}.csv", (dumped_at, dumped_at))
    sync(out)
    (out / UNFINISHED_MARK).unlink()
    return rows


def _why_no_repair(databases: Databases) -> list[str]:
    """An operator should know before starting an agent on every host."""
    try:
        release_of(databases)
    except BadInput as error:
        return [f"A rebuild will work, but `export --format openstack` will write no repair of these dumps: {error}."]
    return []


def uses_ovn(neutron: Database) -> bool:
    return "ovn" in neutron.column(schema.BindingLevel, "driver") or any(neutron.rows(schema.Server))


def storage_host(backend: str) -> str:
    """The machine in cinder's HOST@BACKEND#POOL."""
    return backend.partition("#")[0].partition("@")[0]


def _write(path: Path, table: str, pieces: Callable[[], list[_Piece]]) -> int:
    count = 0
    with path.open("w", encoding="utf-8", newline="") as file:
        file.write(_piece([COLUMNS[table] + ATTRIBUTES.get(table, ())]).text)
        try:
            for piece in pieces():
                file.write(piece.text)
                count += piece.rows
        except (BadInput, ValueError) as error:
            raise BadInput(f"the dump's {table} hold a value that its column cannot have: {error}") from error
        file.flush()
        os.fsync(file.fileno())
    return count


def _refuse_missing_cells(databases: Databases) -> None:
    """Nothing else would name that cell's hypervisors, so nobody would wait for them."""
    cells = databases.all("nova")
    dumped = {uuid for cell in cells for uuid in cell.column(schema.Instance, "uuid")}
    for api in databases.all("nova_api") if cells else ():
        mappings = [row for row in api.rows(schema.InstanceMapping) if row.queued_for_delete != "1"]
        lacking = {row.cell_id for row in mappings} - {row.cell_id for row in mappings if row.instance_uuid in dumped}
        real = [cell for cell in api.rows(schema.CellMapping) if cell.uuid != schema.CELL0]
        if len(real) == 1:  # Its mappings may all be stale, so only its hypervisors show that it is there.
            lacking = {real[0].id} if len(cells) == 1 and _may_be_cell0(cells[0]) else set()
        if missing := [cell.uuid for cell in real if cell.id in lacking]:
            raise BadInput(f"the dumps lack the database of cell {missing[0]}", next_step="Give a dump of each cell.")


def _disabled(service: schema.Service) -> str:
    """Returns its host's value for the column `disabled`."""
    if service.disabled == "1" and service.forced_down != "1" and service.disabled_reason.startswith(_PASSING_REASONS):
        return TEMPORARILY
    return "true" * ("1" in (service.disabled, service.forced_down))


def _may_be_cell0(cell: Database) -> bool:
    return not any(chain(cell.column(schema.ComputeNode, "host"), cell.column(schema.Instance, "host")))


def _pieces(rows: Iterable[Row]) -> Iterator[_Piece]:
    rest = iter(rows)
    while batch := list(islice(rest, 500)):
        yield _piece(batch)


def _piece(rows: list[Row]) -> _Piece:
    if not _needs_quotes("".join(map("".join, rows))):  # The same bytes. The csv module is slow on millions of rows.
        return _Piece("\r\n".join([*map(",".join, rows), ""]), len(rows))
    csv.writer(text := io.StringIO()).writerows(rows)
    return _Piece(text.getvalue(), len(rows))


def _needs_quotes(text: str) -> bool:
    return any(character in text for character in ',"\r\n')


def _allocations(
    shared: set[Key], gateways: set[Key], held_for: dict[str, str], batch: bytes
) -> tuple[_Piece, set[Key]]:
    """One batch's rows of ips, and the gateways among them."""
    rows: list[Row] = []
    taken: set[Key] = set()
    for allocation in unpack(batch, schema.IpAllocation):
        ip = canonical_ip(allocation.ip_address)
        key = subnet_id(allocation.network_id, ip), ip
        if key in gateways:
            taken.add(key)
        port = allocation.port_id
        rows.append((key[0], ip, port, "", "true" if key in shared else "false", held_for.get(port, "")))
    return _piece(rows), taken


class _Cloud:
    def __init__(self, databases: Databases, rename: Mapping[str, str], skip: Collection[str]) -> None:
        self.cells = databases.all("nova")
        self.neutron = databases.one("neutron")
        self.cinder = databases.one("cinder")
        self.nodes = {node.host: node for cell in self.cells for node in cell.current(schema.ComputeNode)}
        placed = [(vm.uuid, vm.host) for vm in self._instances()]
        foreign = {host for host, node in self.nodes.items() if node.hypervisor_type not in LIBVIRT_TYPES}
        services = (row for cell in self.cells for row in cell.current(schema.Service))
        computes = [row for row in services if row.binary == "nova-compute"]
        self.for_sale = _for_sale(databases)
        self.disabled = {row.host: word for row in computes if (word := _disabled(row))}
        self.roles = self._roles({*self.nodes, *(row.host for row in computes), *(h for _, h in placed)} - foreign)
        if strangers := sorted({*rename, *skip} - self.roles.keys() - foreign):
            raise BadInput(f"the dumps name no host {', '.join(strangers)}")
        self.notes = [
            f"{host} does not run QEMU: it is left out{' as a hypervisor' * (host in self.roles)}, with its instances."
            for host in sorted(foreign)
        ]
        self.agents = {host: rename.get(host, host) for host in sorted(self.roles.keys() - {*skip})}
        if self.cells and all(map(_may_be_cell0, self.cells)):
            self.notes.append("nova's databases name no hypervisor. If the cloud has any, the dumps lack their cell.")
        if OVN_HOST in self.agents and "ovn" in self.roles[OVN_HOST]:
            self.notes.append(
                f"This cloud uses OVN, so an agent with an `ovn` source is expected as {self.agents[OVN_HOST]}: only "
                "OVN knows the addresses of newer routers and floating IPs."
            )
        if servers := [agent for host, agent in self.agents.items() if SERVER_ROLE in self.roles[host]]:
            self.notes.append(
                f"neutron's server runs on {', '.join(servers)}. Each needs an agent, which holds it: it would change "
                "OVN by the dump's word. It must stay stopped after the repair too; see docs/openstack.md."
            )
        hypervisors = {host: agent for host, agent in self.agents.items() if "hypervisor" in self.roles[host]}
        if shared := [agent for agent, count in Counter(hypervisors.values()).items() if count > 1]:
            raise BadInput(f"two hypervisors would both be {shared[0]}", next_step="Give each an agent of its own.")
        # A VM with no host (shelved, or never scheduled) is on no machine, so no agent could vouch for or against it.
        self.vm_hosts = {vm: hypervisors[host] for vm, host in placed if host in hypervisors}

    def _instances(self) -> Iterator[schema.Instance]:
        return (instance for cell in self.cells for instance in cell.current(schema.Instance))

    def _roles(self, computes: set[str]) -> dict[str, set[str]]:
        agents = list(self.neutron.rows(schema.Agent))
        backends = {volume.host for volume in self.cinder.current(schema.Volume)}
        backends |= {row.host for row in self.cinder.current(schema.Service) if row.binary == "cinder-volume"}
        switches = {agent.host for agent in agents if agent.agent_type in SWITCH_AGENTS} - computes
        switches |= {agent.host for agent in agents if agent.agent_type in NETWORK_NODE_AGENTS}
        ovn = {OVN_HOST} if uses_ovn(self.neutron) else set()
        holders = (
            computes,
            set(map(storage_host, backends)),
            switches,
            ovn,
            set(self.neutron.column(schema.Server, "hostname")) - {schema.DECOYS_HOST},
        )
        roles = defaultdict(set)
        for role, hosts in zip(ROLES, holders, strict=True):
            for host in set(hosts) - {""}:
                roles[host].add(role)
        return dict(roles)

    def hosts(self) -> Iterator[Row]:
        """One agent may stand for several of OpenStack's names, such as a machine and its cinder backend."""
        by_agent = defaultdict(list)
        for host, agent in self.agents.items():
            by_agent[agent].append(host)
        for agent, names in sorted(by_agent.items()):
            roles = [role for role in ROLES if any(role in self.roles[name] for name in names)]
            host = next(name for name in names if roles[0] in self.roles[name])
            vcpus = ram_mb = ""
            if roles[0] == "hypervisor" and (node := self.nodes.get(host)):
                vcpus = self.for_sale.get((node.uuid, "0")) or _overcommitted(node.vcpus, node.cpu_allocation_ratio)
                ram_mb = self.for_sale.get((node.uuid, "1")) or _overcommitted(
                    node.memory_mb, node.ram_allocation_ratio
                )
            kind = roles[0] if roles[0] in KINDS else "switch"
            disabled = self.disabled.get(host, "") * (kind == "hypervisor")
            further = "" if agent == host else host, " ".join(roles) * (roles != [kind]), disabled
            yield agent, kind, "", vcpus, ram_mb, *further

    def _spaces(self) -> dict[str, list[schema.Subnet]]:
        spaces = defaultdict(list)
        for subnet in self.neutron.rows(schema.Subnet):
            spaces[subnet_id(subnet.network_id, subnet.cidr)].append(subnet)
        return spaces

    def subnets(self) -> Iterator[Row]:
        pools = defaultdict(list)
        for pool in self.neutron.rows(schema.Pool):
            pools[pool.subnet_id].append(f"{canonical_ip(pool.first_ip)}-{canonical_ip(pool.last_ip)}")
        for space, subnets in self._spaces().items():
            cidrs = [str(ipaddress.ip_network(subnet.cidr, strict=False)) for subnet in subnets]
            pairs = [f"{subnet.id}={cidr}" for subnet, cidr in zip(subnets, cidrs, strict=True)]
            ranges = [each for subnet in subnets for each in pools[subnet.id]]
            if not ranges and schema.Pool.table in self.neutron.batches:
                # neutron may give out nothing here, but no value would mean anything. No port gets this one address.
                ranges = ["{0}-{0}".format(cidrs[0].partition("/")[0])]
            lists = (cidrs, pairs, _gateways(subnets), _gateways(subnets), ranges)
            yield space, subnets[0].network_id, main_cidr(cidrs), "", "", *(" ".join(sorted(part)) for part in lists)

    def vms(self) -> Iterator[Row]:
        for vm in self._instances():
            if host := self.vm_hosts.get(vm.uuid):
                name, power = vm.display_name.translate(_WITHOUT_RESERVED), POWER_STATES.get(vm.power_state, "stopped")
                keeps_domain = "true" * (power != "running")
                yield vm.uuid, host, name, vm.project_id, vm.vcpus, vm.memory_mb, power, vm.user_id, keeps_domain

    def ports(self) -> Iterator[Row]:
        """Only the ports of VMs. Of the others (routers, floating IPs, unbound ports), `ips` keeps the addresses."""
        for port in self.neutron.rows(schema.Port):
            if host := self.vm_hosts.get(port.device_id):
                yield port.id, host, port.device_id, port.network_id, port.mac_address.lower()

    def ips(self) -> Iterator[_Piece]:
        gateways: set[Key] = {(space, ip) for space, subnets in self._spaces().items() for ip in _gateways(subnets)}
        left_out = {vm.uuid for vm in self._instances()} - self.vm_hosts.keys()
        ports = self.neutron.rows(schema.Port) if left_out else ()
        held_for = {port.id: port.device_id for port in ports if port.device_id in left_out}
        convert = partial(_allocations, self._shared_addresses(), gateways.copy(), held_for)
        for piece, taken in map_in_processes(convert, self.neutron.batches.get(schema.IpAllocation.table, ())):
            gateways -= taken
            yield piece
        # neutron keeps a gateway out of its pools even when no port has it, as on a provider network.
        yield from _pieces((space, ip, "", "", "false", "") for space, ip in sorted(gateways))

    def _shared_addresses(self) -> set[Key]:
        """Single addresses that a port may use beside its own. A wider range is a permission, and names no address."""
        allowed = defaultdict(list)
        for pair in self.neutron.rows(schema.AddressPair):
            if ip := _single_address(pair):
                allowed[pair.port_id].append(ip)
        ports = self.neutron.rows(schema.Port) if allowed else ()
        return {(subnet_id(port.network_id, ip), ip) for port in ports for ip in allowed.get(port.id, ())}

    def volumes(self) -> Iterator[Row]:
        # No agent can vouch for or against a VM that is left out, so its volumes cannot be proven free.
        held_for = defaultdict(list)
        for volume_id, vm in self._uses(("attached", "attaching", "reserved")):
            if vm not in self.vm_hosts:
                held_for[volume_id].append(vm or OUTSIDE_NOVA)
        for volume in self.cinder.current(schema.Volume):
            if host := self.agents.get(storage_host(volume.host)):
                multiattach = "true" if volume.multiattach == "1" else "false"
                holders = " ".join(held_for.get(volume.id, ()))
                yield volume.id, host, volume.size, volume.project_id, multiattach, volume.name_id, holders

    def attachments(self) -> Iterator[Row]:
        return ((volume, vm, self.vm_hosts[vm]) for volume, vm in self._uses(("attached",)) if vm in self.vm_hosts)

    def _uses(self, statuses: Collection[str]) -> list[tuple[str, str]]:
        """Volumes with their VMs. nova and cinder each keep a record, and either may be the only one in the dumps."""
        attached = (row for row in self.cinder.current(schema.Attachment) if row.attach_status in statuses)
        pairs = {(row.volume_id, row.instance_uuid) for row in attached}
        pairs |= {(row.volume_id, row.instance_uuid) for cell in self.cells for row in cell.current(schema.BlockDevice)}
        return sorted((volume, vm) for volume, vm in pairs if volume)


def _single_address(pair: schema.AddressPair) -> str:
    """Empty for a range. neutron keeps the owner's spelling, which may have a netmask even in IPv6."""
    address, _, mask = pair.ip_address.partition("/")
    try:
        ip = ipaddress.ip_address(address)
        length = int(mask) if mask.isdigit() else int(ipaddress.ip_address(mask)).bit_count() if mask else None
    except ValueError as error:
        raise BadInput(f"in {pair.table}, port {pair.port_id}: {error}") from error
    return canonical_ip(str(ip)) if length in (None, ip.max_prefixlen) else ""


def _gateways(subnets: Sequence[schema.Subnet]) -> list[str]:
    return [canonical_ip(subnet.gateway_ip) for subnet in subnets if subnet.gateway_ip]


def _for_sale(databases: Databases) -> dict[tuple[str, str], str]:
    """Returns how much placement may allocate, by provider's UUID and resource class. nova's own figures include what
    is reserved for the host."""
    found = {}
    for placement in databases.all("placement"):
        uuids = {row.id: row.uuid for row in placement.rows(schema.Provider)}
        for row in placement.rows(schema.Inventory):
            if (uuid := uuids.get(row.resource_provider_id)) and row.total.isdecimal() and row.reserved.isdecimal():
                free = str(max(int(row.total) - int(row.reserved), 0))
                found[uuid, row.resource_class_id] = _overcommitted(free, row.allocation_ratio)
    return found


def _overcommitted(amount: str, ratio: str) -> str:
    return amount and str(int(int(amount) * (float(ratio or 0) or 1)))
