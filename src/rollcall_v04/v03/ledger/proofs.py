"""What may be handed out: an address, a volume, room on a host, a VM id. Each check passes or names its obstacle."""

import ipaddress
from functools import lru_cache
from typing import NamedTuple

from xxhash import xxh3_128_hexdigest

from rollcall_v04.v03.ledger import verdicts
from rollcall_v04.v03.ledger.state import Job, Source
from rollcall_v04.v03.ledger.topology import Subnet
from rollcall_v04.v03.ledger.troubles import is_multiattach
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.tables import ANY_SUBNET, unpack_attributes
from rollcall_v04.v03.model.views import Problem

Network = ipaddress.IPv4Network | ipaddress.IPv6Network


class Obstacle(NamedTuple):
    code: str
    message: str
    next_step: str = ""
    hosts: tuple[str, ...] = ()  # Silent ones. It passes if they come back.
    passing: bool = False  # It is likely to clear within seconds.
    call: tuple[str, ...] | None = ()  # A roll call of these would clear it; None: of everyone.
    after: int = 0  # That call must be later than this.

    def problem(self) -> Problem:
        evidence = [f"no answer from {host}" for host in sorted(self.hosts)[:10]]
        if len(self.hosts) > 10:
            evidence.append(f"and {len(self.hosts) - 10} more")
        message = f"{self.message}. Nothing was created."
        return Problem(code=self.code, message=message, evidence=evidence, next_step=self.next_step)


def port_id(vm: str) -> str:
    """The same on every try, so a later one can use the binding that an earlier one left."""
    digits = xxh3_128_hexdigest(f"port of {vm}".encode())
    return f"{digits[:8]}-{digits[8:12]}-8{digits[13:16]}-8{digits[17:20]}-{digits[20:]}"


@lru_cache(maxsize=4096)
def parse_range(cidr: str) -> Network:
    return ipaddress.ip_network(cidr)


def usable(network: Network) -> range:
    """Not the network's own address, nor IPv4's broadcast address."""
    first, last = int(network.network_address), int(network.broadcast_address)
    return range(first, last + 1) if last - first < 2 else range(first + 1, last + (network.version == 6))


def open_for_business(world: World) -> Obstacle | None:
    state = world.state
    if state.counting:
        return None
    passing = not state.rolled_back and (state.signed is not None or not state.ordered)
    next_step = "Run `rollcall epoch advance`." if state.rolled_back else "Run `rollcall rebuild`."
    code = "rolled-back" if state.rolled_back else "not-rebuilt"
    return Obstacle(code, f"Provisioning is closed: {verdicts.why_not_counting(world)}", next_step, passing=passing)


def commandable(world: World, host: str, role: str) -> Source | Obstacle:
    source, state = world.topology.agent(host), world.state
    if len(world.topology.sources.get(host, ())) > 1:
        return Obstacle("host-cloned", f"Two machines report as {role} {host}", "See `rollcall queue`.")
    if not source or not source.reachable:
        next_step = f"Restore it; `rollcall explain host {host}` says more."
        return Obstacle("host-unreachable", f"The {role} {host} does not answer", next_step, (host,))
    if host in state.attested:
        return Obstacle("host-attested", f"{host} was attested as off", f"Run `rollcall readmit --host {host}`.")
    if source.legacy:
        message = f"{host} is not fenced: {', '.join(source.legacy)} could still act there"
        return Obstacle("host-unfenced", message, "Run `rollcall plan hold`.")
    if not source.obeys:
        message = f"{host} has no memory, and the generation was signed over a day ago"
        return Obstacle("host-unfenced", message, "Run `rollcall epoch renew`.")
    return source


def answering(world: World, host: str, role: str, after: int) -> Obstacle | None:
    """The host takes commands, and has answered a call later than `after`."""
    source = commandable(world, host, role)
    if isinstance(source, Obstacle):
        return source
    after = max(after, source.baseline)
    if source.round > after:
        return None
    message = f"The {role} {host} has not answered a roll call"
    return Obstacle("host-slow", message, "Try again.", (host,), passing=True, call=(host,), after=after)


def address_proof(world: World, subnet: Subnet, after: int = 0) -> str | Obstacle:
    """Why an address of this subnet that nothing names is free."""
    state, name = world.state, subnet.name
    if subnet.contradicted:
        return Obstacle("subnet-conflict", f"Agents describe subnet {name} differently", "See `rollcall queue`.")
    if subnet.registrar:
        if obstacle := answering(world, subnet.registrar, "registrar", 0):
            return obstacle
        if not world.topology.registrars.get(name):
            message = f"{subnet.registrar} no longer serves subnet {name}"
            return Obstacle("subnet-gone", message, "Choose another subnet.", passing=not state.warm)
    if name in state.sealed:
        return "sealed"
    if not state.warm and (fresh := verdicts.warming(world, subnet)):
        return Obstacle("subnet-blocked", "The first roll call is still under way", "Try again.", fresh, passing=True)
    if verdicts.trusted_registrar(world, subnet):
        return "registrar"
    return cover_proof(world, subnet, after)


def cover_proof(world: World, subnet: Subnet, after: int = 0) -> str | Obstacle:
    state, name, reach = world.state, subnet.name, world.cover.reach(subnet)
    if reach.missing:
        suspended = (name in world.troubles.unbound and name not in state.untrusted_registrars) or (
            world.topology.stray(subnet) is not None and name not in state.untrusted_reaches
        )
        message = f"No address of subnet {name} is known to be free: silent hosts could hold any"
        next_step = (
            "Restore them, attest that they are off (`rollcall attest`), or add a range (`rollcall subnet add`)."
        )
        if outsiders := world.cover.outsiders(subnet):
            message += f". One is {outsiders[0]}: {world.cover.misplacement(outsiders[0])}"
            next_step += f" If {outsiders[0]} is gone for good, run `rollcall retire --host {outsiders[0]}`."
        return Obstacle("subnet-blocked", message, next_step, reach.missing, passing=suspended)
    if reach.unfenced:
        message = f"Old daemons on {', '.join(reach.unfenced[:5])} could still hand out addresses of subnet {name}"
        return Obstacle("subnet-blocked", message, "Run `rollcall plan hold`.")
    if not reach.answered(after):
        call = None
        if world.cover.trusts_reach(subnet):
            hosts = (host for rack in ("", *subnet.racks) for host in world.topology.racks.get(rack, ()))
            call = (*hosts, subnet.registrar)
        message = f"Not every host in the reach of subnet {name} has answered a roll call"
        return Obstacle("subnet-blocked", message, "Try again.", (), True, call, max(after, reach.baseline))
    return "attested" if reach.attested else "roll-call"


def is_unnamed(world: World, subnet: Subnet, ip: str, job: Job) -> bool:
    """No claim, reservation or backup row names the address. That it is free takes `address_proof` as well."""
    key, vm = (subnet.name, ip), job.request.vm
    if world.reserved.addresses.get(key, vm) != vm or key in world.troubles.found["ips"] or ip in job.taken:
        return False
    port = port_id(vm)
    rows = [row for row in world.claims.find("ips", key) if row.role != "binding" or row.row[2] != port]
    if verdicts.is_held(world, key, rows, world.backup.find("ips", key)):
        return False
    gateways = unpack_attributes(subnet.row[-1]).get("gateway_ip", "").split()
    return ip not in gateways and not world.claims.current("ips", (ANY_SUBNET, ip))


def check_address(world: World, subnet: Subnet, ip: str, job: Job) -> Obstacle | None:
    key, network, address = (subnet.name, ip), parse_range(subnet.row[2]), ipaddress.ip_address(ip)
    if address not in network or int(address) not in usable(network):
        return Obstacle("ip-invalid", f"{ip} is not a usable address of {network}", "Choose another address.")
    if is_unnamed(world, subnet, ip, job):
        return None
    if key in world.reserved.addresses:
        return Obstacle("ip-taken", f"{ip} is being given to another VM", "Choose another address.", passing=True)
    verdict = verdicts.judge(world, "ips", key)
    state = f"{verdict.state} ({verdict.reason})" if verdict.reason else verdict.state
    why = f"{state}: {verdict.because}" if verdict.row else "its gateway, or in use on a network that is not known"
    next_step = f"Choose another address, or see `rollcall explain ip {ip} --subnet {subnet.name}`."
    return Obstacle("ip-taken", f"{ip} is {why}", next_step)


def check_vm_id(world: World, vm: str) -> Obstacle | None:
    if world.claims.find("vms", (vm,)) or world.backup.find("vms", (vm,)) or world.claims.find("ports", (port_id(vm),)):
        verdict = verdicts.judge(world, "vms", (vm,))
        message = f"VM id {vm} is or was in use, and reads {verdict.state}: {verdict.because}"
        return Obstacle("vm-exists", message, "Choose another id.")
    return None


def storage_node(world: World, job: Job) -> str | Obstacle:
    """The node that serves the job's volume, if that is free."""
    volume, vm = job.request.volume, job.request.vm
    next_step = f"Choose another volume, or see `rollcall explain volume {volume}`."
    verdict = verdicts.judge(world, "volumes", (volume,))
    if verdict.state != "live":
        message = f"Volume {volume} is {verdict.state}: {verdict.because}"
        return Obstacle("volume-unknown", message, next_step, verdict.waiting_for, passing=not world.state.warm)
    row = verdict.shown[0].row
    if is_multiattach(row, verdict.backup):
        return row[1]
    if world.reserved.volumes.get(volume, {vm}) != {vm}:
        return Obstacle("volume-taken", f"Volume {volume} is being given to another VM", next_step, passing=True)
    for export in world.claims.current("exports", (volume,)):
        if not (job.exported and export.row[2] == job.host):
            return Obstacle("volume-taken", f"Volume {volume} is exported to {export.row[2]}", next_step)
    rows = [claim.row for claim in world.claims.find("attachments", (volume,))]
    for holder in sorted({row[1] for row in rows + world.backup.find("attachments", (volume,))}):
        attachment = verdicts.judge(world, "attachments", (volume, holder))
        if attachment.state != "absent":
            message = f"The attachment of volume {volume} to VM {holder} is {attachment.state}: {attachment.because}"
            passing = attachment.reason == "unconfirmed" and not attachment.waiting_for
            return Obstacle("volume-taken", message, next_step, attachment.waiting_for, passing)
    if verdicts.shows_open_clients_only(row) and (silent := world.cover.anywhere("hypervisor").missing):
        message = f"{row[1]} sees only running clients, so a stopped VM on a silent host could have volume {volume}"
        return Obstacle("volume-unknown", message, next_step, silent)
    return row[1]


def room(world: World, source: Source) -> tuple[int, int]:
    """Free vcpus and RAM, by the host's own report less open reservations."""
    row = world.state.map.reported_hosts.get(source.id)
    if not row or row[1] != "hypervisor":
        return 0, 0
    _, vcpus, ram = world.state.map.usage.get(source.id, (0, 0, 0))
    promised = world.reserved.hosts.get(source.host, {}).values()
    return (
        int(row[3] or 0) - vcpus - sum(request.vcpus for request in promised),
        int(row[4] or 0) - ram - sum(request.ram_mb for request in promised),
    )


def check_host(world: World, subnet: Subnet, host: str, job: Job) -> Obstacle | None:
    request, known = job.request, world.topology.hosts.get(host)
    if not known or known.kind not in ("hypervisor", ""):
        return Obstacle("host-invalid", f"{host} is not a known hypervisor", "See `rollcall hosts`.")
    source = commandable(world, host, "hypervisor")
    if isinstance(source, Obstacle):
        return source
    if subnet.racks and known.rack not in subnet.racks:
        return Obstacle("host-out-of-reach", f"Subnet {subnet.name} does not reach {host}", "Choose another host.")
    vcpus, ram = room(world, source)
    if vcpus < request.vcpus or ram < request.ram_mb:
        return Obstacle("no-room", f"{host} has only {vcpus} vcpus and {ram} MiB free", "Choose another host.")
    return None


class Grant(NamedTuple):
    proof: str
    subnet: Subnet
    storage: str
    shared: bool  # The volume is multi-attach.


def check_request(world: World, job: Job) -> Grant | list[Obstacle]:
    """All that does not depend on the choice of host and address."""
    request = job.request
    if obstacle := open_for_business(world) or check_vm_id(world, request.vm):
        return [obstacle]
    subnet = world.topology.subnet(request.subnet)
    if not subnet:
        silent = world.cover.everyone().missing
        return [Obstacle("subnet-unknown", f"No subnet {request.subnet} is known", "See `rollcall scopes`.", silent)]
    found = [
        check_address(world, subnet, request.ip, job) if request.ip else None,
        check_host(world, subnet, request.host, job) if request.host else None,
        storage := storage_node(world, job) if request.volume else "",
        answering(world, storage, "storage node", job.asked) if storage and isinstance(storage, str) else None,
        proof := address_proof(world, subnet, job.asked),
        answering(world, subnet.registrar, "registrar", job.asked) if subnet.registrar else None,
    ]
    obstacles = [item for item in found if isinstance(item, Obstacle)]
    if obstacles:
        return obstacles
    volume = verdicts.judge(world, "volumes", (request.volume,)) if request.volume else None
    return Grant(str(proof), subnet, str(storage), bool(volume and is_multiattach(volume.shown[0].row, volume.backup)))
