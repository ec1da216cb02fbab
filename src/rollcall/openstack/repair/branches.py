"""Rules that run beside the others, since they read nothing that those change. See journal/repair-side-by-side.md.

Each gets a `Work` of its own, which has the VMs as they stand and is otherwise blank. What it writes there joins the
repair at a place that its caller chooses, so the result is that of running it in turn.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from types import MappingProxyType
from typing import Any

from rollcall.backup.openstack.dump.aside import aside
from rollcall.openstack.repair.sql import Draft
from rollcall.openstack.repair.work import Work

Rule = Callable[[Work], object]

_READ = ("evidence", "databases", "northbound", "servers", "deleted", "restored", "leaps", "is_verifying")


@contextmanager
def branch(work: Work, rule: Rule) -> Iterator[Callable[[], None]]:
    """Begin the rule. Gives a function, to be called once, that waits for it and adds all that it has written."""
    with aside(partial(_run, rule, work), work.databases.size) as written:
        yield lambda: _join(work, written())


def _run(rule: Rule, work: Work) -> dict[str, Any]:
    own = Work(work.evidence, work.databases, work.gone.blank(), script=Draft(), release=Draft(), undo=Draft())
    for name in _READ:
        value = getattr(work, name)
        setattr(own, name, MappingProxyType(value) if isinstance(value, dict) else value)
    rule(own)
    return {name: value for name, value in vars(own).items() if name not in (*_READ, "drivers")}


def _join(work: Work, written: dict[str, Any]) -> None:
    for name in ("script", "release", "undo", "gone"):
        getattr(work, name).extend(written.pop(name))
    for topic, lines in written.pop("findings").items():
        work.findings[topic] += lines
    for vm, doubts in written.pop("doubts").items():
        work.doubts.setdefault(vm, {}).update(doubts)
    work.entries |= written.pop("entries")
    if lost := [name for name, value in written.items() if value]:
        raise NotImplementedError(f"a branch cannot write {', '.join(lost)}")
