"""Items about subnets."""

from collections.abc import Iterator

from rollcall.model.views import QueueItem, ScopeView
from rollcall.replica.ledger.world import World
from rollcall.replica.queries.queue.items import blocking, command, make_item


def subnet_items(world: World, scopes: dict[str, ScopeView]) -> Iterator[QueueItem]:
    for subnet in filter(None, map(world.topology.subnet, world.topology.subnet_names())):
        if subnet.contradicted:
            rows = sorted(world.state.map.reported_subnets[subnet.name])
            evidence = [f"network {row[1]}, range {row[2]}, registrar {row[4] or 'none'}" for row in rows]
            title = f"Agents describe subnet {subnet.name} differently"
            item = make_item(
                "subnet-conflict", subnet.name, title, evidence, [command("explain", "subnet", subnet.name)]
            )
            yield blocking(item, [scope for name in (f"subnet:{subnet.name}", "cloud") if (scope := scopes.get(name))])
