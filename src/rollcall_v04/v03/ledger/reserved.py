"""What jobs with an order in flight hold. It is derived from the jobs, so snapshots leave it out."""

from collections.abc import Iterable

from rollcall_v04.v03.ledger.state import Job
from rollcall_v04.v03.model.requests import Provision
from rollcall_v04.v03.model.tables import Key


class Reserved:
    def __init__(self, jobs: Iterable[Job]) -> None:
        self.addresses: dict[Key, str] = {}
        self.volumes: dict[str, set[str]] = {}
        self.hosts: dict[str, dict[str, Provision]] = {}
        for job in jobs:
            if job.orders:
                self.add(job)

    def add(self, job: Job) -> None:
        request = job.request
        self.addresses[request.subnet, job.ip] = request.vm
        self.volumes.setdefault(request.volume, set()).add(request.vm)
        self.hosts.setdefault(job.host, {})[request.vm] = request

    def remove(self, job: Job) -> None:
        request = job.request
        if not job.orders:
            return
        del self.addresses[request.subnet, job.ip], self.hosts[job.host][request.vm]
        self.volumes[request.volume].remove(request.vm)
        if not self.volumes[request.volume]:
            del self.volumes[request.volume]
