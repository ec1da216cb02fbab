"""dnsmasq lists no DHCP server's or router's own port. Only the agent of the machine that has such a port shows it."""

from rollcall.model.tables import unpack_attributes
from rollcall.replica.rules.world import World


def may_be_unseen(world: World, registrar: str) -> bool:
    """Returns whether the registrar leaves such ports out, and a host that may have one is unheard or unsure of it."""
    if not _runs_dnsmasq(world, registrar):
        return False
    unsure = (name for name, tables in world.topology.unsure.items() if "ips" in tables)
    if world.cover.kinds("switch").unheard or any(_runs_dnsmasq(world, name) for name in unsure):
        return True
    return any(_may_have_some(world, name) for name in world.cover.everyone().unheard)


def _runs_dnsmasq(world: World, name: str) -> bool:
    return name in world.topology.omitting["service-ports"]


def _may_have_some(world: World, name: str) -> bool:
    """A name that only a witness gives is passed over: each host of a dark rack has one, as a tunnel's peer."""
    return any(
        not world.topology.hosts[name].kind
        or ("switch" in row.attributes and "switch" in unpack_attributes(row.attributes).get("roles", "").split())
        for row in world.state.map.listed(name)
    )
