"""What is known of hosts that are retired."""

from weakref import WeakKeyDictionary

from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.topology import Topology

_reported: WeakKeyDictionary[Topology, tuple[int, set[str]]] = WeakKeyDictionary()


def has_reported(facts: Facts, retired_host: str) -> bool:
    """Returns whether this retired host ever reported.

    If so, its own report had taken the place of what the backup says of it.
    """
    state, topology = facts.state, facts.topology
    if _reported.get(topology, (-1,))[0] != state.operator.written_off:
        hosts = {source.host for source in state.fleet.sources.values() if source.retired and source.last_report}
        _reported[topology] = state.operator.written_off, hosts
    return retired_host in _reported[topology][1]
