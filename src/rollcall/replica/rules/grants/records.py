"""What follows from a binding or an export that may yet be made or removed."""

from rollcall.model.commands import command
from rollcall.model.pending import Pending
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.grants import holders
from rollcall.replica.rules.world import World


def against_address(world: World, subnet: Subnet, ip: str, port: str) -> Pending | None:
    """Returns a pending action that would bind the address to another port, or take it from this one."""
    for each in pending.on_records(world, "ips"):
        is_harmless = each.action == "bind" and each.row[2] == port
        if each.resource == ip and not is_harmless and holders.may_be_kin(world, subnet, each.row[0]):
            return each
    return None


def against_volume(world: World, volume: str, host: str, actions: tuple[str, ...]) -> Pending | None:
    """Returns a pending action that would serve the volume to another client, or no longer to this host.

    With no host, any may be chosen.
    """
    for each in pending.on_records(world, "exports"):
        if each.action in actions and each.resource in world.claims.names.all(volume):
            _, node, client, _ = each.row
            is_served = client in (host, node) or host in world.topology.hosts_named(client)  # A node stands for all.
            if not host or is_served == (each.action == "unexport"):
                return each
    return None


def describe(action: Pending, host: str) -> str:
    row, link = action.row, "to" if action.action in ("bind", "export") else "from"
    what = {
        "vms": f"VM {row[0]}",
        "ports": f"port {row[0]}",
        "ips": f"{row[1]} {link} port {row[2]}",
        "attachments": f"volume {row[0]} from VM {row[1]}",
        "exports": f"volume {row[0]} {link} {row[2]}",
    }
    return f"{host} may yet {action.action} {what[action.table]}"


def objection(action: Pending) -> str:
    return describe(action, action.row[3 if action.table == "ips" else 1])


def remedy(action: Pending) -> str:
    return f"Choose another. Once you know that it will not, run `{command('abandon', action.name)}`."


def uncertain(world: World) -> list[str]:
    """Returns, in words, every change that may yet come of any action but a create."""
    found = ((each, source.host) for source in pending.sources(world) for each in pending.of(world, source))
    return sorted({describe(each, host) for each, host in found if each.action != "create"})
