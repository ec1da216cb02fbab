"""Reservations as the API shows them."""

from msgspec.structs import replace

from rollcall.model.commands import command
from rollcall.model.errors import Refused
from rollcall.model.request_ids import era_of, port_for
from rollcall.model.tables import Key
from rollcall.model.views import Cancellation, Problem, Provisioned, ReservationView
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.rules.grants import novelty, repeats, reservations
from rollcall.replica.rules.world import World

HELD = "ips", "attachments"  # One of these that a reservation holds reads `reserved` in place of `absent`.


def promised(world: World, table: str) -> list[Key]:
    """The addresses or attachments that reservations hold, and open provisions."""
    told = {each.row[:2] for each in pending.additions(world, table)}  # A restore may have lost their requests.
    if table == "attachments":
        held = ((volume, each.request.vm) for volume, holders in world.reserved.volumes.items() for each in holders)
        return sorted({world.claims.names.own(table, key) for key in (*held, *told)})
    return sorted(told.union(world.reserved.addresses)) if table == "ips" else []


def holding(world: World, table: str, key: Key) -> list[Reservation]:
    """Those that hold this resource, or room on this host."""
    index = world.reserved
    if not world.state.requests.reservations:
        return []
    if table == "attachments":
        return [each for each in index.for_vm.get(key[1], ()) if key[0] in each.volume_ids]
    if table == "ips":
        names = index.subnets.get(key[1], set()) & reservations.mates(world, key[0])
        found = [each for name in names for each in index.addresses[name, key[1]]]
    elif table == "vms":
        found = [*index.for_vm.get(key[0], ())]
    else:
        found = {"volumes": index.volumes, "hosts": index.hosts}.get(table, {}).get(key[0], [])
    by_id = {each.request.request: each for each in found if isinstance(each, Reservation)}
    return [by_id[id] for id in sorted(by_id)]


def _granted(held: Reservation) -> Provisioned:
    addresses = list(zip(held.ips, held.proofs, strict=True))
    return replace(outcomes.created(held.request, held.host, port_for(held.request), addresses), outcome="reserved")


def _waits(world: World, held: Reservation) -> reservations.Wait:
    """Why a cancel has not ended."""
    if wait := reservations.cancel_waits(world, held):
        return wait
    for ip, vm in reservations.used_unseen(world, held).items():
        return reservations.Wait(f"VM {vm} may have {ip}, which its host cannot see")
    return reservations.Wait("it is about to end")


def is_closed(world: World) -> bool:
    """The cloud's own control plane gives things out again, or soon will."""
    return not world.state.may_order or bool(world.state.handback.closed)


def _doubt(world: World, held: Reservation) -> Problem | None:
    """Why no VM may be begun on it."""
    cancel = command("reservation", "cancel", held.request.request)
    anew = f"Unless its VM is being built, run `{cancel}`, and ask again under a new request id."
    if held.cancelled:
        return Problem(code="cancelling", message=f"It is being cancelled, and {_waits(world, held).because}.")
    if held.era != world.state.history.era:
        message = "It is still held, but every replica has restarted since, so a lost history may have cancelled it."
        return Problem(code="era-ended", message=message, next_step=anew)
    if is_closed(world):
        return Problem(code="closed", message="It is still held, but provisioning is closed.", next_step=anew)
    if not held.is_noted:
        message = f"{held.host}, or a second host, has yet to save its copy."
        return Problem(code="unanswered", message=message, next_step="Send the same request again later.")
    if why := reservations.objection(world, held):
        return Problem(code="reservation-in-doubt", message=f"It is still held. {why}.", next_step=anew)
    return None


def answer(world: World, held: Reservation) -> Provisioned:
    if problem := _doubt(world, held):
        return Provisioned(request=held.request.request, vm=held.request.vm, outcome="uncertain", problem=problem)
    return _granted(held)


def is_in_use(world: World, held: Reservation) -> bool:
    """Its VM lives, and may well have all that it still holds."""
    unseen = reservations.used_unseen(world, held) if held.built and not held.volume_ids else None
    return unseen is not None and all(ip in unseen for _, ip in held.addresses)


def view(world: World, held: Reservation) -> ReservationView:
    request = held.request
    shown = ReservationView(
        request=request.request,
        vm=request.vm,
        state="reserved",
        because="Its VM has not been reported running.",
        host=held.host,
        ports=[port for port in _granted(held).ports if (port.subnet, port.ip) in held.addresses],
        volumes=[volume for volume in request.all_volumes if volume in held.volume_ids],
        vcpus=request.vcpus,
        ram_mb=request.ram_mb,
        name=request.name,
        project=request.project,
        who=held.who,
        at=held.at,
    )
    if is_in_use(world, held):
        shown.state, shown.because = "built", "It holds these for its VM, whose host cannot see addresses."
    elif request.request in world.state.requests.refused and not held.cancelled:
        shown.state, shown.because = "uncertain", "The cloud was handed back. It holds these until a backup has them."
    elif held.built and not held.cancelled:
        shown.state, shown.because = "built", "Its VM has been reported, but not with these."
    elif problem := _doubt(world, held):
        shown.state, shown.because = "cancelling" if held.cancelled else "uncertain", problem.message
    return shown


def listing(world: World) -> list[ReservationView]:
    return [view(world, held) for held in world.state.requests.reservations.values()]


def cancellation(world: World, id: str) -> Cancellation:
    known = world.state.requests
    if (held := known.reservations.get(id)) and not is_in_use(world, held):
        because, hosts = _waits(world, held)
        return Cancellation(
            request=id, outcome="pending", because=f"It is still held: {because}.", waiting_for=[*hosts[:10]]
        )
    if held or id in known.created_terms:
        return Cancellation(request=id, outcome="created", because="Its VM has been built, and keeps what it took.")
    if (problem := known.refused.get(id)) and not outcomes.is_uncertain(problem):
        because = " ".join(filter(None, [problem.message, *problem.evidence, problem.next_step]))
        return Cancellation(request=id, outcome="cancelled", because=because)
    if problem and problem.code == outcomes.HANDED_OVER.code:
        because = f"{problem.message} The store holds nothing for it any more. A VM that was built keeps what it took."
        return Cancellation(request=id, outcome="cancelled", because=because)
    history = world.state.history
    may_be_lost = era_of(id) != history.era and not history.is_first_to_serve
    if may_be_lost and (novelty.searched(world) <= history.cold or repeats.unheard_keepers(world)):
        raise Refused(
            f"The store knows no reservation of request {id}, but a host that has yet to answer may have a copy.",
            code="reservation-may-exist",
            next_step="Cancel again once every host has answered, or `rollcall reservation list` shows it.",
        )
    next_step = "If that request had no outcome, send it again until it has one."
    raise Refused(f"Request {id} has no reservation.", code="no-such-reservation", next_step=next_step)
