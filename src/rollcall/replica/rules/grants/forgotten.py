"""What a host may yet do that has no record of the orders which a lost history gave it.

See journal/bugs/every-record-of-a-step-is-lost.md.
"""

from collections.abc import Iterable

from rollcall.model.commands import command
from rollcall.model.made_up import attribute
from rollcall.model.rows import may_hide_clients
from rollcall.replica.rules.grants.proofs import Obstacle, Served
from rollcall.replica.rules.world import World


def creator(world: World) -> str:
    """One that may yet create a VM. A script may have queued the order, but libvirt's create ends with its program."""
    for name in sorted(world.state.gaps.forgetful):
        host = world.topology.hosts.get(name)
        if host and host.kind in ("hypervisor", "") and attribute(host.row, "migrations") != "overlap":
            return name
    return ""


def against_volumes(world: World, volumes: Iterable[Served]) -> Obstacle | None:
    """Its node may yet export or unexport one. An export comes before any create, but not every node shows it."""
    for node, volume, _ in volumes if world.state.gaps.forgetful else ():
        is_hidden = any(may_hide_clients(claim.row) for claim in world.claims.current("volumes", (volume,)))
        if host := node if node in world.state.gaps.forgetful else creator(world) * is_hidden:
            return Obstacle("volume-unknown", _doubt(host, f"change who has volume {volume}"), f"{_remedy(host)}.")
    return None


def objection(host: str, deed: str) -> str:
    return f"{_doubt(host, deed)}. {_remedy(host)}"


def _doubt(host: str, deed: str) -> str:
    return f"{host} lost its agent's memory around a restart of every replica, so a forgotten step may yet {deed}"


def _remedy(host: str) -> str:
    return f"Once you know that nothing is queued there, run `{command('abandon', host)}`"
