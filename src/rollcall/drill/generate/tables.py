"""Spells out any share of a cloud as the estate format's tables."""

import ipaddress
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from rollcall.drill.generate import text
from rollcall.drill.generate.cloud import FLAVORS, Cloud
from rollcall.drill.generate.text import Ints, Mask

Row = dict[str, str]
Piece = Callable[[], pa.Table]  # A part of a table, made only when it is about to be written.

POWERS = ["running", "stopped", "paused"]
BOOLEANS = ["false", "true"]
LABELS = ["tier=web", "tier=db;backup=daily", "tier=batch", "team=ml;gpu=no", ""]
PENDING = ["deleting", "evacuating", *[""] * 398]
PIECE_ROWS = 20_000


def _pieces(make: Callable[[Ints], pa.Table], chosen: Mask, rows: int = PIECE_ROWS) -> list[Piece]:
    def piece(indexes: Ints) -> Piece:
        return lambda: make(indexes)

    indexes = np.flatnonzero(chosen)
    return [piece(part) for part in np.array_split(indexes, 1 + len(indexes) // rows)]


class Tables:
    """The live tables or, with `backup`, the backup's."""

    def __init__(self, cloud: Cloud, backup: bool = False) -> None:
        self.cloud, self.backup = cloud, backup
        size = cloud.size
        self.rack_names = [f"r{rack:02}" for rack in range(size.racks)]
        self.host_names = [f"hv-{host:04}" for host in range(size.hypervisors)]
        self.host_names += [f"{kind}-{rack}" for kind in ("sw", "st") for rack in self.rack_names]
        self._host_column = pa.array([*self.host_names, ""])
        self._vm_host = cloud.vm_old_host if backup else cloud.vm_host
        subnets = np.arange(len(cloud.registrar))
        self._prefix_texts = [f"fd42:{n + 1:x}:1:1::" if cloud.subnet_ipv6[n] else "" for n in subnets]
        self._prefixes = pa.array(self._prefix_texts)
        # Every rack's IPv4 subnets start at 10.0.0.0, so their ranges overlap.
        ipv4_base = np.where(cloud.subnet_rack < 0, 0x64400000 + (subnets % 4 << 20), 0x0A000000)
        self._base = np.where(cloud.subnet_ipv6, 1 << 24, ipv4_base)
        self._subnet_ids, self._network_ids = self.ids("subnet", subnets), self.ids("network", subnets)
        self.subnet_rows: list[Row] = self.subnets(subnets).to_pylist()

    def ids(self, kind: str, indexes: Ints) -> pa.Array:
        return text.uuids(self.cloud.salts[kind], indexes)

    def id(self, kind: str, index: int) -> str:
        return str(self.ids(kind, np.array([index]))[0])

    def address(self, subnet: int, offset: int) -> str:
        low_bits = int(self._base[subnet]) + int(offset)
        return text.address(self._prefix_texts[subnet], low_bits)

    def pieces(self, hosts: Mask) -> dict[str, list[Piece]]:
        """Every table's rows for the chosen hosts."""
        cloud = self.cloud
        exists = cloud.vm_in_backup if self.backup else cloud.vm_live
        volumes = cloud.volume_in_backup if self.backup else cloud.volume_live
        vms = exists & hosts[self._vm_host]
        bound = (cloud.registrar >= 0) & hosts[cloud.registrar]
        pieces = {
            "hosts": _pieces(self.hosts, hosts),
            "subnets": _pieces(self.subnets, np.ones(len(bound), bool)),
            "vms": _pieces(self.vms, vms),
            "ports": _pieces(self.ports, vms[cloud.port_vm]),
            "ips": _pieces(self.claims, vms[cloud.port_vm]) + _pieces(self.reservations, bound, 32),
            "volumes": _pieces(self.volumes, volumes & hosts[cloud.volume_host]),
            "attachments": _pieces(self.attachments, vms[cloud.attachment_vm] & volumes[cloud.attachment_volume]),
        }
        if not self.backup:
            pieces["ips"] += _pieces(self.bindings, exists[cloud.port_vm] & bound[cloud.port_subnet])
            served = exists[cloud.attachment_vm] & hosts[cloud.volume_host[cloud.attachment_volume]]
            pieces["exports"] = _pieces(self.exports, served & self._first_on_its_host())
            cabled = hosts[cloud.size.hypervisors + cloud.host_rack]
            cabled[cloud.switch(0) : cloud.switch(cloud.size.racks)] = False
            pieces["links"] = _pieces(self.links, cabled)
        return pieces

    def _first_on_its_host(self) -> Mask:
        """Two VMs on one host that share a volume also share its export."""
        cloud = self.cloud
        owner = cloud.volume_vm[cloud.attachment_volume]
        apart = cloud.vm_host[owner] != cloud.vm_host[cloud.attachment_vm]
        return np.asarray((owner == cloud.attachment_vm) | apart)

    def _names(self, hosts: Ints) -> pa.Array:
        """-1 gives an empty name."""
        return self._host_column.take(hosts % len(self._host_column))

    def _addresses(self, subnets: Ints, offsets: Ints) -> pa.Array:
        low_bits = self._base[subnets] + offsets
        return text.addresses(self._prefixes.take(subnets), self.cloud.subnet_ipv6[subnets], low_bits)

    def _projects(self, vms: Ints) -> pa.Array:
        return text.join("project-", text.numbers(self.cloud.vm_project[vms]))

    def hosts(self, hosts: Ints) -> pa.Table:
        cloud, count = self.cloud, self.cloud.size.hypervisors
        kinds = (hosts >= count) * 1 + (hosts >= count + cloud.size.racks)
        capacity = [cloud.capacity[host].tolist() if host < count else ["", ""] for host in hosts]
        return pa.table(
            {
                "host": self._names(hosts),
                "kind": text.choose(["hypervisor", "switch", "storage"], kinds),
                "rack": text.choose(self.rack_names, cloud.host_rack[hosts]),
                "vcpus": pa.array([str(vcpus) for vcpus, _ in capacity], pa.string()),
                "ram_mb": pa.array([str(ram_mb) for _, ram_mb in capacity], pa.string()),
            }
        )

    def subnets(self, subnets: Ints) -> pa.Table:
        cloud = self.cloud
        firsts = self._addresses(subnets, np.zeros_like(subnets)).to_pylist()
        lengths = np.where(cloud.subnet_ipv6[subnets], 64, 32 - np.log2(cloud.subnet_size[subnets]).astype(int))
        return pa.table(
            {
                "subnet": self._subnet_ids.take(subnets),
                "network": self._network_ids.take(subnets),
                "cidr": [
                    str(ipaddress.ip_network(f"{first}/{length}", strict=False))
                    for first, length in zip(firsts, lengths, strict=True)
                ],
                "racks": text.choose(["", *self.rack_names], cloud.subnet_rack[subnets] + 1),
                "registrar": self._names(cloud.registrar[subnets]),
            }
        )

    def vms(self, vms: Ints) -> pa.Table:
        cloud = self.cloud
        flavors = FLAVORS[(cloud.vm_old_flavor if self.backup else cloud.vm_flavor)[vms]]
        columns = {
            "vm": self.ids("vm", vms),
            "host": self._names(self._vm_host[vms]),
            "name": text.join("vm-", text.numbers(vms)),
            "project": self._projects(vms),
            "vcpus": text.numbers(flavors[:, 0]),
            "ram_mb": text.numbers(flavors[:, 1]),
            "power": text.choose(POWERS, (cloud.vm_old_power if self.backup else cloud.vm_power)[vms]),
        }
        if self.backup:
            columns["labels"] = text.choose(LABELS, vms % len(LABELS))
            columns["task_state"] = text.choose(PENDING, vms % len(PENDING))
        return pa.table(columns)

    def ports(self, ports: Ints) -> pa.Table:
        vms = self.cloud.port_vm[ports]
        return pa.table(
            {
                "port": self.ids("port", ports),
                "host": self._names(self._vm_host[vms]),
                "vm": self.ids("vm", vms),
                "network": self._network_ids.take(self.cloud.port_subnet[ports]),
                "mac": text.macs(ports),
            }
        )

    def _ips(self, subnets: Ints, firsts: Ints, counts: Ints, ports: pa.Array, hosts: Ints) -> pa.Table:
        run = np.repeat(np.arange(len(counts)), counts)
        return pa.table(
            {
                "subnet": self._subnet_ids.take(subnets[run]),
                "ip": self._addresses(subnets[run], text.expand(firsts, counts)),
                "port": ports.take(run),
                "host": pa.repeat("", len(run)) if self.backup else self._names(hosts[run]),
                "shared": pa.repeat("false", len(run)),
            }
        )

    def _port_ips(self, ports: Ints, hosts: Ints) -> pa.Table:
        cloud = self.cloud
        subnets, firsts, counts = cloud.port_subnet[ports], cloud.port_offset[ports], cloud.port_addresses[ports]
        return self._ips(subnets, firsts, counts, self.ids("port", ports), hosts)

    def claims(self, ports: Ints) -> pa.Table:
        return self._port_ips(ports, self._vm_host[self.cloud.port_vm[ports]])

    def bindings(self, ports: Ints) -> pa.Table:
        return self._port_ips(ports, self.cloud.registrar[self.cloud.port_subnet[ports]])

    def reservations(self, subnets: Ints) -> pa.Table:
        cloud, nobody = self.cloud, pa.repeat("", len(subnets))
        firsts, counts = cloud.first_reservation[subnets], cloud.reservations[subnets]
        return self._ips(subnets, firsts, counts, nobody, cloud.registrar[subnets])

    def volumes(self, volumes: Ints) -> pa.Table:
        cloud = self.cloud
        columns = {
            "volume": self.ids("volume", volumes),
            "host": self._names(cloud.volume_host[volumes]),
            "size_gb": text.numbers(cloud.volume_gb[volumes]),
            "project": self._projects(cloud.volume_vm[volumes]),
            "multiattach": text.choose(BOOLEANS, cloud.volume_multi[volumes]),
        }
        if self.backup:
            columns["labels"] = text.choose(["class=ssd", "class=hdd", ""], volumes % 3)
        return pa.table(columns)

    def attachments(self, attachments: Ints) -> pa.Table:
        volumes, vms = self.cloud.attachment_volume[attachments], self.cloud.attachment_vm[attachments]
        return pa.table(
            {"volume": self.ids("volume", volumes), "vm": self.ids("vm", vms), "host": self._names(self._vm_host[vms])}
        )

    def exports(self, attachments: Ints) -> pa.Table:
        volumes, vms = self.cloud.attachment_volume[attachments], self.cloud.attachment_vm[attachments]
        servers, clients = self._names(self.cloud.volume_host[volumes]), self._names(self._vm_host[vms])
        return pa.table({"volume": self.ids("volume", volumes), "host": servers, "client": clients})

    def links(self, peers: Ints) -> pa.Table:
        switches = self.cloud.size.hypervisors + self.cloud.host_rack[peers]
        return pa.table({"host": self._names(switches), "peer": self._names(peers)})
