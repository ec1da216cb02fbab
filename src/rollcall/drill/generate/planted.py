"""The rows that are out of the ordinary: legal sharing, lasting conflicts and leftovers."""

from collections import defaultdict
from typing import Any

import numpy as np

from rollcall.drill.generate.cloud import LOCAL_SUBNETS, SAME
from rollcall.drill.generate.stage import Rows, Stage
from rollcall.drill.generate.tables import Row

LEFTOVER_BINDINGS, LEFTOVER_EXPORTS = 9, 4


def _claim(subnet: str, ip: str, port: Row, shared: str = "false") -> Row:
    return {"subnet": subnet, "ip": ip, "port": port["port"], "host": port["host"], "shared": shared}


class Planted:
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.live: Rows = defaultdict(list)
        self.backup: Rows = defaultdict(list)
        self.conflicts: list[dict[str, Any]] = []  # Each names its resource and, as `keep`, the rightful holder.
        self.intruders: dict[tuple[str, str], str] = {}  # The other VM of each conflict over an address.
        self._routers()
        self._leftovers()
        self._conflicts()
        self._shared_addresses()

    def _both(self, ports: list[Row], ips: list[Row]) -> None:
        self.live["ports"] += ports
        self.live["ips"] += ips
        self.backup["ports"] += ports
        self.backup["ips"] += [row | {"host": ""} for row in ips]

    def _routers(self) -> None:
        stage, cloud = self.stage, self.stage.cloud
        for subnet in cloud.routed_subnets.tolist():
            port = stage.new_port(stage.name(cloud.switch(cloud.subnet_rack[subnet])), "", stage.subnet_id(subnet))
            self._both([port], [_claim(stage.subnet_id(subnet), stage.tables.address(subnet, 1), port)])

    def _shared_addresses(self) -> None:
        """Pairs of VMs in one rack that hold a virtual address, on the ports that they already have."""
        stage, cloud = self.stage, self.stage.cloud
        first_subnet = cloud.port_subnet[cloud.vm_first_port]
        eligible = cloud.vm_live & (cloud.vm_story == SAME) & np.isin(first_subnet, cloud.routed_subnets)
        waiting: dict[str, Row] = {}
        numbers = {row["subnet"]: number for number, row in enumerate(stage.tables.subnet_rows)}
        left = cloud.shared_addresses
        for guest in stage.cast(eligible, 2 * left + len(cloud.routed_subnets)):
            subnet, port = guest.rows["ips"][0]["subnet"], guest.rows["ports"][0]
            if (partner := waiting.pop(subnet, None)) is None:
                waiting[subnet] = port
            elif left:
                left -= 1
                ip = stage.tables.address(numbers[subnet], cloud.spare_offset(numbers[subnet]))
                self._both([], [_claim(subnet, ip, holder, "true") for holder in (partner, port)])

    def _leftovers(self) -> None:
        """What the old controller was half-way through when it died. The bindings replace reservations."""
        stage, cloud = self.stage, self.stage.cloud
        subnet = cloud.troubled_rack * LOCAL_SUBNETS
        cloud.reservations[cloud.reservations.argmax()] -= LEFTOVER_BINDINGS
        for _ in range(LEFTOVER_BINDINGS):
            port = {"port": stage.new_id(), "host": stage.name(cloud.registrar[subnet])}
            ip = stage.tables.address(subnet, cloud.spare_offset(subnet))
            self.live["ips"].append(_claim(stage.subnet_id(subnet), ip, port))
        for volume in stage.spare_volumes(LEFTOVER_EXPORTS):
            client = stage.name(stage.random.choice(cloud.hypervisors(cloud.troubled_rack)))
            self.live["exports"].append({"volume": volume["volume"], "host": volume["host"], "client": client})

    def _conflicts(self) -> None:
        """All are in one rack, so that the other racks can complete."""
        stage, cloud = self.stage, self.stage.cloud
        first_subnet = cloud.port_subnet[cloud.vm_first_port]
        here = cloud.vm_live & (stage.vm_rack == cloud.troubled_rack) & ~cloud.vm_roams
        here[cloud.volume_vm[cloud.host_rack[cloud.volume_host] == cloud.dark_rack]] = False
        for kind in (0, 1):  # With a registrar, and without.
            pair = stage.cast(here & (first_subnet == cloud.troubled_rack * LOCAL_SUBNETS + kind), 2)
            if len(pair) == 2:
                claim = pair[0].rows["ips"][0]
                subnet, ip = claim["subnet"], claim["ip"]
                self.live["ips"].append(_claim(subnet, ip, pair[1].rows["ports"][0]))
                self.conflicts.append({"kind": "ip", "id": ip, "subnet": subnet, "keep": claim["port"]})
                self.intruders[subnet, ip] = pair[1].id
        for guest, power in zip(stage.cast(here, 2), ("running", "stopped"), strict=False):
            host = stage.name(stage.another_host(guest))
            copy = guest.rows_on(host) | {"exports": guest.exports_to(host)}
            copy["vms"][0]["power"] = power
            for table, rows in copy.items():
                self.live[table] += rows
            self.conflicts.append({"kind": "vm", "id": guest.id, "keep": stage.name(guest.host)})
        (volume,), holders = stage.spare_volumes(1), stage.cast(here, 2)
        for guest in holders:
            self.live["attachments"].append(
                {"volume": volume["volume"], "vm": guest.id, "host": stage.name(guest.host)}
            )
        for client in sorted({stage.name(guest.host) for guest in holders}):
            self.live["exports"].append({"volume": volume["volume"], "host": volume["host"], "client": client})
        self.conflicts.append({"kind": "volume", "id": volume["volume"], "keep": holders[0].id})
