"""Plants every kind of difference in the evidence, so that a quiet night still tries each of a map's steps."""

import re
from collections.abc import Collection, Iterator
from dataclasses import replace
from functools import cache
from itertools import count, islice

from rollcall.maps import ranges
from rollcall.maps.cloud import Evidence, Holder, Pair, Reading, Row, grouped
from rollcall.maps.identity import is_uuid, uuid_of
from rollcall.maps.mapfile import ID
from rollcall.maps.plan import reported
from rollcall.model.ids import as_uuid
from rollcall.model.tables import COLUMNS

AWKWARD = 'O\'N "x" \\! ;\n\\.\n-- \N{LATIN SMALL LETTER E WITH ACUTE}\N{LARGE RED CIRCLE} %s'
NEW_RANGE = "198.19.255.0/24"  # Reserved for benchmarks.
_FAR = 50_000  # Beyond the numbers of deleted rows.
_SEEN = {"state": "live", "source": "agent:rehearsal"}
_SILENT = {"state": "unknown", "reason": "unreachable"}


def planted(evidence: Evidence, dump: Reading, never: Collection[str]) -> tuple[Evidence, list[str]]:
    """Returns the evidence with the differences, and the kinds for which the cloud has too few running VMs."""
    garden = _Garden(evidence, dump, never)
    plants = {
        "silent": garden.silence,
        "deleted": garden.delete_and_reuse_its_address,
        "moved": garden.move,
        "resized": garden.resize,
        "stopped": garden.stop,
        "reused-mac": garden.delete_and_reuse_its_mac,
        "detach": garden.detach,
        "second-card": garden.add_card,
        "second-volume": garden.add_volume,
        "claimed-twice": garden.dispute,
        "renamed": garden.rename,
    }
    if not garden.spare:
        return garden.evidence, ["new", *plants]
    garden.add_vms()
    garden.start()
    lacking = [kind for kind in plants if kind not in never][len(garden.spare) :]
    # Each takes a VM of its own. The one that has most to show goes to the detach.
    for kind in sorted((kind for kind in plants if kind not in (*never, *lacking)), key=lambda kind: kind != "detach"):
        plants[kind](garden.spare.pop(0))
    return garden.evidence, lacking


def with_a_returned_vm(evidence: Evidence, former: Reading, id: str) -> Evidence:
    """Returns the evidence with a VM of an earlier reading, as its machine reports it. It has its cards, if no other
    VM has got their MACs."""
    old, rows = former.rows["vms"][id], evidence.rows
    own = (uuid_of(old) or as_uuid(f"rehearsal {id}")) if id.isdigit() else id
    for column in ("host", "project"):  # Its own may have gone since, and the map may `never` add one.
        if old[column] not in (used := {vm[column] for vm in rows["vms"].values()}):
            old = old.but(**{column: max(used, default="")})
    rows["vms"][own] = old.but(vm=own, power="running", locked="", made_up="vm" * (own != id), **_SEEN)
    macs = {port["mac"] for port in rows["ports"].values()}
    for port in (each for each in former.rows["ports"].values() if each["vm"] == id and each["mac"] not in macs):
        name = as_uuid(f"rehearsal port {port['port']}") if port["port"].isdigit() else port["port"]
        rows["ports"][name] = port.but(port=name, vm=own, made_up="port" * (name != port["port"]), **_SEEN)
    return evidence


class _Garden:
    def __init__(self, evidence: Evidence, dump: Reading, never: Collection[str]) -> None:
        rows = {table: dict(each) for table, each in evidence.rows.items()}
        self.evidence = replace(evidence, rows=rows, ips=dict(evidence.ips), attachments=dict(evidence.attachments))
        self._dump, self._rows, self._never, self._serial = dump, rows, never, count(1)
        self._ports = grouped((port for port in rows["ports"].values() if port["port"] in dump.rows["ports"]), "vm")
        self._disks = grouped((row for key, row in evidence.attachments.items() if key in dump.attachments), "vm")
        self._addresses: dict[str, list[Pair]] = {}
        for key, holders in dump.ips.items():
            self._addresses.setdefault(holders[0].port, []).append(key)
        self._running = [vm for id, vm in rows["vms"].items() if self._is_plainly(id, "running")]
        self.spare = sorted(self._running, key=self._richness, reverse=True)[:20]
        self._model = self.spare[0] if self.spare else Row()
        self._free = cache(self._free_addresses)

    def _is_plainly(self, id: str, power: str) -> bool:
        fact, old = self._rows["vms"][id], self._dump.rows["vms"].get(id, Row())
        are_sure = all(part["state"] == "live" for part in (fact, *self._ports[id], *self._disks[id]))
        return are_sure and old["locked"] != "true" and fact["power"] == old["power"] == power

    def _richness(self, vm: Row) -> tuple[bool, bool, int]:
        """The best example has disks and both families of address, but is not large."""
        keys = self._keys(vm)
        return bool(keys), bool(self._disks[vm["vm"]]), len({":" in ip for _, ip in keys}) * 100 - len(keys)

    def _keys(self, vm: Row) -> list[Pair]:
        return [key for port in self._ports[vm["vm"]] for key in self._addresses.get(port["port"], ())]

    def _change(self, vm: Row, **values: str) -> None:
        self._rows["vms"][vm["vm"]] = vm.but(from_backup=" ".join(set(vm["from_backup"].split()) - {*values}), **values)

    def _like(self, example: str) -> str:
        """Returns a new id, name or path of the same form."""
        serial = next(self._serial)
        if is_uuid(example) or not example:
            return as_uuid(f"rehearsal {serial}")
        head, number, tail = re.fullmatch(r"(.*?)([0-9]{0,9})([^0-9]*)", example, re.DOTALL).groups()  # type: ignore[union-attr]
        return f"{head}{int(number) + _FAR + serial}{tail}" if number else f"{example}{serial}"

    def _new(self, table: str, example: Row, **values: str) -> Row:
        """Adds a row as a machine would report it, with a made-up id unless it knows the example's."""
        column = ID[table]
        is_known = column not in example["made_up"].split()
        id = self._like(example[column] if is_known else "")
        while id in self._rows[table] or id in self._dump.rows[table]:
            id = self._like(id)
        own = {name: example[name] for name in COLUMNS[table]} | _SEEN | values
        row = self._rows[table][id] = Row(own | {column: id, "made_up": column * (not is_known)})
        return row

    def _free_addresses(self, subnet: str) -> Iterator[str]:
        row = self._dump.rows["subnets"].get(subnet) or self._rows["subnets"][subnet]
        first, last = ranges.usable(row["cidr"])
        pool = (ip for id, ip in self._dump.pool if id == subnet)
        for ip in pool if row["pooled"] == "true" else map(ranges.address, range(min(last, first + 2**16), first, -1)):
            if (subnet, ip) not in self.evidence.ips and (subnet, ip) not in self._dump.ips:
                yield ip

    def _give(self, subnet: str, port: str, state: str = "live") -> None:
        for ip in islice(self._free(subnet), 1):
            self.evidence.ips[subnet, ip] = (Holder(port, state=state),)

    def _new_card(self, vm: Row, example: Row, *, is_addressed: bool = True, **values: str) -> Row:
        mac = "02:52:43:" + next(self._serial).to_bytes(3).hex(":")
        port = self._new("ports", example, **{"vm": vm["vm"], "mac": mac, "state": vm["state"]} | values)
        for subnet in dict(self._addresses.get(example["port"], ())) if is_addressed else ():
            self._give(subnet, port["port"], vm["state"])
        return port

    def _new_disk(self, vm: Row, example: Row) -> None:
        old = self._dump.rows["volumes"].get(example["volume"], Row())
        model = self._rows["volumes"].get(example["volume"], old).but(made_up=example["made_up"])
        path = old["path"] and f"{old['path']}-{next(self._serial)}"
        size = model["size_gb"] * model["source"].startswith("agent")  # A domain does not tell it.
        id = self._new("volumes", model, path=path, project=vm["project"], size_gb=size)["volume"]
        standing = {column: vm[column] for column in ("vm", "state", "reason", "source")}
        self.evidence.attachments[id, vm["vm"]] = Row(standing, volume=id, device="vdz")

    def _new_vm(self, *, has_card: bool = True, **values: str) -> Row:
        model = self._model
        vm = self._new("vms", model, **{"name": f"rehearsal-{next(self._serial)}"} | values)
        vm["uuid"], old_uuid = vm["vm"] if is_uuid(vm["vm"]) else self._like(""), uuid_of(model)
        domain = model["domain"] or self._dump.rows["vms"][model["vm"]]["domain"] or "vm1"
        vm["domain"] = domain.replace(old_uuid, vm["uuid"]) if old_uuid and old_uuid in domain else self._like(domain)
        for port in self._ports[model["vm"]][:has_card]:
            self._new_card(vm, port)
        for disk in self._disks[model["vm"]][:1]:
            self._new_disk(vm, disk)
        return vm

    def add_vms(self) -> None:
        model, never = self._model, self._never
        self._new_vm(name=AWKWARD)
        self._new_vm(name=self._dump.rows["vms"][model["vm"]]["name"] or "twin", power="stopped")
        self._new_vm(project="", power="paused")
        self._new_vm(state="unknown", reason="unreachable")
        for subnet, _ in self._keys(model)[: self._dump.has("ips", "shared")]:
            cards = [self._new_card(self._new_vm(has_card=False), self._ports[model["vm"]][0]) for _ in range(2)]
            for ip in islice(self._free(subnet), 1):
                self.evidence.ips[subnet, ip] = tuple(Holder(card["port"], True, "live") for card in cards)
        if "new-project" not in never:
            self._new_vm(project=self._like(model["project"] or "project"))
        if "new-host" not in never:
            host = self._like(model["host"])
            self._rows["hosts"][host] = self._rows["hosts"].get(model["host"], Row()).but(host=host)
            self._new_vm(host=host)
        for subnet, _ in self._keys(model)[:1]:
            self._give(subnet, "", "reserved")
            if "new-subnet" not in never:
                example = self._dump.rows["subnets"][subnet].but(made_up="subnet" * subnet.isdigit())
                new = self._new("subnets", example, cidr=NEW_RANGE, proof="")
                card = self._new_card(self._new_vm(has_card=False), self._ports[model["vm"]][0], is_addressed=False)
                self._give(new["subnet"], card["port"])

    def start(self) -> None:
        for id in islice((id for id, old in self._dump.rows["vms"].items() if old["power"] == "stopped"), 1):
            old = self._dump.rows["vms"][id]
            if old["locked"] != "true":
                self._rows["vms"][id] = old.but(host=old["host"] or self._model["host"], power="running", **_SEEN)

    def _set_standing(self, vm: Row, of_parts: str, **standing: str) -> None:
        self._change(vm, **standing)
        for port in self._ports[vm["vm"]]:
            self._rows["ports"][port["port"]] = port.but(**standing)
        for key in self._keys(vm):
            self.evidence.ips[key] = (Holder(self._dump.ips[key][0].port, state=of_parts),)
        for disk in self._disks[vm["vm"]]:
            self.evidence.attachments[disk["volume"], vm["vm"]] = disk.but(**standing | {"state": of_parts})

    def silence(self, vm: Row) -> None:
        """A silent host also leaves unproven the subnets that it reaches.

        Here those are the VM's own, and one of each other sort. The rest show a map that withholds too much."""
        self._set_standing(vm, "unknown", **_SILENT)
        self.evidence.may_hide_volumes = True
        own = dict(self._keys(vm))
        own_last = sorted(self._dump.rows["subnets"].items(), key=lambda each: each[0] in own)
        sorts = {(":" in row["cidr"], row["pooled"]): id for id, row in own_last}
        for id in {*sorts.values(), *own} & self._rows["subnets"].keys():
            self._rows["subnets"][id] = self._rows["subnets"][id].but(proof="")

    def delete_and_reuse_its_address(self, vm: Row) -> None:
        self._set_standing(vm, "reserved", state="absent")
        heir = self._new_vm(has_card=False)
        for port in self._ports[vm["vm"]][:1]:
            card = self._new_card(heir, port, is_addressed=False)
            for key in self._addresses.get(port["port"], ()):
                self.evidence.ips[key] = (Holder(card["port"], state="live"),)
        for disk in self._disks[vm["vm"]][: "detach" not in self._never]:
            self.evidence.attachments[disk["volume"], heir["vm"]] = disk.but(vm=heir["vm"])

    def delete_and_reuse_its_mac(self, vm: Row) -> None:
        self._set_standing(vm, "reserved", state="absent")
        for port in self._ports[vm["vm"]][:1]:
            self._new_card(self._new_vm(has_card=False), port, mac=port["mac"])

    def move(self, vm: Row) -> None:
        for other in islice((each for each in self._running if each["host"] != vm["host"]), 1):
            self._change(vm, host=other["host"])

    def resize(self, vm: Row) -> None:
        """To another VM's size if there is one, since an application may sell only some."""
        columns = [column for column in ("vcpus", "ram_mb") if vm[column]]
        others = (each for each in self._running if all(each[column] not in ("", vm[column]) for column in columns))
        other = next(others, Row({column: str(int(vm[column]) * 2) for column in columns}))
        self._change(vm, **{column: other[column] for column in columns})
        for disk in self._disks[vm["vm"]][:1]:
            if (volume := self._rows["volumes"].get(disk["volume"], Row()))["size_gb"]:
                self._rows["volumes"][disk["volume"]] = volume.but(size_gb=str(int(volume["size_gb"]) * 2))

    def stop(self, vm: Row) -> None:
        self._change(vm, power="stopped")

    def rename(self, vm: Row) -> None:
        """It also gets another owner if machines tell of those, and its card another network."""
        others = (each["project"] for each in self._running if each["project"] not in ("", vm["project"]))
        values = {"name": f"2 {AWKWARD}", "project": next(others, vm["project"])}
        self._change(vm, **{column: values[column] for column in values.keys() & reported("vms", vm, self._dump)})
        for port in self._ports[vm["vm"]][: "moved-card" not in self._never]:
            networks = (row["network"] for row in self._dump.rows["subnets"].values())
            network = next((each for each in networks if each not in ("", port["network"])), port["network"])
            self._rows["ports"][port["port"]] = port.but(network=network, from_backup="")

    def detach(self, vm: Row) -> None:
        for disk in self._disks[vm["vm"]][-1:]:
            self.evidence.attachments[disk["volume"], vm["vm"]] = disk.but(state="absent")

    def add_card(self, vm: Row) -> None:
        for port in self._ports[vm["vm"]][:1]:
            self._new_card(vm, port)

    def add_volume(self, vm: Row) -> None:
        for disk in self._disks[self._model["vm"]][:1]:
            self._new_disk(vm, disk)

    def dispute(self, vm: Row) -> None:
        for key in self._keys(vm)[:1]:
            self.evidence.ips[key] = (Holder(self._dump.ips[key][0].port, state="conflict"),)
