"""What nova derived from a VM's former flavor, and keeps beside it. It builds the domain from that at a hard reboot."""

import json
import re
from typing import NamedTuple

import msgspec

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.evidence import Fact

_ALIAS = re.compile(r'"alias_name":\s*"')  # A port's request has none.


class Derived(NamedTuple):
    has_numa: bool = False  # The topology also has the pinned cores and the huge pages.
    has_cards: bool = False
    has_memory: bool = False  # Persistent memory, which nova erases with the VM.

    @classmethod
    def of(cls, row: schema.InstanceExtra) -> "Derived":
        return cls(bool(row.numa_topology), bool(_ALIAS.search(row.pci_requests)), '"identifier"' in row.resources)

    def has_lost_numa(self, vm: Fact) -> bool:
        """Only a resize takes it away."""
        return self.has_numa and "cpu/numa" not in vm["features"].split()

    def unrestored(self, vm: Fact) -> list[str]:
        """After a resize. The host's devices stay recorded as this VM's, though another may have them now."""
        kept = {
            "NUMA topology": self.has_numa and not self.has_lost_numa(vm),
            "PCI devices": self.has_cards,
            "persistent memory": self.has_memory,
        }
        return [what for what, is_kept in kept.items() if is_kept]


class OwnFlavor(msgspec.Struct, frozen=True):
    """A VM's own copy, which outlives the flavor."""

    name: str | None = None
    vcpus: int | None = None
    memory_mb: int | None = None
    swap: int | None = None
    extra_specs: dict[str, object] | None = None


class VersionedFlavor(msgspec.Struct, frozen=True, rename={"data": "nova_object.data"}):
    data: OwnFlavor


class _Copies(msgspec.Struct, frozen=True):
    cur: VersionedFlavor


def own_flavor(row: schema.InstanceExtra) -> OwnFlavor | None:
    try:
        return msgspec.json.decode(row.flavor, type=_Copies).cur.data
    except msgspec.DecodeError:
        return None


def flavor_name(row: schema.InstanceExtra) -> str:
    return (own_flavor(row) or OwnFlavor()).name or ""


def has_other_specs(row: schema.InstanceExtra, vm: Fact) -> bool:
    """Whether the domain names other extra specs, or other swap, than the VM's own copy of its flavor has."""
    if not (own := own_flavor(row)):
        return False
    has_other_swap = bool(vm["flavor"]) and vm["swap_mb"] not in ("", str(own.swap or 0))
    return has_other_swap or (bool(vm["extra_specs"]) and own.extra_specs != json.loads(vm["extra_specs"]))
