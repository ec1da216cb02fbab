"""Work that is too long for one step, done a slice at a time.

A read waits for every entry that was committed before it, so pausing inside an entry would help no reader. Each slice
has an entry of its own instead. It checks its evidence afresh, and leaves a ledger that is right as it stands.
"""

from collections.abc import Callable
from functools import partial

from rollcall.replica.decide.operator import decisions, hosts, match, release, roster, subnets
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.operator import Chore
from rollcall.replica.rules.moves import tracker
from rollcall.replica.rules.world import World

_Work = Callable[[World, list[str], Ruling], list[str]]  # Returns the items on which it takes effect.
_End = Callable[[World, Chore, Ruling], Result | Chore]


def _only(effect: Callable[[list[str]], effects.Effect]) -> _Work:
    def work(world: World, items: list[str], ruling: Ruling) -> list[str]:
        ruling.effects.append(effect(items))
        return []

    return work


# By kind: how many items a slice takes (10 to 20 ms' worth), what it does with them, and the decision's answer.
KINDS: dict[str, tuple[int, _Work, _End | None]] = {
    "grant": (4500, _only(effects.SessionsBegan), None),
    "seal": (500, subnets.seal_some, subnets.sealed),
    "release": (500, release.release_some, release.released),
    "retire": (8, hosts.retire_some, hosts.retired),
    "check-roster": (1, roster.check_some, roster.checked),
    "roster": (1, roster.take_some, roster.confirmed),
    "observed-roster": (1, partial(roster.take_some, observed=True), roster.confirmed),
    "rename": (4, _only(effects.Renamed), None),
    "match": (4, _only(effects.Renamed), match.matched),
    "match-all": (4, _only(effects.Renamed), match.matched_all),
}


def prepare(world: World) -> bool:
    """A little of what the next slice would otherwise work out in one step. Returns whether there is more.

    A release needs every VM's traces, which take seconds after a large `retire`. So the leader follows them between
    entries before it judges the first slice. It changes no answer.
    """
    first = next(iter(world.state.operator.chores), None)
    return bool(first and first.kind == "release" and not first.next) and tracker.of(world).step()


def urgent(world: World) -> Ruling | None:
    """Decisions begin in the order in which they came, and none waits for the further slices of an earlier one."""
    operator = world.state.operator
    for place, chore in enumerate(operator.chores):
        if chore.is_over and (end := KINDS[chore.kind][2]):
            return decisions.carry_out(chore.id, chore.who, chore.why, partial(end, world, chore))
        if not chore.next and chore.kind != "release":  # See `prepare`.
            return next_slice(world, place)
    return next((decisions.decide(world, *each) for each in operator.pending.items()), None)


def next_slice(world: World, place: int = 0) -> Ruling:
    chore, ruling = world.state.operator.chores[place], Ruling()
    size, work, _ = KINDS[chore.kind]
    done = work(world, chore.items[chore.next : chore.next + size], ruling)
    ruling.effects.append(effects.Sliced(place, size, done))
    return ruling
