"""What a hard reboot would build from nova's records, set against each VM's domain."""

from collections import defaultdict
from collections.abc import Iterator

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.backup.openstack.repair.evidence import Evidence, Fact
from rollcall.backup.openstack.repair.understood import NOT_ITS_DISKS

_POWERED_OFF = ("stopped", "suspended", "shelved", "shelved_offloaded", "soft-delete")


class _Card(msgspec.Struct):
    address: str


def unlike_their_domains(evidence: Evidence, cell: Database) -> Iterator[tuple[schema.Instance, list[str]]]:
    caches = {row.instance_uuid: row.network_info for row in cell.current(schema.InfoCache)}
    mapped, attached = defaultdict(set), defaultdict(set)
    for device in cell.current(schema.BlockDevice):
        if device.volume_id:
            mapped[device.instance_uuid].add(device.volume_id)
    for each in evidence.attachments:
        if each.reported and NOT_ITS_DISKS.isdisjoint(each["features"].split()):
            attached[each["vm"]].add(each["volume"])
    for row in cell.current(schema.Instance):
        vm = evidence.vms.get(row.uuid, Fact())
        if vm["state"] == "unknown" and row.host:
            yield row, [f"its domain cannot be read ({vm['reason']})"]
        if not vm.live:
            continue
        macs = {port["mac"] for port in evidence.ports_by_vm.get(row.uuid, ()) if not port.is_subport}
        cards = {card.address.lower() for card in msgspec.json.decode(caches.get(row.uuid) or "[]", type=list[_Card])}
        compared = {
            "host": (evidence.hosts.get(vm["host"], Fact())["openstack_host"] or vm["host"], row.host),
            "power": (_power(vm["power"] == "stopped"), _power(row.vm_state in _POWERED_OFF or row.power_state == "4")),
            "size": (f"{vm['vcpus']} vCPUs and {vm['ram_mb']} MiB", f"{row.vcpus} vCPUs and {row.memory_mb} MiB"),
            "cards": (" ".join(sorted(macs)), " ".join(sorted(cards))),
            "volumes": (" ".join(sorted(attached[row.uuid])), " ".join(sorted(mapped[row.uuid]))),
        }
        unlike = [(what, runs or "none", built or "none") for what, (runs, built) in compared.items() if runs != built]
        if unlike:
            yield row, [f"{what}: {runs} in its domain, and {built} in nova" for what, runs, built in unlike]


def _power(is_off: bool) -> str:
    return "off" if is_off else "on"
