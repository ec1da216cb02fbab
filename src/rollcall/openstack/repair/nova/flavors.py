"""The JSON in which nova keeps a VM's flavor and its request to the scheduler."""

import re
from collections import defaultdict
from dataclasses import dataclass, field

import msgspec

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.dump.databases import Database
from rollcall.model.columns import Column
from rollcall.openstack.repair.evidence import Fact
from rollcall.openstack.repair.work import Server, derived_id

_SIZES: tuple[Column, ...] = ("vcpus", "ram_mb", "root_gb", "ephemeral_gb", "swap_mb")
_SHOWN: tuple[Column, ...] = ("flavor", "flavor_id", "extra_specs", *_SIZES)


@dataclass(frozen=True, slots=True)
class Flavor:
    name: str
    vcpus: int
    memory_mb: int
    root_gb: int
    ephemeral_gb: int
    swap: int
    flavorid: str
    id: int = 0  # 0 if the dump has no such flavor.
    extra_specs: dict[str, str] = field(default_factory=dict)

    def resources(self, *, from_volume: bool) -> dict[str, int]:
        swap_gb = -(-self.swap // 1024)
        disk_gb = (0 if from_volume else self.root_gb) + self.ephemeral_gb + swap_gb
        return {"VCPU": self.vcpus, "MEMORY_MB": self.memory_mb} | ({"DISK_GB": disk_gb} if disk_gb else {})

    def further_resources(self) -> list[str]:
        """The extra specs that take more of a host than `resources` says."""
        return sorted(
            key for key, amount in self.extra_specs.items() if re.match(r"resources[\w-]*:", key) and amount != "0"
        )

    def primitive(self) -> dict[str, object]:
        own = {name: getattr(self, name) for name in self.__slots__}
        fixed = {"rxtx_factor": 1.0, "vcpu_weight": 0, "disabled": False, "is_public": True, "deleted": False}
        unset = dict.fromkeys(("description", "created_at", "updated_at", "deleted_at"))
        return _versioned("Flavor", "1.2", own | fixed | unset)


class Flavors:
    def __init__(self, api: Database) -> None:
        self._by_name = {flavor.name: flavor for flavor in api.rows(schema.Flavor)}
        self._by_id = {flavor.id: flavor for flavor in self._by_name.values()}
        self._by_domain: dict[tuple[str, ...], Flavor] = {}
        self._specs: dict[str, dict[str, str]] = defaultdict(dict)
        for spec in api.rows(schema.ExtraSpec):
            self._specs[spec.flavor_id][spec.key] = spec.value

    def lacks(self, row: schema.Instance) -> bool:
        return row.instance_type_id not in self._by_id

    def has_changed(self, row: schema.Instance, vm: Fact, own_name: str) -> bool:
        """Whether the domain names another flavor than the record does. Sizes alone do not show its extra specs.

        `own_name` is that of the record's flavor, if that has been deleted.
        """
        if not vm["flavor"]:
            return False
        sizes: dict[Column, str] = {"vcpus": row.vcpus, "ram_mb": row.memory_mb}
        sizes |= {"root_gb": row.root_gb, "ephemeral_gb": row.ephemeral_gb}
        old = self._by_id.get(row.instance_type_id)
        is_renamed = (old.name if old else own_name) not in ("", vm["flavor"])
        return is_renamed or any(vm[name] and int(vm[name]) != int(size or 0) for name, size in sizes.items())

    def of(self, vm: Fact) -> Flavor:
        """As the domain has it. The dump's flavor adds what an older nova leaves out, if name and sizes agree."""
        if (shown := tuple(map(vm.__getitem__, _SHOWN))) not in self._by_domain:
            self._by_domain[shown] = self._as_shown(Fact(zip(_SHOWN, shown, strict=True)))
        return self._by_domain[shown]

    def _as_shown(self, vm: Fact) -> Flavor:
        name = vm["flavor"] or "recovered"
        vcpus, memory, root, ephemeral, swap = sizes = [int(vm[column] or 0) for column in _SIZES]
        specs = msgspec.json.decode(vm["extra_specs"] or "{}", type=dict[str, str])
        row = self._by_name.get(name)
        row = row if row and vm["flavor_id"] in ("", row.flavorid) else None
        if row and sizes == [int(n or 0) for n in (row.vcpus, row.memory_mb, row.root_gb, row.ephemeral_gb, row.swap)]:
            specs = specs if vm["extra_specs"] else self._specs[row.id]
            return Flavor(name, vcpus, memory, root, ephemeral, swap, row.flavorid, int(row.id), specs)
        flavor_id = vm["flavor_id"] or derived_id("flavor", name)
        return Flavor(name, vcpus, memory, root, ephemeral, swap, flavor_id, extra_specs=specs)


def request_spec(server: Server, flavor: Flavor, hardware: dict[str, str], *, from_volume: bool) -> dict[str, object]:
    """A request with no constraints: the zone, hints and server group that the owner asked for are lost."""
    vm = server.fact
    properties = _versioned("ImageMetaProps", "1.34", {key.removeprefix("image_"): hardware[key] for key in hardware})
    image = {"properties": properties} | ({"id": vm["image"]} if vm["image"] else {})
    unset = ("numa_topology", "availability_zone", "ignore_hosts", "force_hosts", "force_nodes", "retry")
    fields = dict.fromkeys((*unset, "requested_destination", "instance_group"))
    limits = dict.fromkeys(("numa_topology", "vcpu", "disk_gb", "memory_mb"))
    return _versioned(
        "RequestSpec",
        "1.14",
        {
            **fields,
            "instance_uuid": vm["vm"],
            "project_id": server.project,
            "user_id": server.user,
            "flavor": flavor.primitive(),
            "image": _versioned("ImageMeta", "1.8", dict(image)),
            "is_bfv": from_volume,
            "num_instances": 1,
            "pci_requests": _versioned("InstancePCIRequests", "1.1", {"requests": []}),
            "limits": _versioned("SchedulerLimits", "1.0", dict(limits)),
            "security_groups": _versioned("SecurityGroupList", "1.1", {"objects": []}),
            "scheduler_hints": {},
            "requested_resources": [],
        },
    )


def no_key_pairs() -> dict[str, object]:
    return _versioned("KeyPairList", "1.3", {"objects": []})


def _versioned(name: str, version: str, data: dict[str, object]) -> dict[str, object]:
    parts = {"name": name, "namespace": "nova", "version": version, "data": data}
    return {f"nova_object.{key}": value for key, value in parts.items()}
