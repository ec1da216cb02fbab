"""The leader's watch over reservations: it hands each to its VM, or frees it after a cancel."""

from rollcall.replica.decide.provision.placement import LOOK_AGAIN_S, Calls
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.rules.grants import reservations
from rollcall.replica.rules.world import World

# How many it looks at in one turn. Where hosts see no addresses, a built one stays for as long as its VM.
_OPEN, _BUILT = 100, 10


class Watch:
    def __init__(self) -> None:
        self._look_at, self._call_after = 0.0, -1
        self._turns: dict[bool, list[str]] = {False: [], True: []}

    def plan(self, world: World, now: float, calls: Calls) -> list[Ruling]:
        found: list[Ruling] = []
        if world.state.requests.reservations and now >= self._look_at:
            self._look_at = now + LOOK_AGAIN_S
            for held in self._next(world, _OPEN, built=False) + self._next(world, _BUILT, built=True):
                self._call_after = max(self._call_after, held.cancelled or -1)
                found += filter(None, [settle(world, held)])
        calls.everyone = max(calls.everyone, self._call_after)
        return found

    def _next(self, world: World, count: int, *, built: bool) -> list[Reservation]:
        known = world.state.requests.reservations
        turn = self._turns[built] or [id for id, held in known.items() if held.built == built]
        self._turns[built] = turn[count:]
        return [known[id] for id in turn[:count] if id in known and known[id].built == built]


def settle(world: World, held: Reservation) -> Ruling | None:
    if world.state.backup.unrenamed or not (effect := _next_step(world, held)):
        return None
    names = [held.request.vm, *reservations.port_ids(held.request), *filter(None, held.ips), *held.volume_ids]
    return Ruling([effect], names, racks=None if held.cancelled else [])


def _next_step(world: World, held: Reservation) -> Effect | None:
    id, host = held.request.request, "" if held.built else reservations.host_of_vm(world, held)
    is_final = bool(held.cancelled) and not reservations.cancel_waits(world, held)
    if not (held.built or host):
        return effects.ReservationCancelled(id) if is_final and not reservations.used_unseen(world, held) else None
    ips, volumes = reservations.taken(world, held)
    spare_ips, spare_volumes = list[str](), list[str]()
    if is_final:
        spare_ips = sorted({ip for _, ip in held.addresses} - {*ips, *reservations.used_unseen(world, held)})
        spare_volumes = [] if held.request.vm in world.state.map.unsure_vms else sorted({*held.volume_ids} - {*volumes})
    if not (host or ips or volumes or spare_ips or spare_volumes):
        return None
    return effects.ReservationTaken(id, host, ips + spare_ips, volumes + spare_volumes, spare_ips + spare_volumes)
