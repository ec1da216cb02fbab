"""Writing an item of the queue."""

from collections.abc import Callable
from typing import NamedTuple

from rollcall.model.commands import command as command
from rollcall.model.views import QueueItem, ScopeView

_BLOCKED_WEIGHT = 100  # A scope in which nothing can be provisioned, against one that is merely not complete.


class Line(NamedTuple):
    """An item's place in the queue, and how to write it."""

    lightness: int
    id: str
    causes: int
    write: Callable[[], QueueItem]
    projects: Callable[[], list[str]]
    group: str = ""  # The id of the item that may stand for it.

    @staticmethod
    def of(item: QueueItem) -> "Line":
        return Line(-item.weight, item.id, item.count, lambda: item, lambda: item.projects)


def some(names: list[str]) -> str:
    return ", ".join(names[:3]) + (f" and {len(names) - 3:,} more" if len(names) > 3 else "")


def make_item(cause: str, name: str, title: str, evidence: list[str], commands: list[str]) -> QueueItem:
    id = f"{cause}:{name}" if name else cause
    return QueueItem(id=id, cause=cause, title=title, evidence=evidence[:12], blocks=[], weight=0, commands=commands)


def blocking(item: QueueItem, scopes: list[ScopeView]) -> QueueItem:
    scopes = sorted(scopes, key=lambda scope: (scope.state != "blocked", scope.scope))
    item.blocks = [scope.scope for scope in scopes[:20]]
    item.weight = sum(_BLOCKED_WEIGHT if scope.state == "blocked" else 1 for scope in scopes)
    return item
