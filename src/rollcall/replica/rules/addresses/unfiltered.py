"""A guest on a port with no filter may have given itself any address of its network, and no roll call shows it."""

from rollcall.model.ids import subnet_id
from rollcall.model.tables import ANY_NETWORK
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.world import World


def host_of_one(world: World, subnet: Subnet) -> str:
    """A host that has such a port where the subnet's addresses work, unless the operator has sealed it."""
    by_network = world.topology.unfiltered
    if not (by_network.by_owner and subnet.name) or subnet.name in world.state.operator.sealed:
        return ""
    networks = world.spaces.networks(subnet) or tuple(by_network.by_owner)
    if subnet.name == subnet_id(named := subnet.name.rpartition("-")[0], subnet.row.cidr):
        networks += (named,)
    for network in networks:
        if network != ANY_NETWORK and by_network[network]:
            return min(by_network[network])
    if not (hosts := by_network[ANY_NETWORK]):
        return ""
    reach = world.cover.members(subnet)
    return min(hosts if reach is None else filter(hosts.__contains__, reach), default="")
