"""What jobs with an order in flight hold. It is derived from the jobs, so snapshots leave it out."""

from collections.abc import Iterable

from rollcall.model.requests import Provision
from rollcall.model.tables import Key
from rollcall.replica.facts.requests.state import Job


class Reserved:
    def __init__(self, jobs: Iterable[Job]) -> None:
        self.addresses: dict[Key, str] = {}
        self.subnets: dict[str, set[str]] = {}  # By address: where it is in `addresses`.
        self.volumes: dict[str, set[str]] = {}
        self.hosts: dict[str, dict[str, Provision]] = {}
        for job in jobs:
            if job.orders:
                self.add(job)

    def add(self, job: Job) -> None:
        request = job.request
        for subnet in (request.subnet, *job.bound_in):
            self.addresses[subnet, job.ip] = request.vm
            self.subnets.setdefault(job.ip, set()).add(subnet)
        for volume in job.volume_ids or [request.volume]:
            self.volumes.setdefault(volume, set()).add(request.vm)
        self.hosts.setdefault(job.host, {})[request.vm] = request

    def remove(self, job: Job) -> None:
        request = job.request
        if not job.orders:
            return
        del self.hosts[job.host][request.vm]
        for subnet in (request.subnet, *job.bound_in):
            del self.addresses[subnet, job.ip]
            _take(self.subnets, job.ip, subnet)
        for volume in job.volume_ids or [request.volume]:
            _take(self.volumes, volume, request.vm)


def _take(sets: dict[str, set[str]], key: str, member: str) -> None:
    sets[key].remove(member)
    if not sets[key]:
        del sets[key]
