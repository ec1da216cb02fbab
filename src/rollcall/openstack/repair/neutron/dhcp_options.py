"""The DNS servers and routes that DHCP gives. neutron's agent replaces them with the database's when it starts."""

from rollcall.model.addresses import canonical_ip
from rollcall.model.dhcp import Options, is_owners
from rollcall.openstack.repair.neutron.networks import Networks, Subnet, options_of
from rollcall.openstack.repair.policy import Driver
from rollcall.openstack.repair.work import Topic, Work

_NO_SERVER = {4: "0.0.0.0", 6: "::"}  # As a subnet's only DNS server, it has DHCP say that there is none.


def repair_options(work: Work, networks: Networks) -> None:
    """Comes after the newer subnets are added."""
    if Driver.OVS not in work.drivers:
        return
    for name, space in sorted(work.evidence.subnets.items()):
        served = space.as_reported("neutron_subnets") if space.live else ""
        for subnet in (each for each in networks.subnets.get(name, ()) if f"{each.id}=" in served):
            if subnet.id in (options := options_of(networks.current_list(subnet, space) or space)):
                _correct(work, networks, subnet, options[subnet.id])
            else:
                _keep_stopped(work, subnet, "its DNS servers and routes are not read")


def _correct(work: Work, networks: Networks, subnet: Subnet, seen: Options) -> None:
    settings = networks.settings[subnet.id]
    servers, routes = settings.dns, settings.routes
    own = {ip for _, ip in work.evidence.dhcp_servers.get(subnet.network, ())}
    named = [] if seen.dns is None else list(map(canonical_ip, seen.dns or [_NO_SERVER[subnet.range.version]]))
    if len(named) > 1 and set(named) <= own and named != servers:  # Several DHCP servers name each other by default.
        named = []
    # DHCP has no routes for IPv6.
    dumped = set(filter(is_owners, routes)) if subnet.range.version == 4 else set()
    running = set(seen.routes)
    if len(networks.by_id[subnet.network].segments) > 1:  # The export may have the old list of another segment.
        if named != servers or any(hop != subnet.gateway for _, hop in running ^ dumped):
            _keep_stopped(work, subnet, f"a server names DNS servers {named} and routes {sorted(running)}")
            return
        running |= dumped  # neutron adds a route by the gateway for each subnet of another segment.
    if named == servers and running == dumped:
        return
    work.change(Topic.CORRECTED, f"subnet {subnet.id} ({subnet.range}) has the DNS servers and routes that DHCP names")
    settings.dns, settings.routes = named, routes - dumped | running
    sql, key = networks.sql, {"subnet_id": subnet.id}
    if named != servers:
        sql.delete("dnsnameservers", key)
        for order, address in enumerate(named):
            sql.insert("dnsnameservers", {**key, "address": address, "order": order})
    for destination, hop in sorted(running ^ dumped):
        write = sql.insert if (destination, hop) in running else sql.delete
        write("subnetroutes", {**key, "destination": destination, "nexthop": hop})


def _keep_stopped(work: Work, subnet: Subnet, why: str) -> None:
    work.keep_stopped(
        f"the DHCP hosts of network {subnet.network}: for subnet {subnet.id}, {why}", daemon="neutron-dhcp-agent"
    )
