"""What a database, such as OpenStack's, tells in another way than machines do."""

from rollcall.model.made_up import attribute
from rollcall.model.rows import IpRow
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


def explains(copy: World, baseline: Columns, table: str, key: Key, found: Difference) -> bool:
    """A reload is held to more: a VM's port needs its row, and a holder that no machine shows must be in `baseline`."""
    if found.change != ("changed" if table == "ips" else "created"):
        return False
    rows, listed = [claim.row for claim in copy.claims.current(table, key)], copy.backup.find(table, key)
    if table == "ports" and any(row.vm for row in rows):
        return False
    if table == "ips":
        on_record = {IpRow._make(each[1]).port for each in baseline.look_up("ips", key)}
        unbound = {port for port in on_record if not any(row.vm for row in copy.backup.find("ports", (port,)))}
        if list(found.before) != ["port"] or found.before["port"] not in unbound:
            return False
    return bool(rows) and all(is_told_otherwise(copy, table, row, min(listed, default=None)) for row in rows)
