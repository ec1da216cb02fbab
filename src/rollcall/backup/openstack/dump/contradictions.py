"""Whether the dumps' tables agree. A dump that leaves out rows ends as usual, but the other rows still name them.

Real databases disagree a little too. So each kind of reference may lack a share of what it names.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Databases
from rollcall.model.errors import BadInput

RACES = 0.01  # Where a foreign key binds two tables, only a change while they were being dumped parts them.
LEAKS = 0.5  # Between services nothing does, and what failed operations leave behind piles up for years.
FEWEST = 3  # In a small cloud, one or two leftovers are a large share.


class _Reference(NamedTuple):
    source: str
    target: str
    named: int
    missing: set[str]
    share: float  # Of `named`, which may be missing.

    def __str__(self) -> str:
        return (
            f"{self.target} lacks {len(self.missing):,} of the {self.named:,} ids in {self.source}, "
            f"such as {min(self.missing)[:64]}"
        )


def check_agreement(databases: Databases, *, unchecked: bool) -> list[str]:
    """Returns a note for each disagreement that is let pass."""
    dangling = [reference for reference in _references(databases) if reference.missing]
    broken = [each for each in dangling if len(each.missing) > each.share * each.named]
    if not unchecked and len(set[str]().union(*(each.missing for each in broken))) >= FEWEST:
        raise BadInput(
            "the dumps' tables contradict each other, so rows were left out, or they are from different times",
            evidence=list(map(str, broken)),
            next_step="Give whole dumps of one time. Or add --unchecked: what they lack is then not held back.",
        )
    return [f"{reference}." for reference in dangling]


def _references(databases: Databases) -> Iterator[_Reference]:
    cells, apis = databases.all("nova"), databases.all("nova_api")
    neutron, cinder = databases.one("neutron"), databases.one("cinder")
    vms = {vm for cell in cells for vm in cell.column(schema.Instance, "uuid")}
    devices = [device for cell in cells for device in cell.current(schema.BlockDevice)]
    volumes = set(cinder.column(schema.Volume, "id"))
    ports, subnets = set(neutron.column(schema.Port, "id")), set(neutron.column(schema.Subnet, "id"))

    yield _refer("ipallocations", neutron.column(schema.IpAllocation, "port_id"), "ports", ports, RACES)
    yield _refer("ipallocationpools", neutron.column(schema.Pool, "subnet_id"), "subnets", subnets, RACES)
    attached = (row.volume_id for row in cinder.current(schema.Attachment))
    yield _refer("volume_attachment", attached, "volumes", volumes, RACES)
    yield _refer("block_device_mapping", (row.instance_uuid for row in devices), "instances", vms, RACES)
    if not cells:
        return
    if cinder.name:
        yield _refer("block_device_mapping", (row.volume_id for row in devices), "volumes", volumes, LEAKS)
    plugged = {port.device_id for port in neutron.rows(schema.Port) if port.device_owner.startswith("compute:")}
    placed = {vm.uuid for cell in cells for vm in cell.current(schema.Instance) if vm.host}
    if ports:
        yield _refer("instances", placed, "ports", set(neutron.column(schema.Port, "device_id")), LEAKS)
    if not apis:
        yield _refer("ports", plugged, "instances", vms, LEAKS)
        return
    mappings = [row for api in apis for row in api.rows(schema.InstanceMapping)]
    yield _refer("instances", placed, "instance_mappings", {row.instance_uuid for row in mappings}, LEAKS)
    # Stale mappings and leaked ports may each outnumber the VMs, but are seldom of the same ones.
    mapped = {row.instance_uuid for row in mappings if row.cell_id and row.queued_for_delete != "1"}
    yield _refer("both ports and instance_mappings", plugged & mapped, "instances", vms, RACES)


def _refer(source: str, ids: Iterable[str], target: str, present: set[str], share: float) -> _Reference:
    named = set(ids) - {""}
    return _Reference(source, target, len(named), named - present, share)
