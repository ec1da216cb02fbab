"""From a VM to what it has, and back. Every step is a lookup in an index."""

from rollcall.model.requests import Ref
from rollcall.model.tables import Key, Row, row_key
from rollcall.model.views import Reading
from rollcall.replica.columns.shelves import PARENT_COLUMN
from rollcall.replica.queries import readings
from rollcall.replica.rules.addresses import unseen
from rollcall.replica.rules.world import World


def of(world: World, reading: Reading) -> list[Ref]:
    return _parts(world, reading.id) if reading.kind == "vm" else owners(world, reading)


def _parts(world: World, vm: str) -> list[Ref]:
    """What agents report of it. If none reports the VM, what the backup gives it. The many addresses go last."""
    reported = bool(world.claims.current("vms", (vm,)))

    def children(table: str, parent: str) -> list[Key]:
        if not reported:
            return [row_key(table, row) for row in world.backup.children(table, parent)]
        claims = world.claims.children_of(table, parent)
        rows = [claim.row for claim in claims if not claim.ending]
        if table == "ips" and any(
            unseen.hides_addresses(port.row) for port in world.claims.current("ports", (parent,))
        ):
            rows += world.backup.children(table, parent)
        return sorted({row_key(table, row) for row in rows})

    ports = children("ports", vm)
    refs = [Ref(kind="volume", id=volume) for volume, _ in children("attachments", vm)]
    refs += [readings.ref_of("ports", key) for key in ports]
    return refs + [readings.ref_of("ips", key) for (port,) in ports for key in children("ips", port)]


def owners(world: World, reading: Reading) -> list[Ref]:
    """The VMs that have this address, port, volume or attachment. In a conflict, those of every side."""

    def parents(table: str, key: Key) -> set[str]:
        rows: list[Row] = [claim.row for claim in world.claims.current(table, key)]
        # A volume that no agent has attached is simply free, whatever the backup says.
        if not rows and not (reading.kind == "volume" and reading.state == "live"):
            rows = world.backup.find(table, key)
        return {row[PARENT_COLUMN[table]] for row in rows}

    if reading.state == "absent":
        return []
    if reading.kind == "ip":
        vms = {vm for port in parents("ips", (reading.within, reading.id)) for vm in parents("ports", (port,))}
    elif reading.kind in ("port", "volume"):
        vms = parents("ports" if reading.kind == "port" else "attachments", (reading.id,))
    else:
        vms = {reading.id} if reading.kind == "attachment" else set()
    return [Ref(kind="vm", id=vm) for vm in sorted(vms) if vm]
