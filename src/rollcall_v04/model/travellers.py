"""What can migrate: a VM, or a port that belongs to none. Everything else only goes along with one of those."""

from typing import Literal

from rollcall_v04.model.tables import COLUMNS, Tables

Travels = Literal["vms", "ports"]
Traveller = tuple[Travels, str]  # Table and id.
POWER = COLUMNS["vms"].index("power")
_VM = COLUMNS["ports"].index("vm")


def travellers(tables: Tables) -> dict[Traveller, str]:
    """Each with its power, which is empty for a port."""
    found: dict[Traveller, str] = {("vms", row[0]): row[POWER] for row in tables.get("vms", ())}
    return found | {("ports", row[0]): "" for row in tables.get("ports", ()) if not row[_VM]}
