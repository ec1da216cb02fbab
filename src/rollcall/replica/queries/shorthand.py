"""What a database, such as OpenStack's, tells in another way than machines do."""

from rollcall.model.made_up import attribute
from rollcall.model.rows import IpRow, PortRow
from rollcall.model.tables import Key, Row
from rollcall.model.views import Difference
from rollcall.replica.columns.tables import Columns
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
