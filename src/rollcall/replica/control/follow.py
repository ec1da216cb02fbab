"""What a replica does with a committed entry."""

from functools import partial

from rollcall.model.protocol import log
from rollcall.replica.ledger.apply import apply
from rollcall.replica.rules import missing
from rollcall.replica.rules.cover import proving
from rollcall.replica.rules.world import World


def follow(world: World, entry: log.Entry) -> None:
    """The facts change first. The rules then bring their own notes up to date, which `apply` never reads."""
    apply(world, entry, partial(missing.before_trimming, world))
    proving.remember(world)
    missing.remember(world)
    world.cover.keep_up()
