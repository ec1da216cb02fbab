"""The ranges of the subnets that agents describe, or last described."""

from collections.abc import Iterable

from rollcall.model.ids import subnet_id
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.state import Map


class Described:
    """An id here is the one that a hypervisor gives all of a network's addresses of one IP version."""

    def __init__(self, known: Map) -> None:
        self._spans: dict[str, dict[str, list[range]]] = {}  # By subnet and id.
        self.subnets: dict[str, set[str]] = {}  # By id.
        self._reported: set[str] = set()
        self.follow(known, [*known.reported_subnets, *known.former_subnets])

    def follow(self, known: Map, subnets: Iterable[str]) -> set[str]:
        """Reads these again. Returns the ids and subnets under which an address may now be out of place."""
        changed = set[str]()
        for name in subnets:
            old, new = self._spans.pop(name, {}), _spans_of(known, name)
            was_reported = name in self._reported
            self._reported.discard(name)
            if new:
                self._spans[name] = new
                if known.reported_subnets.get(name):
                    self._reported.add(name)
            for id in old.keys() - new.keys():
                self.subnets[id].remove(name)
                if not self.subnets[id]:
                    del self.subnets[id]
            for id in new:
                self.subnets.setdefault(id, set()).add(name)
            for id in (*old, *new) if old != new or was_reported != (name in self._reported) else ():
                if len(names := {id, name, *self.subnets.get(id, ())}) > 1:
                    changed |= names
        return changed

    def other_subnet(self, id: str, ip: str) -> str:
        """Returns the one subnet of that network which has the address, unless it goes by the id itself."""
        found = [name for name in self.subnets.get(id, ()) if ranges.holds(self._spans[name][id], ip)]
        found = [name for name in found if name in self._reported] or found  # It may have a deleted one's range.
        return found[0] if len(found) == 1 and found[0] != id else ""

    def shared_ids(self) -> set[str]:
        return {name for id, names in self.subnets.items() if names != {id} for name in (id, *names)}


def _spans_of(known: Map, subnet: str) -> dict[str, list[range]]:
    found: dict[str, list[range]] = {}
    for row in known.reported_subnets.get(subnet) or [known.former_subnets.get(subnet)]:
        if row and row.network and row.cidr:
            id = subnet_id(row.network, row.cidr)
            found[id] = ranges.united([*found.get(id, ()), *ranges.extent(row)])
    return found
