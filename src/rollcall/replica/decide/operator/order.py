"""Ordering the rebuild, and who may take part in it: the epoch and revocations."""

from itertools import islice

import numpy as np

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.signed import Generation, Revocation, Signed, canonical_serial, contents
from rollcall.model.tables import Key
from rollcall.replica.columns.column import view
from rollcall.replica.decide import incidents
from rollcall.replica.decide.operator import lateness, standby
from rollcall.replica.decide.operator.common import Result, need_rebuild
from rollcall.replica.facts import effects
from rollcall.replica.facts.backup import parts
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.rows.chains import under
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.cover import absences
from rollcall.replica.rules.verdicts import foreign
from rollcall.replica.rules.world import World

_MOST_RELEASES_KEPT = 500_000  # When a backup is replaced. They must fit one entry. Any more read `reserved` again.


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
    if order.generation and 0 < order.after < state.evidence.given_up:
        message = "The cloud was handed back while this order was on its way. Nothing was changed."
        raise Refused(message, code="handed-back", next_step="If the database is lost again, run it again.")
    lateness.check(state, order.after, [lateness.ORDER])
    if state.epoch.signed and order.standby:
        raise Refused("The rebuild is under way, so the store keeps its backup.", code="already-ordered")
    if state.handback.closed:
        next_step = "Finish it with `rollcall handback`, or give it up with `rollcall handback --cancel`."
        raise Refused("A hand-back is under way. Nothing was changed.", code="handing-back", next_step=next_step)
    if _changes_backup(world, order):
        _check_backup(world, order)
    standby.check(world, order, _changes_backup(world, order))
    if state.epoch.signed and not order.generation:
        raise Refused("The rebuild is under way, so it is too late to only observe.", code="already-ordered")
    is_observed = state.backup.id and not (state.epoch.signed or state.stands_by)
    if order.generation and is_observed and not (order.backup or order.replace):
        raise Refused(
            "The store has a backup that was only observed, and this order names none. Nothing was changed.",
            code="observed-backup",
            next_step="To rebuild from it, give it again with --backup. To go without, add --replace-backup.",
        )
    if signed := _new_generation(world, order):
        _checked_generation(world, signed, above=order.backup_epoch)


def begin(world: World, order: requests.Rebuild, secret: bytes, ruling: Ruling) -> Result:
    check(world, order)
    state, is_sequel = world.state, parts.continues(world.state, order)
    generation, backup = state.epoch.generation if state.epoch.signed else 0, state.backup.id
    ruling.effects.append(effects.Spoke([lateness.ORDER]))
    if signed := _new_generation(world, order):
        ruling.effects += incidents.before_the_next(world, changes_backup=_changes_backup(world, order))
        generation = advance(world, signed, secret, ruling)
    if other_backup := _changes_backup(world, order):
        backup = order.backup
    ruling.effects.append(effects.Ordered(order.backup_epoch, not state.epoch.ordered, backup if order.trust else None))
    if order.standby:
        return standby.take(world, order, ruling)
    if other_backup:
        ruling.effects += [] if is_sequel else [effects.BackupDropped(_released_rows(world), order.rows)]
        count = 1 if requests.is_being_read(backup) else order.parts
        ruling.effects.append(effects.BackupNamed(backup, count, state.backup.id if is_sequel else ""))
    if is_sequel:
        return f"Finished reading the backup, which is {backup[:16]}", 0
    what = f"rebuild in generation {generation}" if generation else "observation"
    return f"Ordered the {what}, with {_describe_backup(backup)}", 0


def _released_rows(world: World) -> list[Key]:
    state, listed, claims = world.state, world.backup.columns, world.claims
    if not (state.operator.releases or state.operator.released):
        return []
    unused = np.ones(len(listed.keys["ips"]), np.bool_)
    at, rows = under(claims.columns.index["ips"], view(listed.keys["ips"]))
    unused[at[view(claims.status["ips"])[rows] == CURRENT]] = False
    found = sorted(listed.rows("ips", np.flatnonzero(unused), 4))
    return list(islice((row[:3] for row in found if absences.is_released(world, row)), _MOST_RELEASES_KEPT))


def _describe_backup(id: str) -> str:
    if requests.is_being_read(id):
        return "a backup that was still being read"
    return f"backup {id[:16]}" if id else "no backup"


def _checked_generation(world: World, signed: Signed, above: int = 0) -> Generation:
    state, generation = world.state, contents(signed, Generation)
    if generation.store != state.store:
        raise Refused("That generation was signed for another store.", code="other-store")
    if generation.number <= max(state.epoch.highest_generation, above):
        message = f"Generation {generation.number} is not above {max(state.epoch.highest_generation, above)}."
        raise Refused(message, code="older-generation", next_step="Run the command again.")
    return generation


def advance(world: World, signed: Signed, secret: bytes, ruling: Ruling) -> int:
    number = _checked_generation(world, signed).number
    ruling.effects += effects.Spoke([lateness.EPOCH]), effects.Advanced(number, signed, secret)
    return number


def set_epoch(world: World, signed: Signed, secret: bytes, ruling: Ruling) -> Result:
    state, generation = world.state, contents(signed, Generation)
    if not state.epoch.signed:
        need_rebuild(world)
    if (generation.number, generation.store) != (state.epoch.generation, state.store):
        return f"Advanced the epoch to generation {advance(world, signed, secret, ruling)}", 0
    ruling.effects.append(effects.Renewed(signed))
    return f"Renewed generation {generation.number}", 0


def revoke(what: requests.Revoke, ruling: Ruling) -> Result:
    serials = sorted(set(map(canonical_serial, what.serials)))
    names_any = what.signed and contents(what.signed, Revocation).serials  # An empty one only has its key checked.
    ruling.effects.append(effects.Revoked(serials, what.signed if names_any else None))
    ruling.effects += [effects.Revoked([], document) for document in what.anew]
    done = [f"Revoked {', '.join(serials)}"] if serials else []
    done += [f"Signed anew {len(what.anew)} of the revocations and changes of members"] if what.anew else []
    return ". ".join(done) or "There was nothing to revoke or to sign anew", len(serials)
