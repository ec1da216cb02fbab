"""Every known subnet, sorted and grouped. A change costs as much as the subnets that it concerns."""

from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable
from typing import NamedTuple

from rollcall.model.rows import SubnetRow
from rollcall.replica.facts.fleet.names import take_some
from rollcall.replica.facts.fleet.state import Map


class Subnet(NamedTuple):
    row: SubnetRow
    source: str
    racks: tuple[str, ...]  # Empty: any.
    registrar: str
    contradicted: bool  # Agents disagree on its network, range or registrar.

    @property
    def name(self) -> str:
        return self.row.subnet

    def surely_reaches(self, rack: str) -> bool:
        """Returns whether the reach has this rack, and not only as a part of another rack's name."""
        longer, text = [each for each in self.racks if each != rack and f" {rack} " in f" {each} "], self.row.racks
        for each in longer:
            text = f" {text} ".replace(f" {each} ", "  ")
        return rack in self.racks and (not longer or f" {rack} " in text)


def describe(known: Map, racks: Container[str], spaced_racks: Collection[str], name: str) -> Subnet | None:
    """Returns the subnet as its most trusted source describes it, or None if nothing does."""
    if reported := known.reported_subnets.get(name):
        rows, source = sorted(reported), "agent"
    elif row := known.former_subnets.get(name):
        rows, source = [row], "agent"
    elif row := known.added_subnets.get(name):
        rows, source = [row], "operator"
    elif row := known.backup_subnets.get(name):
        rows, source = [row], "backup"
    else:
        return None
    if known.is_outdated(name) and (listed := known.backup_subnets.get(name)) and listed.racks:
        rows = [rows[0]._replace(racks=listed.racks)]
    reach = (
        {rack for row in rows for rack in racks_in(row.racks, racks, spaced_racks)}
        if all(row.racks for row in rows)
        else ()
    )
    contradicted = len({(row.network, row.cidr, row.registrar) for row in rows}) > 1
    return Subnet(rows[0], source, tuple(sorted(reach)), max(row.registrar for row in rows), contradicted)


def racks_in(reach: str, racks: Container[str], spaced_racks: Collection[str]) -> set[str]:
    """Returns the racks that the text of a reach may name.

    Spaces part the racks of a reach, but a rack's own name may hold one. Every reading of the text counts.
    """
    if not spaced_racks:
        return set(reach.split())
    spaced = {rack for rack in spaced_racks if f" {' '.join(rack.split())} " in f" {reach} "}
    used = {word for rack in spaced for word in rack.split()}
    return spaced | {word for word in reach.split() if word not in used or word in racks}


class Catalogue:
    def __init__(self, describe: Callable[[str], Subnet | None], names: Iterable[str]) -> None:
        self._describe = describe
        self.stale = set(names)  # What is known of these has changed.
        self._subnets: dict[str, Subnet] = {}
        self._alike: dict[tuple[object, ...], dict[str, None]] = {}  # By all but their rows.
        self._reached = Counter[str]()  # By rack: how many of those groups reach it.
        self._networkless = 0
        self._names: tuple[str, ...] = ()
        self._renamed: set[str] = set()  # Those that have come or gone since `_names` was sorted.

    def get(self, name: str) -> Subnet | None:
        if name in self.stale:
            self.stale.remove(name)
            self._update(name)
        return self._subnets.get(name)

    def forget_all(self) -> None:
        self.stale.update(self._subnets)

    def refresh(self, most: int | None = None) -> None:
        for name in take_some(self.stale, most or len(self.stale)) if self.stale else ():
            self._update(name)

    def _update(self, name: str) -> None:
        old, new = self._subnets.pop(name, None), self._describe(name)
        if old:
            self._networkless -= not old.row.network
            del self._alike[old[1:]][name]
            if not self._alike[old[1:]]:
                del self._alike[old[1:]]
                self._count(old.racks, -1)
        if new:
            self._subnets[name] = new
            self._networkless += not new.row.network
            if new[1:] not in self._alike:
                self._count(new.racks, 1)
            self._alike.setdefault(new[1:], {})[name] = None
        if not (old and new):
            self._renamed.add(name)

    def _count(self, racks: tuple[str, ...], change: int) -> None:
        for rack in racks:
            self._reached[rack] += change
            if not self._reached[rack]:
                del self._reached[rack]

    def names(self) -> tuple[str, ...]:
        self.refresh()
        if renamed := self._renamed:
            kept = [name for name in self._names if name not in renamed]
            self._names, self._renamed = tuple(sorted([*kept, *filter(self._subnets.__contains__, renamed)])), set()
        return self._names

    def all_state_a_network(self) -> bool:
        self.refresh()
        return not self._networkless

    def reached_racks(self) -> Collection[str]:
        """Returns the racks that some subnet's reach names."""
        self.refresh()
        return self._reached.keys()

    def alike(self) -> list[tuple[Subnet, Collection[str]]]:
        """Returns the groups of subnets that differ only in their rows, each as one of them and the names of all."""
        self.refresh()
        return [(self._subnets[next(iter(names))], names) for names in self._alike.values()]
