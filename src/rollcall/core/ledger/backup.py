"""The backup's rows. They never meet agents' rows in one table, so they cannot overwrite one."""

from collections.abc import Iterator
from contextlib import contextmanager

from rollcall import native
from rollcall.core.ledger.columns import PARENT_COLUMN, Added, Columns
from rollcall.core.ledger.hashing import hash_text
from rollcall.core.ledger.index import Index
from rollcall.core.ledger.lots import Intake
from rollcall.core.ledger.topology import Topology
from rollcall.model.tables import Key, Row


class Backup:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self.columns = Columns()
        self.intake: Intake[None] = Intake()
        self._children: dict[str, Index] = {}

    def add(self, block: bytes) -> None:
        self.intake.add(block, None)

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

    @contextmanager
    def merging(self) -> Iterator[None]:
        """Its rows are indexed during the block, which must not read them."""
        self._children.clear()
        added = self.columns.append(self.intake.take()[0])
        with native.meanwhile([self.columns.indexing(new.table) for new in added]):
            self._map(added)
            yield

    def _map(self, added: list[Added]) -> None:
        topology, columns = self._topology, self.columns
        for new in added:
            if new.table == "hosts":
                for row in columns.rows(new.table, new.rows):
                    topology.map.backup_hosts[row[0]] = row
                    topology.locate(row[0])
            elif new.table == "vms":
                for host in filter(None, columns.values("vms", 1, new.rows)[0]):
                    if host not in topology.map.backup_holders:
                        topology.map.backup_holders[host] = None
                        topology.locate(host)
            elif new.table == "subnets":
                for row in columns.rows(new.table, new.rows):
                    topology.map.backup_subnets[row[0]] = row
                    topology.forget_subnet(row[0])

    def clear(self) -> None:
        self._children.clear()
        self.intake, known = Intake(), self._topology.map
        hosts, subnets = [*known.backup_hosts, *known.backup_holders], known.backup_subnets
        self.columns, known.backup_hosts, known.backup_holders, known.backup_subnets = Columns(), {}, {}, {}
        for host in hosts:
            self._topology.locate(host)
        for subnet in subnets:
            self._topology.forget_subnet(subnet)
