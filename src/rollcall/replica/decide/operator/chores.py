"""Work that is too long for one step, applied a slice at a time.

A read waits for every entry that was committed before it, so pausing inside an entry would help no reader. Each slice
has an entry of its own instead: the first is applied with the entry that asks for the work, and the leader proposes
`Continue` for each further one. Every slice checks its evidence afresh, and leaves a ledger that is right as it stands.
"""

from collections.abc import Callable
from functools import partial

from rollcall.replica.decide import history, proving
from rollcall.replica.decide.operator import decisions, hosts, match, release, roster, subnets
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.operator import Chore
from rollcall.replica.facts.rows import renaming
from rollcall.replica.rules.moves import tracker
from rollcall.replica.rules.world import World

_Work = Callable[[World, list[str]], list[str]]
_End = Callable[[World, Chore], Result | Chore]
# By kind: how many items a slice takes (10 to 20 ms' worth), what it does with them, and the decision's answer.
KINDS: dict[str, tuple[int, _Work, _End | None]] = {
    "grant": (4500, sessions.grant_waiting, None),
    "seal": (500, subnets.seal_some, subnets.sealed),
    "release": (500, release.release_some, release.released),
    "retire": (8, hosts.retire_some, hosts.retired),
    "check-roster": (1, roster.check_some, roster.checked),
    "roster": (1, roster.take_some, roster.confirmed),
    "observed-roster": (1, roster.observe_some, roster.confirmed),
    "rename": (4, renaming.rename_some, None),
    "match": (4, renaming.rename_some, match.matched),
    "match-all": (4, renaming.rename_some, match.matched_all),
}


def is_due(world: World) -> bool:
    return bool(world.state.operator.chores or world.claims.notes.unswept) or proving.is_due(world)


def prepare(world: World) -> bool:
    """A little of what the next slice would otherwise work out in one step. Returns whether there is more.

    A release needs every VM's traces, which take seconds after a large `retire`. So each replica follows them between
    entries, and the leader waits for that before it proposes the first slice. It changes no answer.
    """
    first = next(iter(world.state.operator.chores), None)
    return bool(first and first.kind == "release" and not first.next) and tracker.of(world).step()


def begin(world: World, known: int) -> None:
    """Apply the first slice of each chore but the first `known`, which earlier entries asked for.

    A release waits for the leader instead. See `prepare`."""
    for chore in world.state.operator.chores[known:]:
        if chore.kind != "release":
            _slice(world, chore)


def carry_on(world: World) -> None:
    world.state.operator.slices += 1
    if world.state.operator.chores:
        _slice(world, world.state.operator.chores[0])
    elif world.claims.notes.unswept:
        history.sweep(world)


def _slice(world: World, chore: Chore) -> None:
    size, work, result = KINDS[chore.kind]
    items, chore.next = chore.items[chore.next : chore.next + size], chore.next + size
    chore.done += work(world, items)
    if chore.next >= len(chore.items):
        world.state.operator.chores = [other for other in world.state.operator.chores if other is not chore]
        if result:
            decisions.carry_out(world, chore.id, chore.who, chore.why, partial(result, world, chore), chore.secret)
