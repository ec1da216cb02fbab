"""The backup's rows. They never meet agents' rows in one table, so they cannot overwrite one."""

from typing import Protocol

from rollcall_v04.v03 import native
from rollcall_v04.v03.ledger.columns import PARENT_COLUMN, Columns
from rollcall_v04.v03.ledger.hashing import hash_text
from rollcall_v04.v03.ledger.index import Index
from rollcall_v04.v03.ledger.lots import Intake
from rollcall_v04.v03.ledger.topology import Topology
from rollcall_v04.v03.model.tables import Key, Row


def _load(columns: Columns, blocks: list[bytes]) -> None:
    intake = Intake[None]()
    for left, block in enumerate(blocks, 1 - len(blocks)):
        intake.add(block, None)
        if intake.full or not left:
            with native.meanwhile([columns.indexing(new.table) for new in columns.append(intake.take()[0])]):
                pass


class Work(Protocol):
    def done(self) -> bool: ...
    def result(self) -> None: ...


class Ahead:
    """The first parts that wait to be admitted, as columns. Nothing else reads those, so any thread may `load` them."""

    def __init__(self) -> None:
        self.columns, self.parts = Columns(), 0
        self.work: Work | None = None

    def finish(self) -> None:
        if self.work:
            self.work.result()


class Backup:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self.columns = Columns()
        self._ahead = Ahead()
        self._children: dict[str, Index] = {}

    @property
    def ahead(self) -> Ahead | None:
        """None once parts have been admitted: the rest must go into the same columns."""
        return None if len(self.columns.offsets) > 1 else self._ahead

    def add(self, blocks: list[bytes]) -> None:
        known = {table: len(keys) for table, keys in self.columns.keys.items()}
        if ahead := self.ahead:
            ahead.finish()
            self.columns, blocks, self._ahead = ahead.columns, blocks[ahead.parts :], Ahead()
        _load(self.columns, blocks)
        self._children.clear()
        self._map(known)

    def find(self, table: str, key: Key) -> list[Row]:
        """Sorted, because the backup's parts may arrive in any order."""
        return sorted(set(self.columns.find(table, key)))

    def children(self, table: str, parent: str) -> list[Row]:
        """A VM's ports or attachments, or a port's addresses. The first call for a table builds its index."""
        column = PARENT_COLUMN[table]
        if table not in self._children:
            self._children[table] = Index.of(self.columns.hashes(table, column))
        rows = (self.columns.row(table, number) for number in self._children[table].find(hash_text(parent)))
        return sorted(row for row in rows if row[column] == parent)

    def _map(self, known: dict[str, int]) -> None:
        """Pass on what the rows after these say of hosts and subnets."""
        topology, columns = self._topology, self.columns
        hosts = columns.rows("hosts", slice(known["hosts"], None))
        topology.map.backup_hosts.update((row[0], row) for row in hosts)
        holders = [host for host in columns.values("vms", 1, slice(known["vms"], None))[0] if host]
        topology.map.backup_holders.update(dict.fromkeys(holders))
        for host in dict.fromkeys([*(row[0] for row in hosts), *holders]):
            topology.locate(host)
        for row in columns.rows("subnets", slice(known["subnets"], None)):
            topology.map.backup_subnets[row[0]] = row
            topology.forget_subnet(row[0])

    def clear(self) -> None:
        self._children.clear()
        self._ahead, known = Ahead(), self._topology.map
        hosts, subnets = [*known.backup_hosts, *known.backup_holders], known.backup_subnets
        self.columns, known.backup_hosts, known.backup_holders, known.backup_subnets = Columns(), {}, {}, {}
        for host in hosts:
            self._topology.locate(host)
        for subnet in subnets:
            self._topology.forget_subnet(subnet)
