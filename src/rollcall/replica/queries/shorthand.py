"""What a database, such as OpenStack's, tells in another way than machines do."""

from collections.abc import Iterator

import numpy as np

from rollcall.model.made_up import attribute
from rollcall.model.rows import IpRow, PortRow, VolumeRow
from rollcall.model.tables import Key, Row
from rollcall.model.views import Difference
from rollcall.replica.columns.tables import Columns
from rollcall.replica.facts.backup import blanks
from rollcall.replica.facts.backup.contradictions import on_offer
from rollcall.replica.facts.fleet import ranges
from rollcall.replica.facts.rows import cards
from rollcall.replica.rules.world import World


def is_told_otherwise(world: World, table: str, row: Row, old: Row | None) -> bool:
    """A backup may have only a port's addresses, one holder of a shared address, and one of a volume's ids."""
    if table == "ports":
        return not old and bool(world.backup.children("ips", row[0]))
    if table == "ips":
        return old is not None and IpRow._make(old).shared == "true"
    return bool(attribute(row, "alias_of"))


def unbound_holders(backup: Columns, address: Key) -> list[str]:
    """Its ports that have no VM."""
    ports = {IpRow._make(row).port for row in backup.find("ips", address)}
    return sorted(port for port in ports if not any(PortRow._make(row).vm for row in backup.find("ports", (port,))))


def explains(copy: World, table: str, key: Key, found: Difference) -> bool:
    """A reload is held to more: a VM's port needs its row, and a holder that no machine shows must have no VM."""
    if found.change != ("changed" if table == "ips" else "created"):
        return False
    rows, listed = [claim.row for claim in copy.claims.current(table, key)], copy.backup.find(table, key)
    if table == "ports" and any(row.vm for row in rows):
        return False
    if table == "ips" and found.before not in ({"port": port} for port in unbound_holders(copy.backup.columns, key)):
        return False
    return bool(rows) and all(is_told_otherwise(copy, table, row, min(listed, default=None)) for row in rows)


def names_no_host(baseline: Columns, found: Difference) -> bool:
    """Returns whether a volume only lacks its host, as in the store's backup. A newer one may if all there did."""
    if found.kind != "volume" or found.change != "changed" or found.before != {"host": ""}:
        return False
    if rows := baseline.find("volumes", (found.id,)):
        return not any(VolumeRow._make(row).host for row in rows)
    everything = np.arange(len(baseline.keys["volumes"]))
    return bool(len(everything) and blanks.are_empty(baseline, "volumes", "host", everything).all())


def held_for_nobody(world: World, holders: dict[Key, set[str]]) -> dict[Key, bool]:
    """Returns the held addresses that are tied to no port, card or VM, each with whether the backup lists it."""
    found = {}
    for key in (key for key, ports in holders.items() if ports == {""}):
        listed, told = world.backup.find("ips", key), world.claims.find("ips", key)
        if not any([*(attribute(row, "held_for") for row in listed), *(cards.named(c.row.attributes) for c in told)]):
            found[key] = bool(listed)
    return found


def never_given_out(copy: World, portless: dict[Key, bool]) -> Iterator[Key]:
    """Yields those that the database keeps back by its subnet's row alone. If one had a row of its own in the store's
    backup, somebody may ask for it by name, unless it is the gateway."""
    for key, was_listed in portless.items():
        if (subnet := copy.state.map.backup_subnets.get(key[0])) and not copy.backup.find("ips", key):
            is_kept_back = ranges.holds([ranges.span(subnet.cidr)], key[1]) and not ranges.holds(
                on_offer(subnet), key[1]
            )
            if key[1] in ranges.gateways(subnet) or (is_kept_back and not was_listed):
                yield key
