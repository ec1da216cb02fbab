"""Rules that run beside the others, since they read nothing that those change. See journal/repair-side-by-side.md.

Each gets a `Work` of its own, which has the VMs as they stand and is otherwise blank. What it writes there joins the
repair at a place that its caller chooses, so the result is that of running it in turn.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from types import MappingProxyType
from typing import Any

from rollcall.backup.openstack.dump.aside import aside
from rollcall.openstack.repair.sql import Draft
from rollcall.openstack.repair.work import Work

Rule = Callable[[Work], object]
Written = dict[str, Any]

_VMS = ("servers", "deleted", "restored")
_READ = ("evidence", "databases", "northbound", *_VMS, "leaps", "is_verifying")


@contextmanager
def branch(work: Work, rule: Rule) -> Iterator[Callable[[], Written]]:
    """Begin the rule. Gives a function that waits for it, and returns all that it has written."""
    with aside(partial(_run, rule, work), work.databases.size) as result:
        yield cache(result)


def _run(rule: Rule, work: Work) -> Written:
    rule(own := blank(work))
    return written(own)


def blank(work: Work) -> Work:
    """Return a `Work` that has only what this one reads, and in which the VMs cannot be changed."""
    own = Work(work.evidence, work.databases, work.gone.blank(), script=Draft(), release=Draft(), undo=Draft())
    for name in _READ:
        value = getattr(work, name)
        setattr(own, name, MappingProxyType(value) if isinstance(value, dict) else value)
    return own


def without_vms(own: Work) -> Work:
    """Empty a blank's VMs, for a rule that finds them itself."""
    own.servers, own.deleted, own.restored = {}, {}, set()
    return own


def written(own: Work) -> Written:
    """Return all that rules have put into a blank."""
    return {name: value for name, value in vars(own).items() if name not in (*_READ, "drivers", "doubted_aside")}


def join(work: Work, parts: Written) -> None:
    """Add what was written elsewhere."""
    parts = dict(parts)
    for name in ("script", "release", "undo", "gone"):
        getattr(work, name).extend(parts.pop(name))
    for topic, lines in parts.pop("findings").items():
        work.findings[topic] += lines
    for vm, doubts in parts.pop("doubts").items():
        work.doubts.setdefault(vm, {}).update(doubts)
    for name in ("entries", "crowded", "stopped", "withheld"):
        getattr(work, name).update(parts.pop(name))
    if lost := [name for name, value in parts.items() if value]:
        raise NotImplementedError(f"a branch cannot write {', '.join(lost)}")
