"""Ordering the rebuild, and who may take part in it: the epoch and revocations."""

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Generation, Signed, canonical_serial, contents
from rollcall.replica.decide import gaps, loading
from rollcall.replica.decide.operator import lateness
from rollcall.replica.decide.operator.common import Result, need_rebuild
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.rules.verdicts import foreign
from rollcall.replica.rules.world import World


def _changes_backup(world: World, order: requests.Rebuild) -> bool:
    if requests.is_being_read(order.backup):  # A copy of that order may come late.
        return not (world.state.backup.id or world.state.epoch.signed)
    return (bool(order.backup) or order.replace) and order.backup != world.state.backup.id


def _check_backup(world: World, order: requests.Rebuild) -> None:
    state = world.state
    if state.backup.id and state.epoch.signed and not state.backup.missing and not order.replace:
        raise Refused(
            "This store has been rebuilt from another backup, whose addresses it holds reserved.",
            code="other-backup",
            next_step="Run `rollcall rebuild` with that backup or with none. To drop it, add --replace-backup.",
        )
    if not order.trust and (evidence := foreign.before_loading(world, order)):
        raise Refused(
            "The backup seems to be of another cloud. Nothing was changed.",
            code="foreign-backup",
            evidence=evidence,
            next_step="Give this cloud's backup, or enrol the agents under its names. If it is right: --trust-backup.",
        )


def _new_generation(world: World, order: requests.Rebuild) -> Signed | None:
    is_due = not world.state.epoch.signed or (
        _changes_backup(world, order) and order.backup_epoch >= world.state.epoch.generation
    )
    return order.generation if is_due else None


def check(world: World, order: requests.Rebuild) -> None:
    """Every reason to refuse it."""
    state = world.state
    lateness.check(state, order.after, [lateness.ORDER])
    if _changes_backup(world, order):
        _check_backup(world, order)
    if state.epoch.signed and not order.generation:
        raise Refused("The rebuild is under way, so it is too late to only observe.", code="already-ordered")
    if order.generation and not state.epoch.signed and state.backup.id and not (order.backup or order.replace):
        raise Refused(
            "The store has a backup that was only observed, and this order names none. Nothing was changed.",
            code="observed-backup",
            next_step="To rebuild from it, give it again with --backup. To go without, add --replace-backup.",
        )
    if signed := _new_generation(world, order):
        _checked_generation(world, signed, above=order.backup_epoch)


def begin(world: World, order: requests.Rebuild) -> Result:
    check(world, order)
    state, first_order, other_backup = world.state, not world.state.epoch.ordered, _changes_backup(world, order)
    is_sequel = parts.continues(state, order)
    lateness.note(state, [lateness.ORDER])
    if signed := _new_generation(world, order):
        _advance(world, signed)
    elif not state.epoch.ordered:
        state.epoch.ordered = True
        sessions.regrant(world, state.fleet.sources.values())
    if first_order:
        _ask_the_blind(world)
    state.epoch.highest_generation = max(state.epoch.highest_generation, order.backup_epoch)
    if other_backup:
        loading.change_backup(world, order)
    if order.trust:
        state.backup.trusted = state.backup.id
    if is_sequel:
        return f"Finished reading the backup, which is {state.backup.id[:16]}", 0
    what = f"rebuild in generation {state.epoch.generation}" if state.epoch.signed else "observation"
    return f"Ordered the {what}, with {_describe_backup(state.backup.id)}", 0


def _describe_backup(id: str) -> str:
    if requests.is_being_read(id):
        return "a backup that was still being read"
    return f"backup {id[:16]}" if id else "no backup"


def _ask_the_blind(world: World) -> None:
    """Some may see by now. They say hello again, and those that are still blind say that too."""
    for source, lapse in [(s, s.lapse) for s in world.state.fleet.sources.values() if s.lapse and s.blind]:
        lapse.past = False
        world.topology.touch(source.host)
        if connection := sessions.connection_of(world.state, source):
            sessions.drop(world, connection, "it was blind before the order")


def _checked_generation(world: World, signed: Signed, above: int = 0) -> Generation:
    state, generation = world.state, contents(signed, Generation)
    if generation.store != state.store:
        raise Refused("That generation was signed for another store.", code="other-store")
    if generation.number <= max(state.epoch.highest_generation, above):
        message = f"Generation {generation.number} is not above {max(state.epoch.highest_generation, above)}."
        raise Refused(message, code="older-generation", next_step="Run the command again.")
    return generation


def _advance(world: World, signed: Signed) -> None:
    state, generation = world.state, _checked_generation(world, signed)
    lateness.note(state, [lateness.EPOCH])
    gaps.note_advance(world)
    epoch = state.epoch
    epoch.ordered, epoch.signed, epoch.has_settled = True, signed, False
    epoch.generation = epoch.highest_generation = generation.number
    state.operator.sealed, state.evidence.untrusted_registrars, state.evidence.untrusted_reaches = {}, {}, {}
    for source in state.fleet.sources.values():
        if source.counted:
            source.counted = False
            world.topology.touch_source(source)
    sessions.regrant(world, state.fleet.sources.values())


def set_epoch(world: World, signed: Signed) -> Result:
    state, generation = world.state, contents(signed, Generation)
    if not state.epoch.signed:
        need_rebuild(world)
    if (generation.number, generation.store) != (state.epoch.generation, state.store):
        _advance(world, signed)
        return f"Advanced the epoch to generation {generation.number}", 0
    state.epoch.signed = signed
    sessions.regrant(world, [source for source in state.fleet.sources.values() if not source.obeys])
    return f"Renewed generation {generation.number}", 0


def revoke(world: World, what: requests.Revoke) -> Result:
    serials = set(map(canonical_serial, what.serials))
    world.state.epoch.revoked |= serials
    if what.signed and what.signed not in world.state.epoch.revocations:
        world.state.epoch.revocations.append(what.signed)
    for gateway in world.state.fleet.gateways.values():
        for connection in [c for c in gateway.connections.values() if c.serial in serials]:
            sessions.drop(world, connection, "its certificate is revoked", barred=True)
    return f"Revoked {', '.join(sorted(serials))}", len(serials)
