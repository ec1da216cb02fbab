"""The few VMs that a script does something with, as plain rows, and the events that it writes."""

import random
import uuid
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import numpy as np

from rollcall.drill.generate import text
from rollcall.drill.generate.cloud import Cloud
from rollcall.drill.generate.tables import Row, Tables
from rollcall.drill.generate.text import Ints, Mask

Event = dict[str, Any]
Rows = dict[str, list[Row]]


@dataclass
class Guest:
    """One VM with its ports, addresses and attachments, as they are at this point of the script."""

    host: int
    roams: bool
    rows: Rows
    exports: list[Row]

    @property
    def id(self) -> str:
        return self.rows["vms"][0]["vm"]

    def rows_on(self, host: str) -> Rows:
        return {table: [row | {"host": host} for row in rows] for table, rows in self.rows.items() if rows}

    def exports_to(self, host: str) -> list[Row]:
        return [row | {"client": host} for row in self.exports]


class Stage:
    def __init__(self, cloud: Cloud, seed: int) -> None:
        self.cloud, self.tables = cloud, Tables(cloud)
        self.random = random.Random(seed)
        self.events: list[Event] = []
        self.handback: Event | None = None  # The cast of the last act, if there is one.
        self.registrars = {row["subnet"]: row["registrar"] for row in self.tables.subnet_rows}
        self.networks = {row["subnet"]: row["network"] for row in self.tables.subnet_rows}
        self.vm_rack = cloud.host_rack[cloud.vm_host]
        # Each VM gets one role at most. Those that share a volume get none, since they may share an export too.
        self._uncast = np.ones(len(cloud.vm_host), bool)
        self._uncast[cloud.attachment_vm[cloud.volume_multi[cloud.attachment_volume]]] = False
        self._spare_volumes = cloud.volume_live & ~cloud.volume_attached & ~cloud.volume_multi
        self._spare_volumes &= cloud.host_rack[cloud.volume_host] != cloud.dark_rack

    def name(self, host: int) -> str:
        return self.tables.host_names[host]

    def subnet_id(self, subnet: int) -> str:
        return self.tables.subnet_rows[subnet]["subnet"]

    def new_id(self) -> str:
        return str(uuid.UUID(int=self.random.getrandbits(128), version=4))

    def new_port(self, host: str, vm: str, subnet: str) -> Row:
        mac = "fa:17:" + self.random.randbytes(4).hex(":")
        return {"port": self.new_id(), "host": host, "vm": vm, "network": self.networks[subnet], "mac": mac}

    def sample(self, chosen: Mask, count: int) -> Ints:
        candidates = np.flatnonzero(chosen)
        return self.cloud.random.choice(candidates, min(count, len(candidates)), replace=False)

    def cast(self, chosen: Mask, count: int) -> list[Guest]:
        vms = self.sample(chosen & self._uncast, count)
        self._uncast[vms] = False
        return self.guests(vms)

    def spare_volumes(self, count: int) -> list[Row]:
        """Volumes that nothing is attached to, outside the dark rack."""
        volumes = self.sample(self._spare_volumes, count)
        self._spare_volumes[volumes] = False
        return list(self.tables.volumes(volumes).to_pylist())

    def guests(self, vms: Ints) -> list[Guest]:
        cloud, tables = self.cloud, self.tables
        ports = text.expand(cloud.vm_first_port[vms], cloud.vm_ports[vms])
        attachments = np.flatnonzero(np.isin(cloud.attachment_vm, vms))
        found: dict[int, Rows] = {vm: defaultdict(list) for vm in vms.tolist()}
        for table, rows, owners in (
            ("vms", tables.vms(vms), vms),
            ("ports", tables.ports(ports), cloud.port_vm[ports]),
            ("ips", tables.claims(ports), np.repeat(cloud.port_vm[ports], cloud.port_addresses[ports])),
            ("attachments", tables.attachments(attachments), cloud.attachment_vm[attachments]),
            ("exports", tables.exports(attachments), cloud.attachment_vm[attachments]),
        ):
            for row, vm in zip(rows.to_pylist(), owners.tolist(), strict=True):
                found[vm][table].append(row)
        return [
            Guest(int(cloud.vm_host[vm]), bool(cloud.vm_roams[vm]), rows, rows.pop("exports", []))
            for vm, rows in found.items()
        ]

    def another_host(self, guest: Guest) -> int:
        """A hypervisor with room, which the guest's subnets reach."""
        cloud = self.cloud
        reach = range(cloud.size.hypervisors) if guest.roams else cloud.hypervisors(cloud.host_rack[guest.host])
        while (host := self.random.choice(reach)) == guest.host or cloud.host_is_full[host]:
            pass
        return host

    def bindings(self, claims: list[Row]) -> list[Row]:
        return [row | {"host": registrar} for row in claims if (registrar := self.registrars[row["subnet"]])]

    def emit(self, at: float, **fields: Any) -> None:
        self.events.append({"at": round(at, 4), **fields})

    def change(
        self, at: float, remove: Rows | None = None, add: Rows | None = None, why: str = "", flight: Row | None = None
    ) -> None:
        """One event for each host that the rows name."""
        by_host: dict[str, dict[str, Rows]] = {}
        for verb, tables in (("remove", remove), ("add", add)):
            for table, rows in (tables or {}).items():
                for row in rows:
                    by_host.setdefault(row["host"], {}).setdefault(verb, {}).setdefault(table, []).append(row)
        for host, change in by_host.items():
            self.emit(at, host=host, **change, **({"why": why} if why else {}), **(flight or {}))
