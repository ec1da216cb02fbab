"""What clients ask for: mostly ordinary things, and a steady share of those that a store could get wrong."""

import ipaddress
from collections.abc import Callable
from typing import Any

import numpy as np

from rollcall.drill.generate.cloud import CREATED, LOCAL_SUBNETS, TINY_SUBNET
from rollcall.drill.generate.planted import Planted
from rollcall.drill.generate.stage import Guest, Stage

Request = dict[str, Any]


class Clients:
    def __init__(self, stage: Stage, planted: Planted, changing: list[Guest]) -> None:
        self.stage, self.random = stage, stage.random
        cloud = stage.cloud
        dark = cloud.vm_live & (stage.vm_rack == cloud.dark_rack)
        self._ordinary = stage.guests(stage.sample(cloud.vm_live, 500))
        self._hidden = stage.guests(stage.sample(dark & (cloud.vm_story == CREATED), 20))
        self._deleted = stage.guests(stage.sample(cloud.vm_in_backup & ~cloud.vm_live, 20))
        self._groups = [self._ordinary] * 3 + [changing] * 2 + [self._hidden, self._deleted]
        self._groups = [group for group in [*self._groups, stage.guests(stage.sample(dark, 20))] if group]
        self._conflicts = [
            {"subnet": each["subnet"], "ip": each["id"]} if each["kind"] == "ip" else {each["kind"]: each["id"]}
            for each in planted.conflicts
        ]
        self._volumes = [row["volume"] for row in stage.spare_volumes(40)]
        multi = np.flatnonzero(cloud.volume_multi & cloud.volume_live)[:3]
        self._volumes += stage.tables.ids("volume", multi).to_pylist()
        self._racks: list[int] = cloud.clean_racks[:2]
        self._hot = [*cloud.wide_subnets[:2].tolist(), *(rack * LOCAL_SUBNETS + 1 for rack in self._racks)]
        self._asked: list[Request] = []
        self._count = 0

    def stream(
        self, kind: str, make: Callable[[], Request], rate: float, start: float, end: float, vias: int = 0
    ) -> None:
        """Requests at an even rate. With `vias`, half of them name the replica to ask first."""
        for at in np.arange(start, end, 1 / rate).tolist() if rate else ():
            via = {"via": self.random.randrange(vias)} if vias and self.random.random() < 0.5 else {}
            self._count += 1
            request = make()
            self.stage.emit(at, id=f"q{self._count}", **{kind: request}, **via)
            if kind == "provision":
                self._asked.append(request)

    def read(self) -> Request:
        draw = self.random.random()
        if draw < 0.04:
            return self.random.choice(self._conflicts)
        if draw < 0.06:
            return {"vm": self.stage.new_id()}
        if draw < 0.25 and self._asked:
            return self._read_provisioned()
        rows = self.random.choice(self.random.choice(self._groups)).rows
        if draw < 0.55:
            return {"vm": rows["vms"][0]["vm"]}
        if draw < 0.65:
            return {"port": self.random.choice(rows["ports"])["port"]}
        if draw < 0.75 and rows["attachments"]:
            return {"volume": rows["attachments"][0]["volume"]}
        claim = rows["ips"][0]
        return {
            "subnet": claim["subnet"],
            "ip": ipaddress.ip_address(claim["ip"]).exploded if draw > 0.95 else claim["ip"],
        }

    def _read_provisioned(self) -> Request:
        """Favours the earliest requests, so that some are read again and again."""
        request = self._asked[int(len(self._asked) * self.random.random() ** 3)]
        if "ip" in request and self.random.random() < 0.5:
            return {"subnet": request["subnet"], "ip": request["ip"]}
        return {"vm": request["vm"]}

    def read_scope(self) -> Request:
        stage, cloud = self.stage, self.stage.cloud
        rack = self.random.choice([*self._racks, *self._racks, cloud.dark_rack, cloud.troubled_rack])
        name = stage.tables.rack_names[rack]
        subnet = self.random.choice([*self._hot, rack * LOCAL_SUBNETS])
        scopes = [f"rack:{name}", f"rack:{name}", f"storage:st-{name}", f"subnet:{stage.subnet_id(subnet)}", "cloud"]
        return {"scope": self.random.choice(scopes)}

    def _vm_in(self, subnet: str) -> Request:
        vcpus = self.random.choice((1, 1, 2))
        return {"vm": self.stage.new_id(), "vcpus": vcpus, "ram_mb": 1024 * vcpus, "subnet": subnet}

    def provision_hot(self) -> Request:
        """Any address of a few subnets that stay open while the rack is dark."""
        return self._vm_in(self.stage.subnet_id(self.random.choice(self._hot)))

    def provision_unregistered(self) -> Request:
        """An unused address of the fleet-wide subnet that has no registrar."""
        subnet = self.stage.cloud.wide_subnets[-1]
        ip = self.stage.tables.address(subnet, self.stage.cloud.spare_offset(subnet))
        return self._vm_in(self.stage.subnet_id(subnet)) | {"ip": ip}

    def provision(self) -> Request:
        stage, cloud, draw = self.stage, self.stage.cloud, self.random.random()
        if draw < 0.4 or len(self._asked) < 3:
            return self.provision_hot()
        if draw < 0.5:
            return self.provision_hot() | {"volume": self.random.choice(self._volumes)}
        if draw < 0.6:
            rack = self.random.choice(self._racks)
            request = self._vm_in(stage.subnet_id(rack * LOCAL_SUBNETS + self.random.randrange(LOCAL_SUBNETS)))
            return request | {"host": stage.name(self.random.choice(cloud.hypervisors(rack)))}
        if draw < 0.75:
            return self._vm_in(stage.subnet_id(self.random.randrange(len(cloud.registrar))))
        return self._provision_forbidden()

    def provision_contended(self) -> Request:
        """Many requests for the same few addresses and volumes."""
        stage, cloud, draw = self.stage, self.stage.cloud, self.random.random()
        if draw < 0.2:
            subnet = self.random.choice(self._hot)
            offset = int(cloud.used[subnet]) + 600 + self.random.randrange(4 + len(self._asked) // 40)
            return self._vm_in(stage.subnet_id(subnet)) | {"ip": stage.tables.address(subnet, offset)}
        if draw < 0.3:
            subnet = self.random.choice(cloud.tiny_subnets.tolist())
            wanted = (
                {"ip": stage.tables.address(subnet, self.random.randrange(2, TINY_SUBNET - 1))} if draw < 0.25 else {}
            )
            return self._vm_in(stage.subnet_id(subnet)) | wanted
        if draw < 0.4:
            return self.provision_hot() | {"volume": self.random.choice(self._volumes[: 2 + len(self._asked) // 20])}
        if draw < 0.43 and self._asked:
            return self.random.choice(self._asked[-10:])
        return self.provision()

    def _provision_forbidden(self) -> Request:
        """Something that is taken, in conflict, or possibly held in the dark rack."""
        stage, cloud = self.stage, self.stage.cloud
        guest = self.random.choice(self.random.choice([self._hidden or self._ordinary, self._deleted, self._ordinary]))
        claim = guest.rows["ips"][0]
        dark_host = stage.name(self.random.choice(cloud.hypervisors(cloud.dark_rack)))
        wishes: list[Request] = [
            {"subnet": claim["subnet"], "ip": claim["ip"]},
            {"subnet": claim["subnet"], "ip": claim["ip"]},
            {"subnet": stage.subnet_id(cloud.wide_subnets[-1])},
            {"subnet": stage.subnet_id(cloud.dark_rack * LOCAL_SUBNETS + 1)},
            {"subnet": stage.subnet_id(cloud.wide_subnets[0]), "host": dark_host},
            {"vm": self.random.choice(self._deleted).id},
            self.random.choice(self._conflicts),
            *({"volume": row["volume"]} for row in guest.rows["attachments"][:1]),
        ]
        return self.provision_hot() | self.random.choice(wishes)
