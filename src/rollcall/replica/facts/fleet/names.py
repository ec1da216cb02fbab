"""The other names under which witnesses know a host: its addresses, a chassis id, a storage client's name."""

from collections.abc import Iterable, Iterator, Mapping
from typing import TypeVar

from rollcall.model.rows import HostRow
from rollcall.model.tables import unpack_attributes

_NOTHING: Mapping[str, int] = {}
T = TypeVar("T")


def take_some(names: set[T], most: int) -> list[T]:
    """Removes up to `most` of the names, and returns them.

    A set keeps its largest size until it is cleared, and `pop` searches all of that.
    """
    if most < len(names):
        return [names.pop() for _ in range(most)]
    taken = list(names)
    names.clear()
    return taken


class Pairs:
    """A many-to-many relation. A pair stands until it has been removed as often as it was added."""

    def __init__(self) -> None:
        self.by_owner: dict[str, dict[str, int]] = {}

    def __getitem__(self, owner: str) -> Mapping[str, int]:
        return self.by_owner.get(owner, _NOTHING)

    def count(self, owner: str, member: str, change: int) -> None:
        members = self.by_owner.setdefault(owner, {})
        if total := members.get(member, 0) + change:
            members[member] = total
        else:
            members.pop(member, None)
            if not members:
                del self.by_owner[owner]


class Names:
    def __init__(self) -> None:
        self.hosts, self.of_host = Pairs(), Pairs()  # By name, and by host.

    def count(self, row: HostRow, change: int) -> list[str]:
        """Adds or removes what an agent's row of hosts says. Returns the names concerned."""
        return self.count_pairs(_pairs(row), change)

    def count_pairs(self, said: Iterable[tuple[str, str]], change: int) -> list[str]:
        """Adds or removes these names, each with its host. Returns the names concerned."""
        pairs = [(name, host) for name, host in said if name and host and name != host]
        for name, host in pairs:
            self.hosts.count(name, host, change)
            self.of_host.count(host, name, change)
        return [name for name, _ in pairs]


def _pairs(row: HostRow) -> Iterator[tuple[str, str]]:
    attributes = unpack_attributes(row.attributes)
    for alias in attributes.get("aliases", "").split():
        yield alias, row.host
    for pair in attributes.get("known_as", "").split():
        name, _, host = pair.rpartition("=")
        yield name, host
