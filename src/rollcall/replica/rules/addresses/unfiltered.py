"""A guest on a port with no filter may have given itself any address of its network, and no roll call shows it."""

from itertools import chain

from rollcall.model.ids import subnet_id
from rollcall.model.tables import ANY_NETWORK
from rollcall.model.unfiltered import is_only_ipv6, only_ipv6
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.world import World


def host_of_one(world: World, subnet: Subnet) -> str:
    """Returns a host with an unfiltered port where the subnet's addresses work, unless the subnet is sealed."""
    by_network = world.topology.unfiltered
    if not (by_network.by_owner and subnet.name) or subnet.name in world.state.operator.sealed:
        return ""
    has_ipv6 = any(":" in cidr for cidr in (subnet.row.cidr, *ranges.listed(subnet.row, "cidrs")))
    everywhere = (ANY_NETWORK, only_ipv6(ANY_NETWORK)) if has_ipv6 else (ANY_NETWORK,)
    networks = world.spaces.networks(subnet)
    networks = networks or tuple(word for word in by_network.by_owner if has_ipv6 or not is_only_ipv6(word))
    if subnet.name == subnet_id(named := subnet.name.rpartition("-")[0], subnet.row.cidr):
        networks += (named,)
    for word in (*networks, *(map(only_ipv6, networks) if has_ipv6 else ())):
        if word not in everywhere and by_network[word]:
            return min(by_network[word])
    if not (found := [hosts for word in everywhere if (hosts := by_network[word])]):
        return ""
    reach = world.cover.members(subnet)
    return min(chain(*(hosts if reach is None else filter(hosts.__contains__, reach) for hosts in found)), default="")
