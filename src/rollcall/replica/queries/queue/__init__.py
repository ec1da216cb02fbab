"""The operator's queue: what the evidence cannot decide, one item for each cause."""

from rollcall.model.requests import QueueQuery
from rollcall.model.views import QueueItem, QueuePage
from rollcall.replica.queries.queue.handback import handback_items
from rollcall.replica.queries.queue.hosts import host_items, store_items
from rollcall.replica.queries.queue.items import Line
from rollcall.replica.queries.queue.lookalikes import lookalike_items
from rollcall.replica.queries.queue.provisions import provision_items
from rollcall.replica.queries.queue.subnets import subnet_items
from rollcall.replica.queries.queue.traces import trace_items
from rollcall.replica.queries.queue.troubles import Troubles
from rollcall.replica.queries.queue.unused import leftover_items
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.world import World

_TROUBLES = ("conflict:", "moving:", "like:")  # How the ids of conflicts, moves and their groups begin.


def _lines(world: World, *, grouped: bool, like: str = "", id: str = "") -> list[Line]:
    if not world.state.epoch.ordered:
        return []
    everything = Scopes(world, names=1 << 30).all()
    scopes = {scope.scope: scope for scope in everything if scope.state != "complete"}
    lines = (troubles := Troubles(world, scopes)).lines(grouped=grouped, like=like, id=id)
    if not grouped and not like:
        troubles.look_up_holders()
    if not like and not id.startswith(_TROUBLES):
        items = [*store_items(world, scopes), *host_items(world, scopes), *subnet_items(world, scopes)]
        items += handback_items(world)
        items += provision_items(world)
        if world.state.reports_count:
            items += [*trace_items(world, scopes), *lookalike_items(world, scopes), *leftover_items(world)]
        lines += map(Line.of, items)
    return sorted((line for line in lines if id in ("", line.id)), key=lambda line: line[:2])


def queue(world: World) -> list[QueueItem]:
    """Every item, with each conflict by itself."""
    return [line.write() for line in _lines(world, grouped=False)]


def page(world: World, wanted: QueueQuery) -> QueuePage:
    lines = _lines(world, grouped=not wanted.like, like=wanted.like, id=wanted.item)
    troubles = sum(line.causes for line in lines if line.id.startswith(_TROUBLES))
    items = [line.write() for line in lines[wanted.offset : wanted.offset + wanted.limit]]
    return QueuePage(index=world.state.index, total=len(lines), troubles=troubles, items=items)
