"""nova's hypervisors: which agent speaks for each, and which must take no new VM."""

from dataclasses import dataclass
from itertools import filterfalse

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import LIBVIRT_TYPES
from rollcall.backup.openstack.dump.databases import Database
from rollcall.backup.openstack.repair.evidence import Fact
from rollcall.backup.openstack.repair.work import REASON, Topic, Work

# No later repair lifts this one: it could not tell whether the VM's record has been mended.
CROWDED = "Withheld by Rollcall: a VM here may hold cores, pages or cards that nova does not count"


@dataclass(frozen=True, slots=True)
class Hypervisor:
    host: str
    node: str
    provider: str  # Its UUID in placement. Empty for a host that is newer than the dump.
    cell: Database | None


class Hypervisors:
    def __init__(self, work: Work) -> None:
        self.work = work
        cells = work.databases.all("nova")
        self._known = {
            node.host: Hypervisor(node.host, node.hypervisor_hostname, node.uuid, cell)
            for cell in cells
            for node in cell.current(schema.ComputeNode)
        }
        self._by_node = {hypervisor.node: hypervisor for hypervisor in self._known.values()}
        used = {hypervisor.cell for hypervisor in self._known.values()}
        self._only_cell = used.pop() if len(used) == 1 else None
        self._facts = {self.of(agent).host: fact for agent, fact in work.evidence.hosts.items()}
        nodes = (node for cell in cells for node in cell.current(schema.ComputeNode))
        with_domains = {node.host for node in nodes if node.hypervisor_type in LIBVIRT_TYPES}
        work.evidence.left_out = sorted(filterfalse(self.is_in_sight, with_domains))
        self.retired = sorted(host for host in with_domains if self.state(host) == "absent")

    def of(self, agent: str) -> Hypervisor:
        fact = self.work.evidence.hosts.get(agent, Fact())
        known = self._known.get(fact["openstack_host"]) or self._known.get(agent) or self._by_node.get(fact["node"])
        return known or Hypervisor(agent, fact["node"] or agent, "", self._only_cell)

    def state(self, host: str) -> str:
        """Of a host as OpenStack names it. Empty if the store has not heard of it."""
        return self._facts.get(host, Fact())["state"]

    def is_in_sight(self, host: str) -> bool:
        """Whether an agent was meant to see it. A witness may name a host that was left out on purpose."""
        fact = self._facts.get(host, Fact())
        return bool(fact["kind"]) or fact["source"].startswith(("agent", "backup", "operator"))

    def repair(self) -> None:
        for cell in self.work.databases.all("nova"):
            for service in cell.current(schema.Service):
                if service.binary == "nova-compute":
                    self._repair_service(cell, service)
        for host, fact in self._facts.items():
            if fact["kind"] == "hypervisor" and not fact.absent and host not in self._known:
                self.work.note(
                    Topic.LOST,
                    f"Hypervisor {host} is not in the dump. Once its nova-compute has registered, run "
                    "`nova-manage cell_v2 discover_hosts` and `nova-manage placement heal_allocations`.",
                )

    def _repair_service(self, cell: Database, service: schema.Service) -> None:
        where = {"host": service.host, "binary": service.binary, "deleted": "0"}
        state = self.state(service.host)
        # libvirt's driver lifts its own AUTO marks, so they would not hold. An operator's mark stays as it is.
        is_enabled = service.disabled != "1" or service.disabled_reason.startswith("AUTO:")
        if service.host in self.work.crowded and (is_enabled or service.disabled_reason == REASON):
            self.work.change(Topic.DISABLED, f"{service.host} ({self.work.crowded[service.host]})")
            self.work.writer(cell).update("services", where, {"disabled": 1, "disabled_reason": CROWDED})
        elif state == "unknown" and (is_enabled or service.disabled_reason == REASON):
            self.work.change(Topic.DISABLED, service.host)
            self.work.writer(cell).update("services", where, {"disabled": 1, "disabled_reason": REASON})
        elif state == "live" and service.disabled_reason == REASON:
            self.work.change(Topic.LIFTED, f"host {service.host}")
            self.work.writer(cell).update("services", where, {"disabled": 0, "disabled_reason": None})
