"""Awkward things that a real cloud can hold, each added to an ordinary estate. `size` 1 is a bad but usual case."""

import dataclasses
import ipaddress
from collections import defaultdict
from collections.abc import Callable
from itertools import cycle

from benchmarks.store_share import Share
from rollcall.model import blocks
from rollcall.model.tables import COLUMNS, Tables, make_row

SUBNET = {"subnet": "awkward", "network": "awkward", "cidr": "100.64.0.0/10"}


def _address(number: int) -> str:
    return str(ipaddress.ip_address("100.64.0.2") + number)


class Estate:
    def __init__(self, share: Share) -> None:
        self._share, self._silent = share, set[str]()
        listed = [row for row in blocks.decode(share.backup.blocks[:3])["hosts"] if row[0] in share.reports]
        self.racks = {row[0]: row[2] for row in listed}
        self.hypervisors = [row[0] for row in listed if row[1] == "hypervisor"]
        self.storage = next(row[0] for row in listed if row[1] == "storage")
        self._live: dict[str, Tables] = defaultdict(lambda: defaultdict(list))
        self._listed: Tables = defaultdict(list)
        self.add("subnets", live=False, **SUBNET)

    def add(self, table: str, *, live: bool = True, listed: bool = True, **fields: str) -> None:
        row = make_row(table, fields)
        if live:
            self._live[row[COLUMNS[table].index("host")]][table].append(row)
        if listed:
            self._listed[table].append(row)

    def vm(
        self, vm: str, host: str, ips: list[str], power: str = "running", subnet: str = "awkward", **on: bool
    ) -> None:
        """With a port for each address."""
        self.add("vms", vm=vm, host=host, name=vm, project="awkward", vcpus="1", ram_mb="1", power=power, **on)
        for number, ip in enumerate(ips):
            self.add("ports", port=f"{vm}-{number}", host=host, vm=vm, **on)
            self.add("ips", subnet=subnet, ip=ip, port=f"{vm}-{number}", host=host, **on)

    def spread(self, count: int) -> list[tuple[int, str]]:
        return list(zip(range(count), cycle(self.hypervisors)))

    def silence(self, racks: set[str]) -> None:
        self._silent.update(host for host, rack in self.racks.items() if rack in racks)

    def share(self) -> Share:
        share = self._share
        reports = {h: own + blocks.encode(self._live[h]) for h, own in share.reports.items() if h not in self._silent}
        backup = dataclasses.replace(share.backup, blocks=share.backup.blocks + blocks.encode(self._listed))
        return Share(reports, backup, share.expected)


def stale_copies(estate: Estate, size: int) -> None:
    """Evacuated hosts came back with stopped copies of 3,000 VMs."""
    for number, host in estate.spread(3000 * size):
        estate.vm(f"awkward-{number}", host, [_address(number)])
        other = estate.hypervisors[(number + 1) % len(estate.hypervisors)]
        estate.vm(f"awkward-{number}", other, [_address(number)], "stopped", listed=False)


def template(estate: Estate, size: int) -> None:
    """400 hosts were installed from an image that defines a VM."""
    for number, host in estate.spread(min(400 * size, len(estate.hypervisors))):
        estate.vm("awkward-0", host, [_address(0)], "stopped", listed=not number)


def static_address(estate: Estate, size: int) -> None:
    """2,000 VMs came up with one address."""
    for number, host in estate.spread(2000 * size):
        estate.vm(f"awkward-{number}", host, [_address(0)], listed=not number)


def shared_disk(estate: Estate, size: int) -> None:
    """1,000 VMs shared one volume. A third are gone since the backup, and their exports are not."""
    estate.add("volumes", volume="awkward", host=estate.storage, multiattach="true")
    for number, host in estate.spread(1000 * size):
        estate.vm(f"awkward-{number}", host, [_address(number)], live=bool(number % 3 or not number))
        estate.add("attachments", volume="awkward", vm=f"awkward-{number}", host=host, live=bool(number % 3))
    for host in {host for _, host in estate.spread(1000 * size)}:
        estate.add("exports", volume="awkward", host=estate.storage, client=host, listed=False)


def dead_tenants(estate: Estate, size: int) -> None:
    """5,000 tenants are gone since the backup, each with a VM and a subnet that has a gateway."""
    estate.vm("awkward-0", estate.hypervisors[0], [_address(0)])
    for number, host in estate.spread(5000 * size):
        name = f"tenant-{number}"
        estate.add("subnets", subnet=name, network=name, cidr="192.168.0.0/28", gateway_ip="192.168.0.1", live=False)
        estate.vm(name, host, ["192.168.0.2"], subnet=name, live=False)


def router(estate: Estate, size: int) -> None:
    """One VM has 1,000 ports."""
    estate.vm("awkward-0", estate.hypervisors[0], list(map(_address, range(1000 * size))))


def lost_hall(estate: Estate, size: int) -> None:
    """7% of the racks are dark."""
    estate.vm("awkward-0", estate.hypervisors[0], [_address(0)])
    racks = sorted({estate.racks[host] for host in estate.hypervisors} - {estate.racks[estate.hypervisors[0]]})
    estate.silence(set(racks[: max(1, len(racks) * 7 * size // 100)]))


SHAPES: dict[str, Callable[[Estate, int], None]] = {
    shape.__name__.replace("_", "-"): shape
    for shape in (stale_copies, template, static_address, shared_disk, dead_tenants, router, lost_hall)
}
