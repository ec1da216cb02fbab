"""What nova derived from a VM's former flavor, and keeps beside it. It builds the domain from that at a hard reboot."""

import json
import re
from typing import NamedTuple

from rollcall.backup.openstack import schema
from rollcall.backup.openstack.repair.evidence import Fact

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


def flavor_name(row: schema.InstanceExtra) -> str:
    """Of the VM's own copy, which outlives the flavor."""
    try:
        return str(json.loads(row.flavor)["cur"]["nova_object.data"]["name"])
    except (ValueError, LookupError, TypeError):
        return ""


def has_other_specs(row: schema.InstanceExtra, vm: Fact) -> bool:
    """Whether the domain names other extra specs than the VM's own copy of its flavor has."""
    if not (vm["extra_specs"] and row.flavor):
        return False
    return bool(json.loads(row.flavor)["cur"]["nova_object.data"].get("extra_specs") != json.loads(vm["extra_specs"]))
