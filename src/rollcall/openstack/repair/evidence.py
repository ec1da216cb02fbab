"""An export of the rebuilt database, indexed for the repair."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import compress
from pathlib import Path
from sys import intern
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import pyarrow as pa

from rollcall.backup.text import EMPTY, join, text_bytes
from rollcall.export.columns import read_table, values_of
from rollcall.model.columns import Column
from rollcall.model.errors import BadInput
from rollcall.model.ids import subnet_id
from rollcall.model.machine import ERASED, RESIZING
from rollcall.model.tables import gathered

# The columns of ips.csv that are read.
_OWN = ("subnet", "ip", "port", "mac")
_STANDING = ("state", "reason", "source", "witness", "unseen", "seen", "shared")


class Fact(dict[str, str]):
    """A row of the export. A column that it lacks reads as empty."""

    __slots__ = ()

    __missing__ = "".format  # It returns "" as a method would, but in C, and is called some tens of millions of times.

    if TYPE_CHECKING:  # So a misspelt name fails the check of types, and no read costs more.

        def __getitem__(self, column: Column) -> str: ...  # type: ignore[override]

    @property
    def live(self) -> bool:
        return self["state"] == "live"

    @property
    def absent(self) -> bool:
        return self["state"] == "absent"

    @property
    def disputed(self) -> bool:
        """Several hosts report it, and the row shows only the last of them."""
        return self["reason"] in ("conflict", "moving")

    @property
    def is_subport(self) -> bool:
        return bool(self["trunk_parent"])

    @property
    def location(self) -> str:
        """Where a volume is stored. Agents call it `source`, a name that the export has taken."""
        return self["attribute_source"]

    @property
    def reported(self) -> bool:
        """Whether the row is an agent's latest word on something that may still be there."""
        # An unconfirmed row may show a report too, but one that its agent has since taken back.
        is_current = self.live or (self["state"] == "unknown" and self["reason"] != "unconfirmed")
        return is_current and self["source"].startswith("agent")

    def as_reported(self, column: Column) -> str:
        """An export fills in from the backup what an agent leaves empty."""
        return "" if column in self["from_backup"].split() else self[column]


class Address(msgspec.Struct, frozen=True, gc=False):
    """A row of ips.csv. There are millions, so it is not a `Fact`."""

    subnet: str
    ip: str
    port: str
    state: str
    claimed: bool  # The port's own host says that the port has it.
    mac: str  # Whom a DHCP server gives it to.
    shared: bool
    disputed: bool  # Ports or servers disagree on whose it is.


class Unshown(msgspec.Struct, frozen=True):
    """The manifest's part with the reports that the tables, with one row for each resource, have no room for."""

    ips: list[dict[str, str]] = []
    exports: list[dict[str, str]] = []
    pairs: list[dict[str, str]] = []
    leases: list[dict[str, str]] = []
    unseen_leases: list[dict[str, str]] = []
    routers: list[dict[str, str]] = []
    dhcp: list[dict[str, str]] = []
    dhcp_lists: list[dict[str, str]] = []
    metadata: list[dict[str, str]] = []
    tunnel_ends: list[dict[str, str]] = []
    tunnel_hosts: list[dict[str, str]] = []


class Evidence:
    def __init__(self, folder: Path) -> None:
        try:
            self.manifest = msgspec.json.decode((folder / "manifest.json").read_bytes(), type=dict[str, object])
            unshown = msgspec.convert(self.manifest.get("unshown", {}), Unshown)
        except (OSError, msgspec.DecodeError) as error:
            raise BadInput(f"{folder} is not a whole export: {error}") from error
        self.hosts = {fact["host"]: fact for fact in _read(folder, "hosts")}
        for fact in self.hosts.values() if self.manifest.get("forecast") else ():
            fact["held"] = f"{fact['held']} {fact.pop('unheld', '')}".strip()
        self.subnets = {fact["subnet"]: fact for fact in _read(folder, "subnets")}
        self.vms = {fact["vm"]: fact for fact in _read(folder, "vms")}
        self.ports = {fact["port"]: fact for fact in _read(folder, "ports")}
        for fact in (*self.vms.values(), *self.ports.values()):
            if fact["state"] == "reserved" and fact["source"].startswith(("backup", "agent:")):  # nova keeps domains.
                fact["state"] = "absent"
        self.volumes = {fact["volume"]: fact for fact in _read(folder, "volumes")}
        self.addresses = list(read_table(folder, "ips", _addresses))
        if unshown.ips:
            further = {name: [each.get(name, "") for each in unshown.ips] for name in (*_OWN, *_STANDING)}
            self.addresses += _addresses(pa.record_batch(further))
        # The dump may be older than a renumbering, so DHCP's entry decides between both ports, as in a conflict.
        if passed_on := {(each["subnet"], each["ip"]) for each in unshown.ips if "outdated" in each}:
            self.addresses = [
                msgspec.structs.replace(each, state="unknown", disputed=True)
                if (each.subnet, each.ip) in passed_on
                else each
                for each in self.addresses
            ]
        self.opened_by = {export["volume"]: export["client"] for export in unshown.exports}  # For no VM there.
        self.pairs = {each["port"]: each["pairs"] for each in unshown.pairs}  # As OVN's northbound database has them.
        self.leases_by_mac = _group(map(Fact, unshown.leases), "mac")  # Where nova's metadata may be out of date.
        answering = (each for each in unshown.unseen_leases if self.hosts.get(each["host"], Fact()).live)
        self._unseen_leases = _group(map(Fact, answering), "mac")
        self.on_routers = list(map(Fact, unshown.routers))  # The addresses that routers have now.
        self.tunnel_ends = {each["peer"] for each in unshown.tunnel_ends}  # The far ones.
        self.tunnel_hosts = {each["host"] for each in unshown.tunnel_hosts}  # Those that have any.
        self.ports_by_vm = _group((port for port in self.ports.values() if port.reported), "vm")
        # An agent reports a migrated volume a second time, under its image's id, so that nobody is given that.
        self.attachments = [fact for fact in _read(folder, "attachments") if not fact["alias_of"]]
        for fact in self.attachments:
            if fact["source"].startswith("provision:"):  # Its VM may yet be made.
                fact["state"], fact["reason"] = "unknown", "unconfirmed"
            if fact["state"] == "reserved":  # Its VM is on no host. The repair has its own approval for deleting that.
                fact["state"] = "absent"
        self.attachments_by_volume = _group(self.attachments, "volume")
        self.addresses_by_port: dict[str, list[Address]] = defaultdict(list)
        for address in self.addresses:
            self.addresses_by_port[address.port].append(address)
        # By network, the host and the address of each DHCP server, as `dnsmasq` or `ovs` tells them.
        self.dhcp_servers: dict[str, set[tuple[str, str]]] = defaultdict(set)
        for each in unshown.dhcp:
            self.dhcp_servers[self.subnets.get(each["subnet"], Fact())["network"]].add((each["host"], each["ip"]))
        for port in self.ports.values():
            if port["owner"] == "dhcp" and port.reported:
                own = self.addresses_by_port.get(port["port"], ())
                self.dhcp_servers[port["network"]] |= {(port["host"], each.ip) for each in own if each.claimed}
        self.dhcp_lists = _group(map(Fact, unshown.dhcp_lists), "subnet")
        # By address space, what OVN's metadata ports have.
        self.metadata = _group(map(Fact, unshown.metadata), "subnet")
        self.released = {(address.subnet, address.ip) for address in self.addresses if address.state == "absent"}
        # These may run anything that no other host runs. A host of no known kind may be a hypervisor.
        self.dark = sorted(
            host
            for host, fact in self.hosts.items()
            if (fact["state"] == "unknown" or "vms" in fact["unsure"].split()) and fact["kind"] in ("hypervisor", "")
        )
        # By VM, or `ANY_VM`, the hosts that have a folder which nova set aside for a resize.
        self.resizing: dict[str, list[str]] = defaultdict(list)
        for host, fact in sorted(self.hosts.items()):
            for vm in () if fact.absent or not fact.as_reported(RESIZING) else gathered(fact, RESIZING):
                self.resizing[vm].append(host)
        pa.default_memory_pool().release_unused()
        # Each host with its stopped VMs whose folder has gone.
        told = ((host, fact) for host, fact in self.hosts.items() if fact.as_reported(ERASED))
        self.erased = {(host, vm) for host, fact in told for vm in gathered(fact, ERASED)}
        self.hosts_whole = self.manifest.get("hosts_whole") is True
        self.left_out: list[str] = []  # The dump's hypervisors that were to have no agent. `Hypervisors` finds them.
        self._is_unsure_of_attachments = any("attachments" in fact["unsure"] for fact in self.hosts.values())

    @property
    def has_blind_spot(self) -> bool:
        return bool(self.dark or self.left_out) or not self.hosts_whole

    @property
    def may_hide_volumes(self) -> bool:
        return self.has_blind_spot or self._is_unsure_of_attachments

    def unseen(self, hosts: Iterable[str]) -> dict[str, str]:
        """Those of OpenStack's hosts that no agent speaks for, each with the reason. A retired one is left out."""
        known = self.hosts | {fact["openstack_host"]: fact for fact in self.hosts.values()}
        facts = {host: known.get(host, Fact()) for host in hosts}
        unseen = {host: "has no agent" for host, fact in facts.items() if not fact}
        return unseen | {fact["host"]: "has not reported" for fact in facts.values() if fact["state"] == "unknown"}

    def leases_if_unseen(self, port: str, network: str, mac: str) -> set[str]:
        """What DHCP gives to a port of the dump that a silent host may have."""
        fact = self.ports.get(port, Fact())
        found = self._unseen_leases.get(mac.lower(), ())
        if not found or fact.reported or fact.absent or not self.has_blind_spot:
            return set()
        return {each["ip"] for each in found if each["subnet"] == subnet_id(network, each["ip"])}

    def is_in_use(self, port: Fact) -> bool:
        """If not, what is known of it comes from its VM's definition, which may be older than the dump."""
        return self.vms.get(port["vm"], Fact())["power"] != "stopped"


def _read(folder: Path, table: str) -> Iterator[Fact]:
    return read_table(folder, table, _facts)


def _facts(batch: pa.RecordBatch) -> list[Fact]:
    filled = [each for each in zip(batch.column_names, batch.columns, strict=True) if len(text_bytes(each[1]))]
    header = [intern(name) for name, _ in filled]
    rows = zip(*(values_of(column).tolist() for _, column in filled), strict=True)
    return [Fact(compress(zip(header, row, strict=True), row)) for row in rows]


def _addresses(batch: pa.RecordBatch) -> list[Address]:
    def column(name: str) -> pa.StringArray:
        return batch[name] if name in batch.column_names else pa.repeat(EMPTY, len(batch))

    standing = values_of(join(*map(column, _STANDING), separator="\0"), _judge)
    state, claimed, is_leased, shared, disputed = standing.T
    subnet, ip, port, mac = (values_of(column(name)) for name in _OWN)
    fields = subnet, ip, port, state, claimed, np.where(is_leased, mac, ""), shared, disputed
    return list(map(Address, *(field.tolist() for field in fields)))


def _judge(standing: str) -> tuple[str, bool, bool, bool, bool]:
    """Most of a host's addresses stand alike."""
    fact = Fact(zip(_STANDING, standing.split("\0"), strict=True))
    is_hold = fact["witness"] == "true" or (fact["state"] == "reserved" and fact["unseen"] == "port")
    claimed = fact.reported and not is_hold
    return fact["state"], claimed, not fact["seen"], fact["shared"] == "true", fact["reason"] == "conflict"


def _group(facts: Iterable[Fact], column: Column) -> dict[str, list[Fact]]:
    groups = defaultdict(list)
    for fact in facts:
        groups[fact[column]].append(fact)
    return groups
