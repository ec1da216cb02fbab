"""The operator's queue: what the evidence cannot decide, one item for each cause."""

import re
from itertools import islice

from rollcall.model.requests import ITEM_KEY, QueueQuery
from rollcall.model.views import QueueItem, QueuePage
from rollcall.replica.queries import item_names
from rollcall.replica.queries.queue.actions import action_items
from rollcall.replica.queries.queue.handback import handback_items
from rollcall.replica.queries.queue.hosts import host_items, store_items
from rollcall.replica.queries.queue.items import Line
from rollcall.replica.queries.queue.lookalikes import lookalike_items
from rollcall.replica.queries.queue.provisions import provision_items
from rollcall.replica.queries.queue.reservations import reservation_items
from rollcall.replica.queries.queue.sites import Show
from rollcall.replica.queries.queue.subnets import subnet_items
from rollcall.replica.queries.queue.traces import trace_items
from rollcall.replica.queries.queue.troubles import Troubles
from rollcall.replica.queries.queue.unused import leftover_items
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.world import World

_TROUBLES = ("conflict:", "moving:", "like:")  # How the ids of conflicts, moves and their groups begin.
_FOR_A_STANDBY = ("explain", "hosts", "queue", "retire", "abandon", "match", "handback", "enroll")


def _lines(world: World, *, grouped: bool, like: str = "", id: str = "", show: Show = "racks") -> list[Line]:
    if not world.state.epoch.ordered:
        return []
    everything = Scopes(world, names=1 << 30, to_blame=True).all()
    scopes = {scope.scope: scope for scope in everything if scope.state != "complete"}
    lines = (troubles := Troubles(world, scopes)).lines(grouped=grouped, like=like, id=id)
    if not grouped and not like:
        troubles.look_up_holders()
    if like == "racks":
        lines += map(Line.of, host_items(world, scopes, "only racks"))
    if not like and not id.startswith(_TROUBLES):
        items = [*store_items(world, scopes), *host_items(world, scopes, show), *subnet_items(world, scopes)]
        items += handback_items(world)
        items += [*provision_items(world), *action_items(world), *reservation_items(world)]
        items = [item for item in items if not (world.state.stands_by and item.cause == "no-roster")]
        if world.state.reports_count:
            items += [*trace_items(world, scopes), *lookalike_items(world, scopes), *leftover_items(world)]
        lines += map(Line.of, items)
    return sorted((line for line in lines if id in ("", line.id)), key=lambda line: line[:2])


def _assignment(world: World, line: Line) -> tuple[str, str]:
    assigned = world.state.operator.assigned
    return assigned.get(item_names.key(line.id)) or assigned.get(item_names.key(line.group), ("", ""))


def _write(world: World, line: Line) -> QueueItem:
    item = line.write()
    item.key, (item.assignee, item.note) = item_names.key(item.id), _assignment(world, line)
    if world.state.stands_by:
        taken = [each for each in item.commands if each.split()[1] in _FOR_A_STANDBY]
        item.evidence += ["Its other remedies wait for `rollcall rebuild`."] * (taken != item.commands)
        item.commands = taken
    return item


def _wanted(world: World, wanted: QueueQuery) -> list[Line]:
    if re.fullmatch(ITEM_KEY, wanted.item):
        lists = (_lines(world, grouped=grouped, like=wanted.like, show="both") for grouped in (True, False))
        return list(islice((line for each in lists for line in each if item_names.key(line.id) == wanted.item), 1))
    grouped = not (wanted.apart or wanted.like or wanted.project or wanted.assignee)
    show: Show = "both" if wanted.item or wanted.assignee else "sites"
    return _lines(world, grouped=grouped, like=wanted.like, id=wanted.item, show=show)


def queue(world: World) -> list[QueueItem]:
    """Every item, with each conflict and each rack by itself."""
    return [_write(world, line) for line in _lines(world, grouped=False)]


def page(world: World, wanted: QueueQuery) -> QueuePage:
    lines = [line for line in _wanted(world, wanted) if not wanted.project or wanted.project in line.projects()]
    lines = [line for line in lines if not wanted.assignee or wanted.assignee == _assignment(world, line)[0]]
    troubles = sum(line.causes for line in lines if line.id.startswith(_TROUBLES))
    items = [_write(world, line) for line in lines[wanted.offset : wanted.offset + wanted.limit]]
    return QueuePage(index=world.state.index, total=len(lines), troubles=troubles, items=items)
