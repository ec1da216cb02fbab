"""What a host may yet do that has no record of the orders which a lost history gave it.

See journal/bugs/every-record-of-a-step-is-lost.md.
"""

from collections.abc import Iterator

from rollcall.model.commands import command
from rollcall.model.made_up import attribute
from rollcall.model.rows import may_hide_clients
from rollcall.replica.facts.fleet.catalogue import Subnet
from rollcall.replica.rules.world import World


def _creators(world: World) -> Iterator[str]:
    """A script may have queued the order, but libvirt's create ends with its program."""
    for name in sorted(world.state.history.forgetful):
        host = world.topology.hosts.get(name)
        if host and host.kind in ("hypervisor", "") and attribute(host.row, "migrations") != "overlap":
            yield name


def creator(world: World) -> str:
    """Returns a host that may yet create a VM by a forgotten order, or an empty text."""
    return next(_creators(world), "")


def against_volume(world: World, node: str, volume: str) -> str:
    """Returns a host whose forgotten order may yet change who has the volume, or an empty text.

    Its node may yet export or unexport it. An export comes before any create, but not every node shows it.
    """
    if node in world.state.history.forgetful:
        return node
    rows = (claim.row for claim in world.claims.current("volumes", (volume,)))
    return host if (host := creator(world)) and any(map(may_hide_clients, rows)) else ""


def against_subnet(world: World, subnet: Subnet) -> str:
    """Returns a host whose forgotten order may yet take an address of the subnet, or an empty text.

    Its registrar may yet bind or unbind any address. With none, no binding holds the address of a create.
    """
    if subnet.registrar and subnet.registrar not in world.topology.map.retired:
        return subnet.registrar if subnet.registrar in world.state.history.forgetful else ""
    if not creator(world):
        return ""
    members = world.cover.members(subnet)
    reach = world.state.history.forgetful.intersection(world.topology.hosts if members is None else members)
    return next((name for name in _creators(world) if name in reach), "")


def objection(host: str, deed: str) -> str:
    return f"{doubt(host, deed)}. {remedy(host)}"


def doubt(host: str, deed: str) -> str:
    return f"{host} lost its agent's memory around a restart of every replica, so a forgotten step may yet {deed}"


def remedy(host: str) -> str:
    return f"Once you know that nothing is queued there, run `{command('abandon', host)}`"
