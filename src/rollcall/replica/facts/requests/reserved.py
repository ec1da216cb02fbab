"""What granted jobs and reservations hold. It is derived from those, so snapshots leave it out.

A thing can have several holders only after a restore, if each history has given it to another.
"""

from typing import TypeVar

from rollcall.model.tables import Key
from rollcall.replica.facts.requests.state import Job, Requests, Reservation

K = TypeVar("K")
H = TypeVar("H")
Holder = Job | Reservation


class Reserved:
    def __init__(self, requests: Requests) -> None:
        self.addresses: dict[Key, list[Holder]] = {}
        self.subnets: dict[str, set[str]] = {}  # By address: where it is in `addresses`.
        self.volumes: dict[str, list[Holder]] = {}
        self.hosts: dict[str, list[Holder]] = {}
        self.for_vm: dict[str, list[Reservation]] = {}
        self.on_host: dict[str, list[Reservation]] = {}  # Unlike `hosts`, with those that hold no room.
        self.kept_by: dict[str, list[Reservation]] = {}  # By each further keeper.
        self.unsaved: set[str] = set()  # The requests whose copies are still awaited.
        for job in requests.jobs.values():
            if job.orders:
                self.add(job)
        for reservation in requests.reservations.values():
            self.add(reservation)

    def copies_on(self, host: str) -> list[Reservation]:
        return self.on_host.get(host, []) + self.kept_by.get(host, [])

    def add(self, holder: Holder) -> None:
        for subnet, ip in holder.addresses:
            self.addresses.setdefault((subnet, ip), []).append(holder)
            self.subnets.setdefault(ip, set()).add(subnet)
        for volume in holder.volume_ids:
            self.volumes.setdefault(volume, []).append(holder)
        if isinstance(holder, Job) or not holder.built:
            self.hosts.setdefault(holder.host, []).append(holder)
        if isinstance(holder, Reservation):
            self.for_vm.setdefault(holder.request.vm, []).append(holder)
            self.on_host.setdefault(holder.host, []).append(holder)
            for keeper in holder.keepers:
                self.kept_by.setdefault(keeper, []).append(holder)
            if not holder.is_noted:
                self.unsaved.add(holder.request.request)

    def remove(self, holder: Holder) -> None:
        """Frees what the holder holds, if it was added. Do this before changing what it holds."""
        for subnet, ip in holder.addresses:
            _take(self.addresses, (subnet, ip), holder)
            if kept := {name for name in self.subnets.pop(ip, ()) if (name, ip) in self.addresses}:
                self.subnets[ip] = kept
        for volume in holder.volume_ids:
            _take(self.volumes, volume, holder)
        _take(self.hosts, holder.host, holder)
        if isinstance(holder, Reservation):
            _take(self.for_vm, holder.request.vm, holder)
            _take(self.on_host, holder.host, holder)
            for keeper in holder.keepers:
                _take(self.kept_by, keeper, holder)
            self.unsaved.discard(holder.request.request)


def _take(holders: dict[K, list[H]], key: K, holder: H) -> None:
    if others := [each for each in holders.pop(key, ()) if each is not holder]:
        holders[key] = others
