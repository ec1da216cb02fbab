"""The entries of report.json: for one field of one resource, its value after the repair and where that comes from."""

from enum import StrEnum

import msgspec

from rollcall.openstack.repair.policy import EVERY, FIELDS


class Standing(StrEnum):
    SEEN = "seen"  # A machine shows it.
    DUMPED = "dumped"  # No machine confirms it, so it stays as in the dump.
    SAFE = "made-safe"  # No machine shows it, and the dump's value could do harm.
    WITHHELD = "withheld"  # It is held out of use until a later repair, or an operator, knows better.
    LOST = "lost"  # Neither the dump nor a machine has it, so the value is a substitute.


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    kind: str
    id: str
    field: str
    standing: Standing
    value: object = msgspec.UNSET  # It has none if the dump has it, or if the database's server will choose it.
    why: str = ""

    def __post_init__(self) -> None:
        if self.field not in ("exists", EVERY, *FIELDS[self.kind]):
            raise KeyError(f"the policy has no field {self.field} of a {self.kind}")


def _with_values(standing: Standing, kind: str, resource: str, values: dict[str, object]) -> list[Entry]:
    return [Entry(kind, resource, field, standing, value) for field, value in values.items()]


def seen(kind: str, resource: str, /, **values: object) -> list[Entry]:
    """Return entries for values that are taken from the machines."""
    return _with_values(Standing.SEEN, kind, resource, values)


def made_safe(kind: str, resource: str, /, **values: object) -> list[Entry]:
    """Return entries for values that replace the dump's, since those could do harm."""
    return _with_values(Standing.SAFE, kind, resource, values)


def withheld(kind: str, resource: str, /, **values: object) -> list[Entry]:
    """Return entries for values that keep a resource out of use."""
    return _with_values(Standing.WITHHELD, kind, resource, values)


def lost(kind: str, resource: str, /, **values: object) -> list[Entry]:
    """Return entries for substitutes. `exists=False` says that the resource is not added."""
    return _with_values(Standing.LOST, kind, resource, values)


def dumped(kind: str, resource: str, /, *fields: str) -> list[Entry]:
    """Return entries for fields that stay as in the dump. With none, all do, and the resource may have been deleted."""
    return [Entry(kind, resource, field, Standing.DUMPED) for field in fields or (EVERY,)]
