"""Signs that a lookalike is a newer VM or port, which has only inherited a MAC, a name or a port."""

from collections.abc import Iterator, Sequence
from ipaddress import IPv4Address

from rollcall.model.made_up import attribute, digits, reported_id
from rollcall.model.rows import PortRow, VmRow
from rollcall.model.tables import Row
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.backup.joins import domain_uuids, is_uuid

_Trait = tuple[str, str, str]  # Its name, the backup's value and the reported one.


def differences(
    table: str, listed: Sequence[Row], reported: Sequence[Row], shared: frozenset[str], former: Sequence[Row]
) -> tuple[str, ...]:
    """Returns, in words, the signs that the listed and the reported thing are two.

    Each names both values, the backup's first. `former` is what agents once reported as the backup's.
    """
    traits: set[_Trait] = set()
    if table == "vms":
        traits.update(
            ("UUID", digits(reported_id(table, old, "vm")), digits(new[0])) for old in former for new in reported
        )
    else:
        cards = ((PortRow._make(old), PortRow._make(new)) for old in former for new in reported)
        traits.update(("MAC", old.mac.lower(), new.mac.lower()) for old, new in cards)
    for old, new in ((old, new) for old in listed for new in reported):
        if table == "vms":
            traits.update(_of_vms(VmRow._make(old), VmRow._make(new), shared))
        else:  # A port that has gone to another VM looks just like a new one with its MAC.
            traits.add(("VM", PortRow._make(old).vm, PortRow._make(new).vm))
    return tuple(f"{name} ({was} and {now})" for name, was, now in sorted(traits) if was and now and was != now)


def is_made_from(mac: str, ip: str) -> bool:
    """Returns whether the MAC is derived from this address.

    Some clouds end each MAC with its IPv4 address, so that the two go to the next VM together.
    """
    return ":" not in ip and digits(mac).endswith(IPv4Address(ip).packed[1:].hex())


def _of_vms(old: VmRow, new: VmRow, shared: frozenset[str]) -> Iterator[_Trait]:
    uuids = domain_uuids(old) or [digits(old.vm)] * (is_uuid(old.vm) and "UUID" not in shared)
    if uuids and digits(new.vm) not in uuids:
        yield "UUID", uuids[0], digits(new.vm)
    if "UUID" in shared:
        return
    yield "domain", attribute(old, "domain"), attribute(new, "domain") or new.name
    # A VM can move or grow. But then one trait alone is all that tells it from any newer VM.
    columns = {"project"} if len(shared - {"port"}) > 1 else {"project", "host", "vcpus", "ram_mb"}
    for column in columns.difference(blanks.unseen(new)):
        yield column, getattr(old, column), getattr(new, column)
