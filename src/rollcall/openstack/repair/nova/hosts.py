"""nova's hypervisors: which agent speaks for each, and which must take no new VM."""

from dataclasses import dataclass
from itertools import filterfalse

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.conversion import LIBVIRT_TYPES
from rollcall.backup.openstack.dump.databases import Database
from rollcall.openstack.repair.entries import lost, withheld
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.nova.instances import NEW
from rollcall.openstack.repair.sql import NOW
from rollcall.openstack.repair.work import REASON, Topic, Work, derived_id

# No later repair lifts this one: it could not tell whether the VM's record has been mended.
CROWDED = "Withheld by Rollcall: a VM here may hold cores, pages or cards that nova does not count"
NEWER = "Withheld by Rollcall: run `nova-manage placement heal_allocations` before enabling it"
UNTIL_IT_PASSES = "Held by Rollcall until it has passed the hand-back"  # Only a hand-back sets and lifts this.
# The columns of a compute node that may not be null, and that nova-compute fills in.
_MEASURED = ("vcpus", "memory_mb", "local_gb", "vcpus_used", "memory_mb_used", "local_gb_used", "hypervisor_version")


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
        self._cells_on: dict[str, set[Database | None]] = {}  # By message bus. Each cell has its own.
        self._facts = {self.of(agent).host: fact for agent, fact in work.evidence.hosts.items()}
        for host, fact in self._facts.items():
            if host in self._known and (bus := fact.as_reported("message_bus")):
                self._cells_on.setdefault(bus, set()).add(self._known[host].cell)
        nodes = (node for cell in cells for node in cell.current(schema.ComputeNode))
        with_domains = {node.host for node in nodes if node.hypervisor_type in LIBVIRT_TYPES}
        self._foreign = self._known.keys() - with_domains  # An agent there has another role, and sees no instance.
        work.evidence.left_out = sorted(filterfalse(self.is_in_sight, with_domains))
        self.retired = sorted(host for host in with_domains if self.state(host) == "absent")
        self.still_held = {  # No hand-back has passed these since the last repair.
            service.host
            for cell in cells
            if (held := set(cell.column(schema.HeldService, "id")))
            for service in cell.current(schema.Service)
            if service.id in held
        }

    def of(self, agent: str) -> Hypervisor:
        fact = self.work.evidence.hosts.get(agent, Fact())
        known = self._known.get(fact["openstack_host"]) or self._known.get(agent) or self._by_node.get(fact["node"])
        return known or Hypervisor(agent, fact["node"] or agent, "", self._cell_of_newer(fact))

    def _cell_of_newer(self, host: Fact) -> Database | None:
        cells = self._cells_on.get(host.as_reported("message_bus"), ())
        return next(iter(cells)) if len(cells) == 1 else self._only_cell

    def state(self, host: str) -> str:
        """Of a host as OpenStack names it. Empty if the store has not heard of it."""
        return self._facts.get(host, Fact())["state"]

    def is_in_sight(self, host: str) -> bool:
        """Whether an agent was meant to see it. A witness may name a host that was left out on purpose."""
        fact = self._facts.get(host, Fact())
        is_known = bool(fact["kind"]) or fact["source"].startswith(("agent", "backup", "operator"))
        return is_known and host not in self._foreign

    def repair(self, cell_ids: dict[Database, int]) -> None:
        for cell in self.work.databases.all("nova"):
            for service in cell.current(schema.Service):
                if service.binary == "nova-compute":
                    self._repair_service(cell, service)
        for host, fact in self._facts.items():
            if fact["kind"] == "hypervisor" and not fact.absent and host not in self._known:
                self._add(self.of(fact["host"]), fact, cell_ids)

    def _add(self, hypervisor: Hypervisor, fact: Fact, cell_ids: dict[Database, int]) -> None:
        """Since 2023.1, nova-compute refuses to start on a host that has guests and no record."""
        host, cell, work = hypervisor.host, hypervisor.cell, self.work
        heal = "Once its nova-compute has run, run `nova-manage placement heal_allocations`, and enable it"
        if cell is None or cell not in cell_ids or not any(each.host == host for each in work.servers.values()):
            advice = "Once its nova-compute has registered, run `nova-manage cell_v2 discover_hosts`."
            work.note(
                Topic.LOST,
                f"Hypervisor {host} is not in the dump, and has no VM in a known cell. {advice}",
                lost("service", host, exists=False),
            )
            return
        about = f"{host} (it is newer than the dump, so placement lacks its VMs. {heal})"
        work.change(Topic.DISABLED, about, withheld("service", host, status="disabled"))
        sql, api = work.writer(cell), work.writer(work.databases.one("nova_api"))
        version = max(int(row.version or 0) for row in cell.rows(schema.Service))  # It puts in its own as it starts.
        key = {"host": host, "binary": "nova-compute", "deleted": 0}
        service = {**NEW, **key, "uuid": derived_id("service", host), "topic": "compute", "version": version}
        state = {"report_count": 0, "forced_down": 0, "disabled": 1, "disabled_reason": NEWER}
        sql.insert("services", service | state, unless=key)
        mapping = {"created_at": NOW, "host": host, "cell_id": cell_ids[cell]}
        api.insert("host_mappings", mapping, unless={"host": host})
        # nova-compute goes by the id in its file. With none, it makes the row itself.
        if uuid := fact.as_reported("compute_id"):
            node = {**NEW, "uuid": uuid, "host": host, "hypervisor_hostname": hypervisor.node, "mapped": 1}
            node |= {"service_id": sql.select("services", "id", key), "hypervisor_type": "QEMU", "cpu_info": ""}
            sql.insert("compute_nodes", node | dict.fromkeys(_MEASURED, 0))

    def _repair_service(self, cell: Database, service: schema.Service) -> None:
        where = {"host": service.host, "binary": service.binary, "deleted": "0"}
        state = self.state(service.host)
        # libvirt's driver lifts its own AUTO marks, so they would not hold. An operator's mark stays as it is.
        is_enabled = service.disabled != "1" or service.disabled_reason.startswith(("AUTO:", UNTIL_IT_PASSES))
        disabled = withheld("service", service.host, status="disabled")
        if service.host in self.work.crowded and (is_enabled or service.disabled_reason == REASON):
            self.work.change(Topic.DISABLED, f"{service.host} ({self.work.crowded[service.host]})", disabled)
            self.work.writer(cell).update("services", where, {"disabled": 1, "disabled_reason": CROWDED})
        elif state == "unknown" and (is_enabled or service.disabled_reason == REASON):
            self.work.change(Topic.DISABLED, service.host, disabled)
            self.work.writer(cell).update("services", where, {"disabled": 1, "disabled_reason": REASON})
        elif state == "live" and service.disabled_reason == REASON:
            self.work.change(Topic.LIFTED, f"host {service.host}")
            self.work.writer(cell).update("services", where, {"disabled": 0, "disabled_reason": None})
