"""Which ports OVN has up, as the agents that read its northbound database say."""

import numpy as np

from rollcall.model.machine import NORTHBOUND, UP
from rollcall.model.made_up import attribute
from rollcall.model.tables import COLUMNS
from rollcall.model.views import PortStates
from rollcall.replica.columns.column import view
from rollcall.replica.facts.rows.reported import CURRENT
from rollcall.replica.rules.world import World


def port_states(world: World) -> PortStates:
    """Returns the word of one such agent that is in reach. Each address of a port has its state, so one will do."""
    claims, said = world.claims, world.state.map.reported_hosts
    sources = (source for sources in world.topology.sources.values() for source in sources if source.reachable)
    readers = [source.id for source in sources if source.id in said and attribute(said[source.id], NORTHBOUND)]
    if not readers:
        return PortStates(up=[], down=[])
    rows = np.flatnonzero((view(claims.status["ips"]) == CURRENT) & (view(claims.source["ips"]) == min(readers)))
    port = COLUMNS["ips"].index("port")
    rows = rows[np.unique(claims.columns.hashes("ips", port, rows), return_index=True)[1]]
    states = {row[port]: attribute(row, UP) for row in claims.columns.rows("ips", rows)}
    up, down = (sorted(name for name, state in states.items() if state == word) for word in ("true", "false"))
    return PortStates(up=up, down=down)
