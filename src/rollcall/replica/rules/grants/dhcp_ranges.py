"""A hypervisor's DHCP server leases its range to any card, and only a create on that host tells it of a new VM."""

from rollcall.model.requests import Provision
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.grants.proofs import Grant, Obstacle
from rollcall.replica.rules.world import World


def narrowed(world: World, grant: Grant, request: Provision, host: str) -> Grant | Obstacle:
    """Without the addresses that another guest could still lease if this host got the request."""
    if not world.topology.leasing.by_owner:
        return grant
    supplies = []
    for port, subnet, supply in zip(request.all_ports, grant.subnets, grant.supplies, strict=True):
        spans = ranges.without(supply.spans, leased := _leased(world, subnet, "" if request.reserve else host))
        if ranges.holds(leased, port.ip) if port.ip else supply.spans and not spans:
            what = port.ip or f"any address of subnet {subnet.name}"
            return Obstacle(
                "ip-invalid" if port.ip else "subnet-full",
                f"A hypervisor's DHCP server may lease {what} to another guest",
                "Use an address outside the range of that libvirt network, narrow the range, or provision on its host.",
            )
        supplies.append(supply._replace(spans=spans))
    return grant._replace(supplies=supplies)


def _leased(world: World, subnet: Subnet, told: str) -> list[range]:
    networks, own, others = world.spaces.networks(subnet), list[range](), list[range]()
    for word, hosts in world.topology.leasing.by_owner.items():
        network, _, pool = word.rpartition("/")
        if network in networks or not networks:
            (own if told in hosts else others).append(ranges.pool(pool))
    return ranges.without(others, own)
