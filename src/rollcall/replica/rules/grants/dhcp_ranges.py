"""A hypervisor's DHCP server leases its range to any card, and only a create on that host tells it of a new VM."""

from rollcall.model.requests import Provision
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.rules.grants.checks import Grant, Obstacle, is_unnamed
from rollcall.replica.rules.world import World

_FEW = 256  # More addresses than this are not searched while a host is chosen.


def narrowed(world: World, grant: Grant, request: Provision, host: str) -> Grant | Obstacle:
    """Returns the grant without the addresses that another guest could still lease if this host got the request.

    If that leaves none, it returns an obstacle.
    """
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


def leave_none(world: World, subnets: list[Subnet], job: Job, host: str) -> bool:
    """Returns whether a create on this host may find no free address outside the leased ranges."""
    if job.request.reserve or not world.topology.leasing.by_owner:
        return False
    for at, (port, subnet) in enumerate(zip(job.request.all_ports, subnets, strict=False)):
        if leased := _leased(world, subnet, host):
            left = ranges.without([ranges.pool(port.ip)] if port.ip else world.spaces.allocatable(subnet), leased)
            ips = (ranges.nth(left, place) for place in range(ranges.size(left)))
            if ranges.size(left) <= _FEW and not any(is_unnamed(world, subnet, ip, job, at) for ip in ips):
                return True
    return False


def _leased(world: World, subnet: Subnet, told: str) -> list[range]:
    """Two hosts give their servers one name only if no wire joins them. Each then serves a separate copy."""
    networks, own, found = world.spaces.networks(subnet), set[str](), list[tuple[str, str]]()
    for word, hosts in world.topology.leasing.by_owner.items():
        network, _, served = word.rpartition("/")
        if network in networks or not networks:
            pool, _, server = served.partition("@")
            found.append((pool, server))
            own.update([server] * (told in hosts))
    return ranges.united(ranges.pool(pool) for pool, server in found if server not in own)
