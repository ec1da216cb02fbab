"""What the reports show of a reservation's VM, which its caller builds, on any host and with any of its parts.

A reservation lets go of a part once the VM is reported with it, since that report then holds it. The rest needs a
cancel, and then a roll call of every hypervisor.
"""

from typing import NamedTuple

from rollcall.model.actions import has_run
from rollcall.model.ids import mac_for
from rollcall.model.made_up import attribute
from rollcall.model.request_ids import further_ports, has_derived_vm, port_for
from rollcall.model.requests import Provision
from rollcall.model.rows import IpRow, PortRow
from rollcall.model.tables import make_row
from rollcall.replica.columns.hashing import hash_keys
from rollcall.replica.facts.news import may_meet
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Phase, Reservation
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.cover.cover import join
from rollcall.replica.rules.grants import checks, holders
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.world import World


class Wait(NamedTuple):
    because: str
    hosts: tuple[str, ...] = ()


def port_ids(request: Provision) -> list[str]:
    return [port_for(request), *further_ports(request)]


def _cards(world: World, port: str) -> list[Claim[PortRow]]:
    """Those with its id or its MAC. Plain libvirt knows only the second."""
    macs = hash_keys([(mac_for(port),), (mac_for(port).upper(),)])
    return [
        *world.claims.current("ports", (port,)),
        *world.claims.at("ports", world.macs.find("ports", macs)[1].tolist()),
    ]


def _claimed(world: World, ports: list[Claim[PortRow]]) -> list[Claim[IpRow]]:
    return [each for port in ports for each in world.claims.children_of("ips", port.row.port) if each.role == "claim"]


def _has_a_card(world: World, request: Provision) -> bool:
    """Or has had one, with a port id or a MAC that only this request gives out."""
    own = {name for port in port_ids(request) for name in (port, mac_for(port))}
    return any(own & {each.row.port, each.row.mac.lower()} for each in world.claims.children_of("ports", request.vm))


def host_of_vm(world: World, held: Reservation) -> str:
    """Returns the host where the reservation's VM has run, or still is at the roll call after a cancel.

    Until then its builder may remove it, and try again elsewhere. After a restore, two may have one VM id.
    """
    vm, known = held.request.vm, world.state.requests
    copies = world.claims.find("vms", (vm,))
    is_final = bool(copies and held.cancelled) and not cancel_waits(world, held)
    found = [each for each in copies if has_run(each.row) or (is_final and not each.ending)]
    if not found or vm in known.created or vm in known.jobs:
        return ""
    is_rivalled = len(world.reserved.for_vm[vm]) > 1
    return "" if is_rivalled and not _has_a_card(world, held.request) else found[-1].source.host


def taken(world: World, held: Reservation) -> tuple[list[str], list[str]]:
    """Returns the reserved addresses and volumes that the VM is reported with, or was if it has gone."""
    vm, claims = held.request.vm, world.claims
    has_gone = not claims.current("vms", (vm,))
    had = [each.row for each in _claimed(world, claims.children_of("ports", vm)) if has_gone or not each.ending]
    ips = {ip for name, ip in held.addresses for row in had if row.ip == ip and row.subnet in mates(world, name)}
    attached = [each.row.volume for each in claims.children_of("attachments", vm) if has_gone or not each.ending]
    return sorted(ips), sorted({name for volume in attached for name in claims.names.all(volume)} & {*held.volume_ids})


def mates(world: World, name: str) -> set[str]:
    """Returns this subnet, and every other that may be on its network."""
    subnet = world.topology.subnet(name)
    return {name, *(world.spaces.mates(subnet) if subnet else ())}


def unseen_users(world: World, held: Reservation, name: str) -> list[PortRow]:
    """Returns the ports that may have the reservation's address in this subnet, though no report can show that."""
    ports = [each for each in world.claims.children_of("ports", held.request.vm) if not each.ending]
    ports += [card for port in port_ids(held.request) for card in _cards(world, port)]
    networks = list(world.spaces.networks(subnet)) if (subnet := world.topology.subnet(name)) else []
    near = (each.row for each in ports if may_meet([each.row.network], networks) or _is_unknown(world, each.row))
    return [row for row in near if unseen.hides_addresses(row)]


def port_with(world: World, held: Reservation, name: str, ip: str) -> str:
    """Returns the one of `unseen_users` that the address was meant for, or else the first, or an empty text."""
    meant = {port for port, own in zip(port_ids(held.request), held.ips, strict=True) if own == ip}
    users = sorted(unseen_users(world, held, name))
    own = [row for row in users if row.port in meant or row.mac.lower() in map(mac_for, meant)]
    return next((row.port for row in own or users), "")


def used_unseen(world: World, held: Reservation) -> dict[str, str]:
    """Returns the reserved addresses that a guest may have although no report can show them, each with that VM."""
    vm, found = held.request.vm, {}
    for name, ip in held.addresses:
        if users := [row.vm for row in unseen_users(world, held, name)] + [vm] * (vm in world.state.map.unsure_vms):
            found[ip] = users[0]
    return found


def _is_unknown(world: World, port: PortRow) -> bool:
    """Its network is none that was asked for, so it may be its host's own name for one."""
    reserved = (each.request for each in world.reserved.for_vm.get(port.vm, ()))
    subnets = [world.topology.subnet(asked.subnet) for request in reserved for asked in request.all_ports]
    return all(subnet and subnet.row.network != port.network for subnet in subnets)


def cancel_waits(world: World, held: Reservation) -> Wait | None:
    """Returns what a cancel waits for, or None once a later roll call has shown all there is of the VM."""
    if not world.state.reports_count:
        return Wait(verdicts.why_not_counting(world))
    tables = ["vms", "ports", "ips"] + ["attachments"] * bool(held.volume_ids)
    windows = join(world.cover.anywhere("hypervisor", table=table) for table in tables)
    if silent := tuple(dict.fromkeys(windows.missing + windows.attested)):
        return Wait(
            f"its VM may be on a host that does not answer or cannot see everything, such as {silent[0]}", silent
        )
    if not windows.answered(held.cancelled):
        return Wait("a roll call is under way")
    verdict = verdicts.judge(world, "vms", (held.request.vm,))
    if verdict.state == "unknown":
        return Wait(f"its VM reads unknown: {verdict.because}", verdict.waiting_for)
    return None


def objection(world: World, held: Reservation) -> str:
    """Returns why the reservation's grant no longer stands, or an empty text.

    To be told `reserved` is a leave to build, so it needs a create's checks.
    """
    request, subnets = held.request, checks.subnets_of(world, held.request)
    job = outcomes.new_job(world.state, request, held.index)
    job.host, job.ips, job.exported, job.phase = held.host, held.ips, held.volume_ids, Phase.ORDERED
    if not subnets:
        return "One of its subnets is gone"
    for subnet, port, ip in zip(subnets, job.ports, held.ips, strict=True):
        is_bound = any(each.row.port == port for each in world.claims.current("ips", (subnet.name, ip)))
        if not is_bound and world.topology.registrars.get(subnet.name):
            return f"{subnet.registrar} does not bind {ip} to its port"
    for volume in request.all_volumes if not held.built else ():
        if node := _not_exporting(world, volume, held.host):
            return f"{node} does not export volume {volume} to {held.host}"
    found: list[object] = [checks.check_owners(world, request)]
    found += [checks.lost_proof(world, *each) for each in zip(subnets, held.ips, held.proofs, strict=True)]
    if is_defined := bool(world.claims.find("vms", (request.vm,))):  # Its own rows would fail a grant's checks.
        host = checks.check_host(world, subnets, held.host, job)
        found.append(None if host and host.code == "no-room" and world.claims.current("vms", (request.vm,)) else host)
    else:
        found.append(checks.check_host(world, subnets, held.host, job))
        found += [checks.check_address(world, subnets[at], ip, job, at) for at, ip in enumerate(held.ips)]
    nodes = [checks.storage_node(world, job, volume) for volume in request.all_volumes]
    found += [each for each in nodes if not is_defined or getattr(each, "code", "") == "volume-unknown"]
    obstacles = (each.message for each in found if isinstance(each, checks.Obstacle) and each.call == ())
    return next(obstacles, "") or (_rival(world, held) if is_defined else "")


def _not_exporting(world: World, volume: str, host: str) -> str:
    """Its node, if that would list an export to a client which has yet to open the volume, and does not."""
    key = world.claims.names.own("volumes", (volume,))
    exports = [each.row for each in world.claims.current("exports", key)]
    if any(row.client == row.host or host in world.topology.hosts_named(row.client) for row in exports):
        return ""
    served = (each.row for each in world.claims.current("volumes", key))
    return next((row.host for row in served if attribute(row, "exports") in ("", "volatile")), "")


def _rival(world: World, held: Reservation) -> str:
    vm, ports = held.request.vm, dict(zip(held.ips, port_ids(held.request), strict=True))
    rows = (make_row("ips", {"subnet": name, "ip": ip, "port": ports[ip]}) for name, ip in held.addresses)
    others = [holders.of_address(world, IpRow._make(row), vm) for row in rows]
    others += [holders.of_volume(world, volume, vm) for volume in held.volume_ids]
    why = next((holder.why for found in others for holder in found), "")
    return why[:1].upper() + why[1:]


def built_unrecorded(world: World, request: Provision) -> tuple[str, list[str]] | None:
    """Returns the host and addresses of a VM that took its whole reservation in a lost history, so that no copy is
    left.

    Until every hypervisor has answered, one may be.
    """
    ran = [each for each in world.claims.find("vms", (request.vm,)) if has_run(each.row) or not each.ending]
    if not (ran and (has_derived_vm(request) or _has_a_card(world, request))):
        return None
    if absences.last_proof(world, absences.anywhere(world, "vms"), "vms").round <= world.state.history.cold:
        return None
    ports = world.claims.children_of("ports", request.vm)
    had, macs = [each.row for each in _claimed(world, ports)], {each.row.port: each.row.mac for each in ports}
    ips: list[str] = []
    for port, asked in zip(port_ids(request), request.all_ports, strict=True):
        near = [
            row
            for row in had
            if row.subnet in mates(world, asked.subnet) and asked.ip in ("", row.ip) and row.ip not in ips
        ]
        own = [row for row in near if row.port == port or macs[row.port].lower() == mac_for(port)]
        ips.append(next((row.ip for row in own or near), ""))
    return ran[-1].source.host, ips
