"""What may be handed out: an address, a volume, room on a host, a VM id. Each check passes or names its obstacle."""

import re
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.commands import command
from rollcall.model.machine import ONLY_STORES
from rollcall.model.made_up import attribute
from rollcall.model.protocol.agent import AWAITS_SIGNATURE, MAX_NOTES
from rollcall.model.request_ids import has_derived_vm
from rollcall.model.requests import Provision
from rollcall.model.rows import IpRow, SubnetRow, may_hide_clients
from rollcall.model.tables import ANY_SUBNET, Key
from rollcall.model.views import Problem
from rollcall.replica.facts.fleet import pending, ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.history import majority
from rollcall.replica.facts.requests import terms
from rollcall.replica.facts.requests.reserved import Holder
from rollcall.replica.facts.requests.state import Job, Phase, Reservation
from rollcall.replica.facts.rows.claim import Claim
from rollcall.replica.rules.addresses.spaces import Sample
from rollcall.replica.rules.conflicts import volume_kinds
from rollcall.replica.rules.cover.cables import UNLISTED
from rollcall.replica.rules.grants import forgotten, holders, in_flight, novelty, owners, records, room
from rollcall.replica.rules.moves import former_holders
from rollcall.replica.rules.verdicts import by_path, foreign, identity, left_out, verdicts
from rollcall.replica.rules.verdicts.unsure import hosts_resting_on, hosts_that_lost, may_have_volume, unproven_serial
from rollcall.replica.rules.world import World

HANDING_BACK = "the cloud is being handed back"
_RANDOM_UUID = re.compile("[0-9a-f]{8}-?[0-9a-f]{4}-?4[0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}", re.IGNORECASE)
USED_BEFORE = "used_before"  # An attribute of an added subnet.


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


def open_for_business(world: World) -> Obstacle | None:
    """Returns an obstacle unless reports count, which every provision needs."""
    state = world.state
    if state.reports_count:
        return None
    passing = not state.history.rolled_back and (state.epoch.signed is not None or not state.epoch.ordered)
    next_step = "Run `rollcall epoch advance`." if state.history.rolled_back else "Run `rollcall rebuild`."
    code = "rolled-back" if state.history.rolled_back else "not-rebuilt"
    return Obstacle(code, f"Provisioning is closed: {verdicts.why_not_counting(world)}", next_step, passing=passing)


def _closed(world: World) -> Obstacle | None:
    message, next_step = f"Provisioning is closed: {HANDING_BACK}", "Ask its own control plane."
    return Obstacle("handing-back", message, next_step) if world.state.handback.closed else None


def foreign_backup(world: World) -> Obstacle | None:
    """Returns an obstacle if the backup seems to be another cloud's.

    It is not for `apply`: the VMs that it samples depend on when a replica compacted.
    """
    if not foreign.once_reported(world):
        return None
    message = "Provisioning is closed: the backup seems to be of another cloud"
    return Obstacle("foreign-backup", message, "See `rollcall queue`.")


def commandable(world: World, host: str, role: str) -> Source | Obstacle:
    """Returns the host's source if it can be given orders, or else the obstacle. `role` is only for the message."""
    source, state = world.topology.agent(host), world.state
    if len(world.topology.sources.get(host, ())) > 1:
        return Obstacle("host-cloned", f"Two machines report as {role} {host}", "See `rollcall queue`.")
    if not source or not source.reachable:
        next_step = f"Restore it; `{command('explain', 'host', host)}` says more."
        return Obstacle("host-unreachable", f"The {role} {host} does not answer", next_step, (host,))
    if host in state.operator.attested:
        next_step = f"Run `{command('readmit', '--host', host)}`."
        return Obstacle("host-attested", f"{host} was attested as off", next_step)
    if source.legacy:
        message = f"{host} is not fenced: {', '.join(source.legacy)} could still act there"
        return Obstacle("host-unfenced", message, "Run `rollcall plan hold`.")
    if source.unfit:
        message = f"The {role} {host} takes no commands: {source.unfit}"
        next_step = "Run `rollcall epoch renew`." if source.unfit == AWAITS_SIGNATURE else "See `rollcall queue`."
        return Obstacle("host-unfit", message, next_step)
    if not source.obeys:
        message = f"{host} has no memory, and the generation was signed over a day ago"
        return Obstacle("host-unfenced", message, "Run `rollcall epoch renew`.")
    return source


def answering(world: World, host: str, role: str, after: int) -> Obstacle | None:
    """Returns an obstacle unless the host takes commands, and has answered a call later than `after`."""
    source = commandable(world, host, role)
    if isinstance(source, Obstacle):
        return source
    if (
        role == "hypervisor"
        and (since := world.state.history.returned.get(host))
        and world.cover.progress().round <= since
    ):
        message = f"{host} has just come back, and not every agent has been told"
        return Obstacle("host-slow", message, "Try again.", passing=True, call=None, after=since)
    after = max(after, source.baseline)
    if source.round > after:
        return None
    message = f"The {role} {host} has not answered a roll call"
    return Obstacle("host-slow", message, "Try again.", (host,), passing=True, call=(host,), after=after)


def ready_for(world: World, job: Job, host: str) -> Obstacle | None:
    """Returns an obstacle unless the hypervisor has answered since the request came, and no restore could hide that it
    was in service."""
    if obstacle := answering(world, host, "hypervisor", job.asked):
        return obstacle
    if not (since := novelty.unguaranteed(world, job.request, host)):
        return None
    message = f"{host} has come back, and no agent that was in service before it has been told"
    if called := novelty.to_call(world):
        return Obstacle("host-slow", message, "Try again.", passing=True, call=called, after=since)
    next_step = (
        "Restore one of those. If all are gone for good, retire them, start an agent under one's name, "
        "and run `rollcall epoch renew`."
    )
    silent = tuple(sorted(world.state.history.guarantors))
    if novelty.untold_return(world, host):
        return Obstacle("host-slow", message, next_step, silent)
    return Obstacle(
        "vm-id-unproven", message, f"{next_step} A request that leaves its VM's id out need not wait.", silent
    )


class Supply(NamedTuple):
    """Where an address that nothing names is free."""

    proof: str
    spans: list[range]
    registrars: list[tuple[Subnet, list[range]]]  # Overlapping subnets that must bind it too, if it is in their range.


def address_proof(world: World, subnet: Subnet, after: int = 0) -> str | Obstacle:
    """Returns the proof by which some of this subnet's addresses are free if nothing names them, or the obstacle."""
    if not world.spaces.may_have_neighbours(subnet):
        return _own_proof(world, subnet, after)
    found = supply(world, subnet, after)
    return found if isinstance(found, Obstacle) else found.proof


def supply(world: World, subnet: Subnet, after: int, ip: str = "") -> Supply | Obstacle:
    """Returns the subnet's addresses that are free if nothing names them, with their proof, or else the obstacle.

    An address needs the proof of every subnet that has it. Where one is lacking, the rest of the range may do.

    That goes for those that may be on its network too. They may be other tenants', so none binds it.
    """
    if isinstance(proof := _own_proof(world, subnet, after), Obstacle) and proof.call == ():
        return proof
    spans, registrars = world.spaces.allocatable(subnet), []
    waits = [proof] if isinstance(proof, Obstacle) else []
    sample = Sample(("proof", after), lambda name: _is_blocked(world, name, after))
    near = world.spaces.possible_neighbours(subnet, sample)
    for name, theirs, is_sure in near:
        if not (ranges.holds(theirs, ip) if ip else ranges.common(spans, theirs)):
            continue
        obstacle, binder = _neighbour_proof(world, name, after)
        if obstacle and obstacle.call == ():
            spans = ranges.without(spans, theirs)
            if ip or not spans:
                return obstacle._replace(message=f"Subnet {name} may overlap it on its network. {obstacle.message}")
        else:
            waits += filter(None, [obstacle])
            registrars += [(binder, theirs)] if binder and is_sure else []
    return waits[0] if waits else Supply(str(proof), spans, registrars)


def _is_blocked(world: World, name: str, after: int) -> bool | None:
    """False if it only waits for a call, and None if it lacks nothing."""
    obstacle = _neighbour_proof(world, name, after)[0]
    return obstacle.call == () if obstacle else None


def _neighbour_proof(world: World, name: str, after: int) -> tuple[Obstacle | None, Subnet | None]:
    """What is lacking, and the subnet if it has a registrar to bind at."""
    topology = world.topology
    subnet = topology.subnet(name) or Subnet(SubnetRow(name, "", "", "", "", ""), "", (), "", False)
    if not subnet.source or subnet.registrar in topology.map.retired:
        proof, binds = _forgotten_address(world, subnet) or cover_proof(world, subnet, after), False
    else:
        proof, binds = _own_proof(world, subnet, after), bool(subnet.registrar)
    if isinstance(proof, Obstacle) and proof.code == "subnet-gone" and not proof.passing:
        return None, None  # Its registrar binds nothing there, as when it was made again under another id.
    if isinstance(proof, Obstacle):
        return proof, None
    return (answering(world, subnet.registrar, "registrar", after), subnet) if binds else (None, None)


def _own_proof(world: World, subnet: Subnet, after: int) -> str | Obstacle:
    state, name = world.state, subnet.name
    if subnet.contradicted:
        return Obstacle("subnet-conflict", f"Agents describe subnet {name} differently", "See `rollcall queue`.")
    if subnet.registrar in world.topology.map.retired:
        if name not in state.operator.sealed:
            message = f"Subnet {name} has lost its registrar {subnet.registrar}, which is retired"
            return Obstacle("subnet-blocked", message, f"Start another, or run `{command('seal', name)}`.")
    elif subnet.registrar:
        if obstacle := answering(world, subnet.registrar, "registrar", 0):
            return obstacle
        if not world.topology.registrars.get(name):
            message = f"{subnet.registrar} no longer serves subnet {name}"
            return Obstacle("subnet-gone", message, "Choose another subnet.", passing=not state.epoch.has_settled)
        if "bind" in attribute(world.topology.hosts[subnet.registrar].row, "cannot").split():
            message = f"{subnet.registrar}, the registrar of subnet {name}, has no way to bind an address"
            return Obstacle("bind-failed", message, "Give its source an `act` script that can `bind`.")
    if fresh := verdicts.yet_to_answer(world, subnet):
        return Obstacle("subnet-blocked", "The first roll call is still under way", "Try again.", fresh, passing=True)
    if obstacle := _forgotten_address(world, subnet):
        return obstacle
    if name in state.operator.sealed:
        return _sealed_proof(world, subnet)
    if verdicts.trusted_registrar(world, subnet):
        return "registrar"
    proof = cover_proof(world, subnet, after)
    if (isinstance(proof, str) or proof.call != ()) and (host := verdicts.awaits_seal(world, subnet)):
        message = (
            f"No address of subnet {name} is known to be free: a guest on {host} has a port with no address filter"
        )
        return Obstacle("subnet-blocked", message, f"See `rollcall queue`, and then run `{command('seal', name)}`.")
    return proof


def _forgotten_address(world: World, subnet: Subnet) -> Obstacle | None:
    if not (host := forgotten.against_subnet(world, subnet)):
        return None
    message = forgotten.doubt(host, f"take any address of subnet {subnet.name}")
    return Obstacle("subnet-blocked", message, f"{forgotten.remedy(host)}.")


def _has_not_vouched(world: World, host: str) -> bool:
    reports = (source.last_report for source in world.topology.sources.get(host, ()))
    if host == UNLISTED:
        return world.state.history.list_in_doubt
    has_reported = any(each and each.log_index > world.state.history.cold for each in reports)
    return host in world.topology.hosts and (not has_reported or "ips" in world.topology.unsure.get(host, ()))


def _answered_since(world: World, host: str, index: int) -> bool:
    return any(source.round > index for source in world.topology.sources.get(host, ()))


def was_added_unused(world: World, subnet: Subnet) -> bool:
    """Returns whether, by the operator's word, only this store has ever given out the subnet's addresses."""
    row = world.state.map.added_subnets.get(subnet.name)
    return row is not None and not (ranges.listed(row, USED_BEFORE) or subnet.name in world.state.map.outdated_subnets)


def _sealed_proof(world: World, subnet: Subnet) -> str | Obstacle:
    """A seal may rest on the word that a host is off or gone. Once it is on again, its first report must come first."""
    state = world.state
    if state.operator.sealed[subnet.name] < state.history.cold and not verdicts.trusted_registrar(world, subnet):
        silent = world.cover.reach(subnet).missing
        if any(_has_not_vouched(world, host) for host in silent):
            message = (
                f"Subnet {subnet.name} reaches a host that has not answered since every replica was restarted. If they "
                "were restored from a copy, it may have been given addresses that they have forgotten"
            )
            next_step = "Restore it, attest that it is off (`rollcall attest`), or add a range (`rollcall subnet add`)."
            return Obstacle("subnet-blocked", message, world.cover.remedy(subnet)[1] or next_step, silent)
    if (state.operator.once_attested or state.map.excused) and not was_added_unused(world, subnet):
        reach, excused = world.cover.reach(subnet), state.map.excused
        owing = (host for host in reach.missing if host in excused and not _answered_since(world, host, excused[host]))
        if back := tuple(
            dict.fromkeys([*(host for host in reach.unheard if host in state.operator.once_attested), *owing])
        ):
            message = f"Subnet {subnet.name} was sealed while a host was off that is back, but has yet to report"
            passing = bool(world.cover.host(back[0]).fresh)
            return Obstacle("subnet-blocked", message, "See `rollcall queue`.", back, passing=passing)
    return "sealed"


def _only_stores(world: World, host: str) -> bool:
    """Returns whether it has said in this generation that it could neither report an address nor hand one out."""
    topology = world.topology
    if not (source := topology.agent(host)) or not source.counted or host in topology.unsure:
        return False
    row = world.state.map.reported_hosts.get(source.id)
    return bool(row and ONLY_STORES in row.attributes and attribute(row, ONLY_STORES))


def cover_proof(world: World, subnet: Subnet, after: int = 0) -> str | Obstacle:
    """Returns `roll-call` or `attested` if the reach is fenced and has answered since `after`, or else the obstacle."""
    state, name, reach = world.state, subnet.name, world.cover.reach(subnet)
    if not all(_only_stores(world, host) for host in reach.missing):
        suspended = (world.has_unbound(name) and name not in state.evidence.untrusted_registrars) or (
            world.claimants.stray(subnet) is not None and name not in state.evidence.untrusted_reaches
        )
        message = f"No address of subnet {name} is known to be free: silent hosts could hold any"
        next_step = (
            "Restore them, attest that they are off (`rollcall attest`), or add a range (`rollcall subnet add`)."
        )
        why, remedy = world.cover.remedy(subnet)
        return Obstacle("subnet-blocked", message + why, remedy or next_step, reach.missing, passing=suspended)
    if reach.unfenced:
        message = f"Old daemons on {', '.join(reach.unfenced[:5])} could still hand out addresses of subnet {name}"
        return Obstacle("subnet-blocked", message, "Run `rollcall plan hold`.")
    if not reach.answered(after):
        call = world.cover.members(subnet)
        message = f"Not every host in the reach of subnet {name} has answered a roll call"
        return Obstacle("subnet-blocked", message, "Try again.", (), True, call, max(after, reach.baseline))
    return "attested" if reach.attested else "roll-call"


def _is_held(world: World, key: Key, rows: list[Claim[IpRow]], listed: list[IpRow], job: Job) -> bool:
    """The job's own export looks like a trace of a VM that the grant found gone, so from then on only news counts."""
    if not (job.exported and (job.orders or job.phase is Phase.ORDERED) and key[1] in job.ips):
        return verdicts.is_held(world, key, rows, listed)
    is_relisted = bool(listed) and world.state.backup.index >= job.asked
    news = is_relisted or any(not row.ending or row.ending.log_index >= job.asked for row in rows)
    return news and verdicts.is_held(world, key, rows, listed)


def _may_yet_be_made(code: str, what: str, vm: str) -> Obstacle:
    next_step = f"Choose another. Once you know that this VM will not be made, run `{command('abandon', vm)}`."
    return Obstacle(code, f"An earlier request may yet create VM {vm}, with {what}", next_step)


def _may_yet_take(world: World, subnet: Subnet, ip: str, job: Job, place: int) -> Obstacle | None:
    if action := records.against_address(world, subnet, ip, job.ports[place]):
        return Obstacle("ip-taken", records.objection(action), records.remedy(action))
    for each in pending.creates(world, "ips"):
        if each.row[1] == ip and each.vm != job.request.vm and holders.may_be_kin(world, subnet, each.row[0]):
            return _may_yet_be_made("ip-taken", ip, each.vm)
    return None


def _namer(world: World, subnet: Subnet, ip: str, job: Job, place: int) -> str:
    """The subnet under whose id a claim, reservation or backup row names the address on this network, if any does."""
    spaces, vm, port = world.spaces, job.request.vm, job.ports[place]
    for name in sorted(world.reserved.subnets.get(ip, ())):
        is_promised = any(each.request.vm != vm for each in world.reserved.addresses[name, ip])
        if is_promised and holders.may_be_kin(world, subnet, name):
            return name
    astray = [claim.row.subnet for claim in world.held_astray.find(spaces.networks(subnet), ip)]
    for name in (subnet.name, *spaces.namers(subnet, ip), *astray):
        key = name, ip
        rows = [row for row in world.claims.find("ips", key) if row.role != "binding" or row.row.port != port]
        listed = world.backup.find("ips", key)
        here = name == subnet.name or name in astray or spaces.may_share(subnet, name, rows, listed)
        if here and (key in world.troubles_of("ips", key).found["ips"] or _is_held(world, key, rows, listed, job)):
            return name
    return ""


def is_unnamed(world: World, subnet: Subnet, ip: str, job: Job, place: int = 0) -> bool:
    """Returns whether nothing names the address, but for the job's port at this place.

    That it is free takes a `supply` as well.
    """
    is_named = ip in job.taken or world.spaces.may_be_gateway(subnet, ip) or _namer(world, subnet, ip, job, place)
    return not (is_named or _may_yet_take(world, subnet, ip, job, place))


def _promised(code: str, what: str, promised: list[Holder], next_step: str) -> Obstacle:
    if held := [each.request.request for each in promised if isinstance(each, Reservation)]:
        return Obstacle(code, f"{what} is reserved by request {held[0]}", next_step)
    return Obstacle(code, f"{what} is being given to another VM", next_step, passing=True)


def check_address(world: World, subnet: Subnet, ip: str, job: Job, place: int) -> Obstacle | None:
    """Returns why the job's port at this place may not have the address that it asks for, or None."""
    another = "Choose another address"
    if not ranges.holds([ranges.usable(subnet.row.cidr)], ip):
        return Obstacle("ip-invalid", f"{ip} is not a usable address of {subnet.row.cidr}", f"{another}.")
    if world.spaces.may_be_gateway(subnet, ip):
        return Obstacle("ip-taken", f"{ip} is a gateway", f"{another}.")
    if not ranges.holds(spans := world.spaces.allocatable(subnet), ip):
        pools = ", ".join(f"{ranges.spell(each.start)}-{ranges.spell(each.stop - 1)}" for each in spans[:10])
        pools = pools or "none is in its range"
        message = f"{ip} is kept back, or outside the allocation pools of subnet {subnet.name} ({pools})"
        return Obstacle("ip-invalid", message, f"{another}.")
    if ip in job.taken:
        return Obstacle("ip-taken", f"The registrar would not bind {ip}", f"{another}.")
    if obstacle := _may_yet_take(world, subnet, ip, job, place):
        return obstacle
    if not (name := _namer(world, subnet, ip, job, place)):
        return None
    if others := [each for each in world.reserved.addresses.get((name, ip), ()) if each.request.vm != job.request.vm]:
        return _promised("ip-taken", ip, others, f"{another}.")
    kin = (name, *(each.name for each in world.spaces.neighbours(subnet) if ranges.holds(each.spans, ip)))
    name = next((k for k in kin if any(claim.role == "claim" for claim in world.claims.current("ips", (k, ip)))), name)
    verdict = verdicts.judge(world, "ips", (name, ip))
    state = f"{verdict.state} ({verdict.reason})" if verdict.reason else verdict.state
    where = f" in subnet {name}, which shares its network" if name != subnet.name else ""
    why = "in use on a network that is not known" if name == ANY_SUBNET else f"{state}{where}: {verdict.because}"
    next_step = f"{another}, or see `{command('explain', 'ip', ip, '--subnet', name)}`."
    return Obstacle("ip-taken", f"{ip} is {why}", next_step)


def check_vm_id(world: World, job: Job) -> Obstacle | None:
    """Returns an obstacle if the job's VM id is reserved, is or was in use, or may yet be made by another request."""
    vm = job.request.vm
    if held := world.reserved.for_vm.get(vm):
        return Obstacle(
            "vm-exists", f"VM id {vm} is reserved by request {held[0].request.request}", "Choose another id."
        )
    named = world.claims.find("vms", (vm,)) or world.backup.find("vms", (vm,)) or terms.is_spent_vm_id(world.state, vm)
    key = identity.locate(world, "vms", (vm,))
    if named or key != (vm,) or world.claims.find("ports", (job.port,)):
        verdict = verdicts.judge(world, "vms", key)
        message = f"VM id {vm} is or was in use, and reads {verdict.state}: {verdict.because}"
        return Obstacle(
            "vm-exists", message, "If an earlier request of yours made it, use it. If not, choose another id."
        )
    if not job.host and any(each.vm == vm for each in pending.creates(world, "vms")):
        return _may_yet_be_made("vm-exists", "that id", vm)
    return None


def _prove_vm_id(world: World, job: Job) -> Obstacle | None:
    """Nothing names the id, but one that a caller thought of may be that of a VM which nobody has reported.
    So may a random one, if the caller gave it to a history that is lost."""
    vm = job.request.vm
    if has_derived_vm(job.request):
        return None
    if host := forgotten.creator(world):
        next_step = f"Leave its id out, and give this as its name. {forgotten.remedy(host)}."
        return Obstacle("vm-id-unproven", forgotten.doubt(host, f"create a VM with id {vm}"), next_step)
    next_step = "Leave its id out, and give this as its name; or see `rollcall queue`."
    is_random = _RANDOM_UUID.fullmatch(vm)
    if is_random and not (found := majority.count(world.tally)).is_told:
        message = f"The rebuild has reached under half of the listed hypervisors, so a restore could hide VM {vm}"
        return Obstacle("vm-id-unproven", message, next_step, found.lacking, passing=not world.state.epoch.has_settled)
    if not (doubt := novelty.of_random_uuids(world) if is_random else novelty.Doubt()):
        return None
    verdict, windows = verdicts.judge(world, "vms", (vm,)), world.cover.anywhere("hypervisor", table="vms")
    if silent := _silent_hypervisors(world, "vms") or verdict.waiting_for:
        message = f"A VM with id {vm} may be on a host that has not answered"
        if doubt.hosts:
            message, silent = f"{message}, if the restart of every replica has lost a history", doubt.hosts
        return Obstacle("vm-id-unproven", message, next_step, silent, passing=not world.state.epoch.has_settled)
    if not windows.answered(job.asked) or verdict.state != "absent":
        message = f"Not every hypervisor has said whether it has a VM with id {vm}"
        return Obstacle("vm-id-unproven", message, next_step, (), True, None, max(job.asked, windows.baseline))
    return None


def storage_node(world: World, job: Job, volume: str) -> str | Obstacle:
    """Returns the node that serves the volume if the volume is free for the job, or else the obstacle."""
    (volume,) = world.claims.names.own("volumes", (volume,))
    next_step = _another_volume(volume)
    verdict = verdicts.judge(world, "volumes", (volume,))
    if verdict.state != "live":
        message = f"Volume {volume} is {verdict.state}: {verdict.because}"
        return Obstacle(
            "volume-unknown", message, next_step, verdict.waiting_for, passing=not world.state.epoch.has_settled
        )
    row = verdict.shown[0].row
    if rivals := by_path.rivals(world, volume):
        message = f"The backup gives the path of volume {volume} to both {rivals[0]} and {rivals[1]}"
        return Obstacle("volume-unknown", message, "Choose another volume, or load a backup without the stale row.")
    if other := by_path.unjoined_namesake(world, volume):
        message = f"Volume {volume} may be the backup's volume {other}, whose path ends in the same name"
        return Obstacle("volume-unknown", message, "If it is, set `mounted_at` in its agent's `folder` source.")
    if hosts := hosts_resting_on(world, volume):
        return Obstacle("volume-taken", f"A disk of a VM on {min(hosts)} rests on volume {volume}", next_step)
    kind = holders.volume_kind(world, volume)
    host = job.request.host or (job.host if job.exported or job.phase is Phase.ORDERED else "")
    if action := records.against_volume(world, volume, host, ("unexport", *["export"] * (kind != "multi"))):
        return Obstacle("volume-taken", records.objection(action), records.remedy(action))
    if kind == "multi" or not (obstacle := _other_holder(world, job, volume, verdict)):
        return str(row.host)
    if kind == "unknown" and volume_kinds.is_listed_as_multi(verdict.backup):
        message = f"{obstacle.message}. Only the backup says that it is multi-attach"
        next_step = f"If it still is, run `{command('volume', 'kind', 'multi', volume)}`."
        return obstacle._replace(message=message, next_step=next_step)
    return obstacle


def _check_owner(request: Provision, volume: str, owning: list[str]) -> Obstacle | None:
    if owners.may_have(request, owning):
        return None
    message = f"Volume {volume} belongs to project {' or '.join(owning)}"
    next_step = "Choose another volume. To give its data to another project, name its owner with --volume-project."
    return Obstacle("volume-of-other-project", message, next_step)


def check_owners(world: World, request: Provision) -> Obstacle | None:
    """Returns an obstacle if one of the request's volumes may be another project's.

    Beside a volume of the owner that it names, a request may have its own project's.
    """
    owning = {volume: owners.for_grant(world, volume, request.vm) for volume in request.all_volumes}
    unowned = [volume for volume, found in owning.items() if not found]
    if unowned and not request.volume_project and (request.project or any(owning.values())):
        message = f"Nothing says whose volume {unowned[0]} is, and it may hold another project's data"
        return Obstacle("volume-owner-unknown", message, "Find out, and name its owner with --volume-project.")
    if named := {volume for volume, found in owning.items() if request.volume_project in found}:
        request = replace(request, project=request.project or request.volume_project, volume_project="")
    found = (_check_owner(request, volume, owning[volume]) for volume in owning if volume not in named)
    return next(filter(None, found), None)


def _another_volume(volume: str) -> str:
    return f"Choose another volume, or see `{command('explain', 'volume', volume)}`."


def _other_holder(world: World, job: Job, volume: str, verdict: verdicts.Verdict) -> Obstacle | None:
    """Why another VM may have this live volume."""
    vm, row, next_step = job.request.vm, verdict.shown[0].row, _another_volume(volume)
    if unseen := left_out.holder(world, verdict.backup):
        message = f"The backup holds volume {volume} for {unseen}, which is shelved or has no agent"
        mend = "Choose another volume, or empty its `held_for` and load the backup with `--replace-backup`."
        return Obstacle("volume-taken", message, mend)
    for made in pending.creates(world, "attachments"):
        if made.vm != vm and made.row[0] in world.claims.names.all(volume):
            return _may_yet_be_made("volume-taken", f"volume {volume}", made.vm)
    if any(each.request.vm != vm for each in world.reserved.volumes.get(volume, ())):
        return _promised("volume-taken", f"Volume {volume}", world.reserved.volumes[volume], next_step)
    granted, is_exported = 0, any(name in job.exported for name in world.claims.names.all(volume))
    for export in world.claims.current("exports", (volume,)):
        if not (is_exported and export.row.client == job.host):
            return Obstacle("volume-taken", f"Volume {volume} is exported to {export.row.client}", next_step)
        granted = world.claims.provenance("exports", export).after
    for holder in former_holders.to_judge(world, volume, granted):
        attachment = verdicts.judge(world, "attachments", (volume, holder))
        if attachment.state != "absent":
            message = f"The attachment of volume {volume} to VM {holder} is {attachment.state}: {attachment.because}"
            if attachment.state == "reserved":
                next_step = f"If that VM is deleted, run `{command('volume', 'release', volume)}`."
            passing = attachment.reason == "unconfirmed" and not attachment.waiting_for
            return Obstacle("volume-taken", message, next_step, attachment.waiting_for, passing)
    if nodes := hosts_that_lost(world, "exports", (volume,)):
        message = f"{nodes[0]} has rebooted without an export of volume {volume}, which a VM may still await"
        return Obstacle("volume-unknown", message, "Choose another volume, or see `rollcall queue`.")
    if hosts := may_have_volume(world, row, job.host if is_exported else ""):
        message = f"{hosts[0]} cannot see which volumes its VMs have, and one could have {volume}"
        return Obstacle("volume-unknown", message, "See `rollcall queue`.", passing=not world.state.epoch.has_settled)
    if disk := unproven_serial(world):
        message = f"A disk of VM {disk.vm} could be {volume}: its serial {disk.volume} is no known volume's id"
        mend = f"Name it in `volumes.source` or `plain_disks` on {disk.host}, or give its `path` in the backup."
        return Obstacle("volume-unknown", message, mend, passing=not world.state.epoch.has_settled)
    if may_hide_clients(row) or "attachments" in world.topology.unsure.get(row.host, ()):
        message = f"{row.host} does not see every client, so a VM on a silent host could have volume {volume}"
        if silent := _silent_hypervisors(world, "attachments"):
            return Obstacle("volume-unknown", message, next_step, silent)
        if not (windows := world.cover.anywhere("hypervisor", table="attachments")).answered(job.asked):
            return Obstacle("volume-unknown", message, "Try again.", (), True, None, max(job.asked, windows.baseline))
    elif doubt := in_flight.doubt(world, row, job.asked):
        message = f"A VM that nobody has reported may be migrating with volume {volume}: {doubt.because}"
        if doubt.silent:
            next_step = "Choose another volume, restore that host, or attest that it is off (`rollcall attest`)."
            return Obstacle("volume-unknown", message, next_step, doubt.silent)
        return Obstacle("volume-unknown", message, "Try again.", (), True, doubt.call, doubt.after)
    return None


def _silent_hypervisors(world: World, table: str) -> tuple[str, ...]:
    """One that is attested as off still has its VMs."""
    windows = world.cover.anywhere("hypervisor", table=table)
    return windows.missing + windows.attested


def describe_dispute(rack: str, rivals: dict[str, str]) -> str:
    others = ", and ".join(f"{who} puts it in {other}" for other, who in rivals.items())
    return f"it is on record in rack {rack}, but {others}"


def _check_reach(world: World, subnet: Subnet, host: str, rack: str) -> Obstacle | None:
    """The subnet must reach every rack that the host is said to be in."""
    rivals = world.cover.rival_racks(host) if rack else {}
    reached = [subnet.surely_reaches(each) for each in (rack, *rivals)]
    if all(reached):
        return None
    if not any(reached):
        return Obstacle("host-out-of-reach", f"Subnet {subnet.name} does not reach {host}", "Choose another host.")
    message = f"Subnet {subnet.name} may not reach {host}: {describe_dispute(rack, rivals)}"
    next_step = (
        "Choose another host, or give its present rack both in `rollcall roster confirm FILE` and in its agent's "
        "`rack` setting, if it has one."
    )
    return Obstacle("host-out-of-reach", message, next_step)


def check_host(world: World, subnets: list[Subnet], host: str, job: Job) -> Obstacle | None:
    """Returns why this host may not have the job's VM, or None."""
    known = world.topology.hosts.get(host)
    if not known or known.kind not in ("hypervisor", ""):
        return Obstacle("host-invalid", f"{host} is not a known hypervisor", "See `rollcall hosts`.")
    source = commandable(world, host, "hypervisor")
    return source if isinstance(source, Obstacle) else check_fit(world, subnets, source, job)


def check_fit(world: World, subnets: list[Subnet], source: Source, job: Job) -> Obstacle | None:
    """Returns why this hypervisor could not have the VM even if it took commands."""
    request, host, known = job.request, source.host, world.topology.hosts[source.host]
    if host in world.state.operator.barred:
        next_step = f"If it is in service again, run `{command('readmit', '--host', host)}`."
        return Obstacle("host-retired", f"{host} was retired", next_step)
    if room.is_disabled(world, host):
        next_step = "Choose another host, or give it `disabled` as false in `rollcall roster confirm FILE`."
        return Obstacle("host-disabled", f"{host} is disabled, and takes no new VM", next_step)
    for subnet in subnets:
        if subnet.racks and (obstacle := _check_reach(world, subnet, host, known.rack)):
            return obstacle
    if request.reserve and len(world.reserved.on_host.get(host, ())) >= MAX_NOTES:
        return Obstacle("no-room", f"{host} has {MAX_NOTES:,} reservations", "See `rollcall reservation list`.")
    vcpus, ram = room.free(world, source, request.vm)
    if vcpus < request.vcpus or ram < request.ram_mb:
        return Obstacle("no-room", f"{host} has only {vcpus} vcpus and {ram} MiB free", "Choose another host.")
    return None


def subnets_of(world: World, request: Provision) -> list[Subnet]:
    """Returns the subnet of each of the request's ports, or an empty list unless all are known."""
    found = [subnet for port in request.all_ports if (subnet := world.topology.subnet(port.subnet))]
    return found if len(found) == len(request.all_ports) else []


def lost_proof(world: World, subnet: Subnet, ip: str, proof: str, asked: int = 0) -> Obstacle | None:
    """Returns why a granted address is no longer known to be free, or None.

    A host that has answered may fall silent.
    """
    if not isinstance(found := supply(world, subnet, asked, ip), Obstacle):
        return None
    if found.call != ():
        return found if proof == "attested" else None

    def has_vouched(host: str) -> bool:
        since = max(asked - 1, world.state.map.excused.get(host, 0))
        return _answered_since(world, host, since) and "ips" not in world.topology.unsure.get(host, ())

    return None if found.hosts and all(map(has_vouched, found.hosts)) else found


def still_holds(world: World, job: Job, *, host_is_asking: bool = False) -> bool:
    """Returns whether nothing heard since the job's grant stands against it.

    It is asked before each further order, and as a create begins.
    """
    subnets = subnets_of(world, job.request)
    if not (subnets and all(is_unnamed(world, subnets[at], ip, job, at) for at, ip in enumerate(job.ips))):
        return False
    if any(lost_proof(world, *each, job.asked) for each in zip(subnets, job.ips, job.proofs, strict=False)):
        return False
    if check_owners(world, replace(job.request, project=owners.granted(job))):
        return False
    nodes = (storage_node(world, job, volume) for volume in job.request.all_volumes)
    if any(isinstance(node, Obstacle) and node.call == () for node in nodes):
        return False
    obstacle = check_vm_id(world, job) or check_host(world, subnets, job.host, job)
    return not obstacle or (host_is_asking and obstacle.code == "host-unreachable")


def has_lost_a_binding(world: World, job: Job) -> bool:
    """Returns whether a registrar has dropped a binding of the job's since it last asked, and still lacks it."""
    for port, ip in zip(job.ports, job.ips, strict=False):
        own = [each for each in world.claims.bindings_to(port, job.asked) if each.row.ip == ip]
        if {each.row.subnet for each in own} != {each.row.subnet for each in own if not each.ending}:
            return True
    return False


class Served(NamedTuple):
    storage: str
    volume: str  # The id that the storage node has for it.
    shared: bool  # It is multi-attach.


class Grant(NamedTuple):
    subnets: list[Subnet]  # One for each port, with the registrar that is to bind its address, if any.
    supplies: list[Supply]
    volumes: list[Served]
    project: str  # The new VM's.


def check_request(world: World, job: Job) -> Grant | list[Obstacle]:
    """Returns the job's grant or its obstacles, by all checks that do not depend on the choice of host and address."""
    request = job.request
    if unopened := open_for_business(world):  # The refusal is saved, and outlasts its cause.
        unopened = unopened._replace(next_step=f"{unopened.next_step} Once that is done, ask under a new request id.")
    if obstacle := _closed(world) or unopened or check_vm_id(world, job):
        return [obstacle]
    if unknown := [port.subnet for port in request.all_ports if not world.topology.subnet(port.subnet)]:
        silent = world.cover.everyone().missing
        return [Obstacle("subnet-unknown", f"No subnet {unknown[0]} is known", "See `rollcall scopes`.", silent)]
    retired, asked = world.topology.map.retired, [port.ip for port in request.all_ports]
    known, volumes = subnets_of(world, request), request.all_volumes
    subnets = [each._replace(registrar="") if each.registrar in retired else each for each in known]
    owning = (owners.for_grant(world, volume) for volume in volumes)
    project = owners.project_for(request, next(filter(None, owning), []))
    nodes = [storage_node(world, job, volume) for volume in volumes]
    supplies = [supply(world, subnet, job.asked, ip) for subnet, ip in zip(known, asked, strict=True)]
    found = [
        _check_distinct(world, volumes),
        check_owners(world, replace(request, project=project)),
        *(check_address(world, known[at], ip, job, at) for at, ip in enumerate(asked) if ip),
        check_host(world, known, request.host, job) if request.host else None,
        *(answering(world, node, "storage node", job.asked) if isinstance(node, str) else node for node in nodes),
        *supplies,
        *(answering(world, each.registrar, "registrar", job.asked) for each in subnets if each.registrar),
        _prove_vm_id(world, job),
    ]
    if obstacles := [item for item in found if isinstance(item, Obstacle)]:
        return obstacles
    rows = [verdicts.judge(world, "volumes", (volume,)).shown[0].row for volume in volumes]
    served = [Served(row.host, row.volume, holders.volume_kind(world, row.volume) == "multi") for row in rows]
    return Grant(subnets, [each for each in supplies if isinstance(each, Supply)], served, project)


def forgotten_volume(world: World, grant: Grant) -> Obstacle | None:
    """Returns an obstacle if a forgotten order may yet change who has one of the grant's volumes."""
    for node, volume, _ in grant.volumes:
        if host := forgotten.against_volume(world, node, volume):
            message = forgotten.doubt(host, f"change who has volume {volume}")
            return Obstacle("volume-unknown", message, f"{forgotten.remedy(host)}.")
    return None


def _check_distinct(world: World, volumes: tuple[str, ...]) -> Obstacle | None:
    if len({world.claims.names.own("volumes", (volume,)) for volume in volumes}) == len(volumes):
        return None
    return Obstacle("volume-taken", "Two of its volumes' ids are those of one volume", "Name it once.")
