"""What each VM takes of its host, in placement."""

from collections import defaultdict
from collections.abc import Iterable

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.sql import NOW, Raw
from rollcall.openstack.repair.work import Server, Work

STANDARD_CLASSES = {"VCPU": 0, "MEMORY_MB": 1, "DISK_GB": 2}  # placement fixes these ids.


class Placement:
    def __init__(self, work: Work) -> None:
        database = work.databases.one("placement")
        self.sql = work.writer(database)
        self._ids = {provider.uuid: provider.id for provider in database.rows(schema.Provider)}
        nodes = (node for cell in work.databases.all("nova") for node in cell.rows(schema.ComputeNode))
        self._hosts = {self._ids.get(node.uuid) for node in nodes}
        self._providers: dict[str, set[str]] = defaultdict(set)
        self._owners: set[tuple[str, str]] = set()  # The projects and users that the script has made sure of.
        self._used: dict[tuple[str, int], str] = {}  # Of hypervisors, by consumer and class.
        for allocation in database.rows(schema.Allocation):
            self._providers[allocation.consumer_id].add(allocation.resource_provider_id)
            if allocation.resource_provider_id in self._hosts:
                self._used[allocation.consumer_id, int(allocation.resource_class_id)] = allocation.used

    def has(self, vm: str) -> bool:
        return bool(self._hosts_of(vm))

    def misfits(self, vm: Fact, extra_specs: Iterable[str]) -> dict[str, str]:
        """Return, by class, what the VM takes of its host where placement counts otherwise, as during a resize."""
        if not (self.has(vm["vm"]) and vm["flavor"]) or any(spec.startswith("resources") for spec in extra_specs):
            return {}
        is_pinned = "cputune/vcpupin" in vm["features"]  # Such cores are of another class.
        taken = {"MEMORY_MB": vm["ram_mb"]} | ({} if is_pinned else {"VCPU": vm["vcpus"]})
        return {kind: it for kind, it in taken.items() if self._used.get((vm["vm"], STANDARD_CLASSES[kind])) != it}

    def _hosts_of(self, consumer: str) -> list[str]:
        """Leaves out providers that are not hypervisors, such as shared storage and bandwidth."""
        return sorted(self._providers.get(consumer, set()) & self._hosts)

    def is_on(self, vm: str, provider: str) -> bool:
        return self._hosts_of(vm) == ([self._ids[provider]] if provider in self._ids else [])

    def put(self, server: Server, provider: str, resources: dict[str, int], *, resized: bool) -> None:
        vm = server.fact["vm"]
        before = self._hosts_of(vm)
        if len(before) == 1 and provider in self._ids and not resized:
            # A move keeps the amounts, and any classes that only the dump knows of.
            where = {"consumer_id": vm, "resource_provider_id": before[0]}
            self.sql.update("allocations", where, {"resource_provider_id": int(self._ids[provider])})
        elif provider in self._ids:
            if before:
                self.sql.delete("allocations", {"consumer_id": vm, "resource_provider_id": before})
            self._add_consumer(server)
            for kind, used in resources.items():
                place = {"resource_provider_id": int(self._ids[provider]), "resource_class_id": STANDARD_CLASSES[kind]}
                self.sql.insert("allocations", {"created_at": NOW, "consumer_id": vm, **place, "used": used})
        else:
            self.free(vm)

    def free(self, consumer: str) -> None:
        if consumer in self._providers:
            self.sql.delete("allocations", {"consumer_id": consumer})
            self.sql.delete("consumers", {"uuid": consumer})

    def _add_consumer(self, server: Server) -> None:
        owner: dict[str, Raw] = {}
        for table, column, value in (("projects", "project_id", server.project), ("users", "user_id", server.user)):
            if (table, value) not in self._owners:
                self._owners.add((table, value))
                self.sql.insert(table, {"created_at": NOW, "external_id": value}, unless={"external_id": value})
            owner[column] = self.sql.select(table, "id", {"external_id": value})
        key = {"uuid": server.fact["vm"]}
        self.sql.insert("consumers", {"created_at": NOW, **key, **owner, "generation": 1}, unless=key)
