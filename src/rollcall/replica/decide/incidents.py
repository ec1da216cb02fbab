"""What ends with an incident, and what a standby keeps of it until the cloud's own database has had its say."""

from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Effect, Ruling
from rollcall.replica.facts.requests.state import Reservation
from rollcall.replica.rules.grants import reservations
from rollcall.replica.rules.world import World


def before_the_next(world: World, *, changes_backup: bool = False) -> list[Effect]:
    """For the order that takes a standby into an incident. 0.5.0 returned to standby without ending the last."""
    state = world.state
    if not state.stands_by:
        return []
    before = state.index + 1 if changes_backup else max(state.standby.since, state.standby.cut)
    return [effects.JobsEnded(), *_retirements(world, before)]


def in_standby(world: World) -> Ruling | None:
    standby = world.state.standby
    if not world.state.stands_by:
        return None
    found, taken = _mended(world), []
    if standby.arrivals and world.state.backup.is_in:
        taken = [held.request for held in world.state.requests.reservations.values() if _is_taken_over(world, held)]
        found += [effects.ReservationHandedOver(request.request) for request in taken]
        found += _retirements(world, max(standby.since, standby.cut))
    return Ruling(found, [request.vm for request in taken]) if found else None


def _retirements(world: World, before: int) -> list[Effect]:
    """A name may have gone to a new machine with no agent yet, and no backup tells that from the old one."""
    known = world.state.map
    hosts, racks = ([name for name, at in each.items() if at < before] for each in (known.retired, known.retired_racks))
    return [effects.RetirementsLapsed(hosts, racks)] if hosts or racks else []


def _is_taken_over(world: World, held: Reservation) -> bool:
    """A backup has all that it holds. Or the database has left that out of two, and no guest can have it unseen."""
    backup = world.backup
    if world.state.backup.index < held.index:  # A restored standby has learnt of it since.
        return False
    listed = {ip for subnet, ip in held.addresses if _is_listed(world, held, subnet, ip)}
    attached = (backup.find("attachments", (volume, held.request.vm)) for volume in held.volume_ids)
    if listed.issuperset(ip for _, ip in held.addresses) and all(attached):
        return True
    return world.state.standby.cut > held.index and listed.issuperset(reservations.used_unseen(world, held))


def _is_listed(world: World, held: Reservation, subnet: str, ip: str) -> bool:
    """If a card may have it unseen, then on that card: the next incident would release it from any other."""
    ports = {row.port for row in world.backup.find("ips", (subnet, ip))}
    cards = {row.port for row in reservations.unseen_users(world, held, subnet)}
    return bool(ports & cards if cards else ports)


def _mended(world: World) -> list[Effect]:
    """What was set aside, and a reading of every host has found gone. Any later difference of that name is new."""
    standby = world.state.standby
    if not standby.samples or (last := standby.samples[-1]).silent:
        return []
    names = [name for name, aside in standby.aside.items() if aside.seen < last.index]
    return [effects.TakenBack(names)] if names else []
