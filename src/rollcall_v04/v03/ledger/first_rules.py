"""The rules of versions before 0.3.0, where they differ. A store keeps to them until all its replicas have the present
ones, so that an entry does the same on each of them, and on every replay."""

from collections.abc import Iterable

from rollcall_v04.v03.ledger.columns import PARENT_COLUMN
from rollcall_v04.v03.ledger.reported import Claim, Reported
from rollcall_v04.v03.ledger.state import Ending
from rollcall_v04.v03.ledger.topology import Topology


def moved_to(topology: Topology, host: str) -> set[str]:
    """The other racks in which a silent host is awaited."""

    def racks_of_switches(names: Iterable[str]) -> set[str]:
        return {each.rack for name in names if (each := topology.hosts.get(name)) and each.kind == "switch"} - {""}

    known, cabled = topology.hosts[host], racks_of_switches(topology.map.named_hosts.get(host, ()))
    if not cabled or known.rack in cabled or known.kind == "switch" or known.reported:
        return set()
    return cabled if racks_of_switches(topology.racks[known.rack]) else set()


def arrival(reported: Reported, table: str, claim: Claim) -> int:
    """A retired host's row ends no migration that began after this index. With 0 it ends any."""
    if table == "vms":
        return 1 if claim.row[6] == "migrating-out" else reported.provenance(table, claim).log_index
    return 1 if table in PARENT_COLUMN and claim.row[PARENT_COLUMN[table]] else 0  # Its parent's fate decides.


def in_flight(history: list[Claim], abandoned: int, first_release: bool) -> bool:
    history = [claim for claim in history if first_release or not _is_superseded(claim, history)]
    endings = [(claim.source.id, claim.ending) for claim in history if claim.ending and claim.ending.why != "changed"]
    stops = [(source, _stopped_at(ending)) for source, ending in endings if ending.why != "migrated"]
    return any(
        ending.why == "migrated"
        and ending.log_index > abandoned
        and all(index < (ending.log_index if other == source else ending.after) for other, index in stops)
        for source, ending in endings
    )


def _stopped_at(ending: Ending) -> int:
    return ending.after if ending.why == "retired" and ending.after else ending.log_index


def _is_superseded(claim: Claim, history: list[Claim]) -> bool:
    """The row of a retired agent, when another agent of the same host has seen the thing migrate away."""
    if not claim.ending or claim.ending.why != "retired":
        return False
    leavers = (other.source for other in history if other.ending and other.ending.why == "migrated")
    return any(source.host == claim.source.host and source.id != claim.source.id for source in leavers)
