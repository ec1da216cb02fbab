"""Items about subnets."""

from collections.abc import Iterator

from rollcall.model.request_ids import OUR_PORT
from rollcall.model.tables import ANY_SUBNET, COLUMNS, KINDS
from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.queries.queue.items import blocking, command, make_item, some
from rollcall.replica.queries.scopes import awaiting_seal
from rollcall.replica.rules.addresses import crossings
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.world import World

_ORPHAN_ADVICE = [
    "Best is to have another agent serve them as their registrar: this item then clears by itself.",
    "`seal` has the store give out their addresses without binding them anywhere.",
]
_UNFILTERED_ADVICE = [
    "Such a guest may have an address that no machine shows: one set by hand, or given by the old controller.",
    "`seal` is your word that none has, and that only this store gives out addresses.",
    "First add any that you know of to the backup's ips.csv, and load that with `rebuild --replace-backup`.",
]
_WITNESS_ADVICE = [
    "Its VM may be stopped, or the port cut off or unfiltered. This clears once a firewall or OVN shows each one.",
    "Or run a `dnsmasq` or `ovn` agent for those subnets.",
    'If such an agent lists every guest\'s addresses, set `unlisted_addresses = "witnessed"` on the hypervisors.',
]
_MOST_REGISTRARS_APART = 3  # A site has many.
_MOST_NAMED = 20  # In a command.


def _unfiltered_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    """Those that lack more than a seal come up once that is mended."""
    proven = ((subnet.name, checks.cover_proof(world, subnet)) for subnet in awaiting_seal(world))
    if names := [name for name, proof in proven if isinstance(proof, str) or proof.call != ()]:
        hosts = sorted({host for each in world.topology.unfiltered.by_owner.values() for host in each})
        title = f"Subnets in which a guest has a port with no address filter: {len(names):,}"
        evidence = [f"Nothing can be provisioned in {some(names)}.", f"Hosts with such ports: {some(hosts)}."]
        seal = command("seal", *names) if len(names) <= _MOST_NAMED else command("seal", "--all")
        item = make_item("unfiltered", "", title, evidence + _UNFILTERED_ADVICE, [seal])
        held = ("cloud", *(f"subnet:{name}" for name in names))
        yield blocking(item, [scopes[name] for name in held if name in scopes])


def _witness_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    """While a host is silent, that one may be the witness."""
    topology = world.topology
    if not topology.needs_witness or world.cover.anywhere(*KINDS).missing:
        return
    if names := [name for name in topology.subnet_names() if world.cover.lacks_witness(topology.subnet(name))]:
        hosts = {host for name in names for host in world.cover.reach(topology.subnet(name)).missing}
        ports = sorted(topology.needs_witness.items(), key=lambda each: (each[0] not in hosts, each))
        title = f"Subnets whose addresses no agent lists, while a port may have gained one: {len(names):,}"
        evidence = [f"Nothing can be provisioned in {some(names)}."]
        evidence += [f"{host} cannot see all the addresses of port {port[:100]}." for host, port in ports[:5]]
        item = make_item(
            "needs-witness", "", title, evidence + _WITNESS_ADVICE, [command("explain", "port", ports[0][1])]
        )
        held = ("cloud", *(f"subnet:{name}" for name in names))
        yield blocking(item, [scopes[name] for name in held if name in scopes])


def _lost_items(world: World) -> Iterator[QueueItem]:
    """A store has given out addresses in a subnet that nothing describes. While a host is silent, that one may."""
    claims, names = world.claims, world.spaces.named() if world.cover.reach(None).whole() else ()
    for name in sorted(name for name in names if name != ANY_SUBNET and not world.topology.subnet(name)):
        ports, _ = claims.columns.values("ips", COLUMNS["ips"].index("port"), crossings.rows_in(claims, [name]))
        if not (port := min(filter(OUR_PORT.fullmatch, ports), default="")):
            continue
        network = next((each.row.network for each in claims.find("ports", (port,))), "") or "NETWORK"
        ip = min(each.row.ip for each in claims.children_of("ips", port) if each.row.subnet == name)
        evidence = [
            f"Rollcall gave out {ip} in it, so it was probably added in a history that is lost.",
            "Add it again with the range, racks, gateway and pools that it had.",
        ]
        add = command("subnet", "add", name, "--network", network, "--cidr", "RANGE")
        yield make_item("lost-subnet", name, f"Subnet {name} is in use, but nothing describes it", evidence, [add])


def subnet_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    if world.state.reports_count:
        yield from (*_unfiltered_items(world, scopes), *_witness_items(world, scopes), *_lost_items(world))
    orphans: dict[str, list[str]] = {}
    for subnet in filter(None, map(world.topology.subnet, world.topology.subnet_names())):
        if subnet.registrar in world.state.map.retired and subnet.name not in world.state.operator.sealed:
            orphans.setdefault(subnet.registrar, []).append(subnet.name)
        if subnet.contradicted:
            rows = sorted(world.state.map.reported_subnets[subnet.name])
            evidence = [f"network {row.network}, range {row.cidr}, registrar {row.registrar or 'none'}" for row in rows]
            title = f"Agents describe subnet {subnet.name} differently"
            item = make_item(
                "subnet-conflict", subnet.name, title, evidence, [command("explain", "subnet", subnet.name)]
            )
            yield blocking(item, [scope for name in (f"subnet:{subnet.name}", "cloud") if (scope := scopes.get(name))])
    if len(orphans) > _MOST_REGISTRARS_APART:
        orphans = {"": sorted(name for names in orphans.values() for name in names)}
    for registrar, names in orphans.items():
        title = f"Subnets that have lost their {f'registrar {registrar}'.strip()}, which is retired: {len(names):,}"
        evidence = [f"Nothing can be provisioned in {some(names)}.", *_ORPHAN_ADVICE]
        item = make_item("retired-registrar", registrar, title, evidence, [command("seal", *names)])
        yield blocking(item, [scope for name in names if (scope := scopes.get(f"subnet:{name}"))])
