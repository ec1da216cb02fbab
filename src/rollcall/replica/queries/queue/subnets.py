"""Items about subnets."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.queries.queue.items import blocking, command, make_item, some
from rollcall.replica.rules.world import World

_ORPHAN_ADVICE = [
    "Best is to have another agent serve them as their registrar: this item then clears by itself.",
    "`seal` has the store give out their addresses without binding them anywhere.",
]


def subnet_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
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
    for registrar, names in orphans.items():
        title = f"Subnets that have lost their registrar {registrar}, which is retired: {len(names):,}"
        evidence = [f"Nothing can be provisioned in {some(names)}.", *_ORPHAN_ADVICE]
        item = make_item("retired-registrar", registrar, title, evidence, [command("seal", *names)])
        yield blocking(item, [scope for name in names if (scope := scopes.get(f"subnet:{name}"))])
