"""Subnets of which only some addresses are known. Each may have any range, on any network."""

from collections.abc import Callable, Iterable

from rollcall.model.made_up import made_up_columns
from rollcall.model.tables import Row
from rollcall.replica.columns.column import view
from rollcall.replica.facts.backup.rows import Backup
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.topology import Topology
from rollcall.replica.facts.rows.claims import Claims
from rollcall.replica.facts.rows.reported import WITNESS
from rollcall.replica.facts.state import State
from rollcall.replica.rules.addresses import crossings


def _versions_of(rows: Iterable[Row]) -> set[int]:
    """An id that a host made up stands for a network, and not for a subnet that may be anywhere."""
    return {ranges.version(row[1]) for row in rows if "subnet" not in made_up_columns(row)}


class Undescribed:
    """For one backup."""

    def __init__(self, state: State, topology: Topology, claims: Claims, backup: Backup) -> None:
        self._state, self._topology, self._claims, self._backup = state, topology, claims, backup
        self._names_at, self._names = (-1, -1), list[str]()
        self._found_at, self._found = -1, dict[int, list[str]]()
        self._listed: dict[str, set[int]] = {}

    def of(self, version: int, loose: set[str], networks: Callable[[str, int], tuple[str, ...]]) -> list[str]:
        """Those with an address of this IP version, and no port that shows its `networks`. `loose` has them all."""
        if self._names_at != (now := (self._topology.reach_changes, len(loose))):
            self._names_at, self._found_at = now, -1
            self._names = sorted(name for name in loose if not self._topology.subnet(name))
        if self._found_at != self._state.index:
            self._found_at, self._found = self._state.index, {}
        if version not in self._found:
            unplaced = (name for name in self._names if not networks(name, version))
            self._found[version] = [name for name in unplaced if version in self._versions(name)]
        return self._found[version]

    def _versions(self, name: str) -> set[int]:
        if name not in self._listed and not self._state.backup.missing:
            self._listed[name] = self._listed_versions(name)
        rows = crossings.rows_in(self._claims, [name])
        reported = self._claims.columns.rows("ips", rows[view(self._claims.role)[rows] != WITNESS])
        return self._listed.get(name, set()) | _versions_of(reported)

    def _listed_versions(self, name: str) -> set[int]:
        columns, rows = self._backup.columns, self._backup.telling
        if not len(rows):
            return set()
        names, places = columns.values("ips", 0, rows)
        own = columns.rows("ips", rows[places == names.index(name)]) if name in names else []
        return _versions_of(own)
