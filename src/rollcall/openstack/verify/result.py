"""Reads what a script has left in the scratch server: only the wanted columns, and the tables side by side."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain

from rollcall.backup.openstack.dump.databases import Batch, Databases, pack, wanted_of
from rollcall.common.forks import Fork
from rollcall.database.mysql.scratch import Scratch, connections
from rollcall.openstack.verify.columns import TABLES


def read_result(scratch: Scratch) -> Databases:
    """Return the rows that a dump of the server would give."""
    wanted = wanted_of(TABLES)
    tables = [
        partial(_read, scratch, database, table, [name if name in columns else "" for name in wanted[table].columns])
        for (database, table), columns in sorted(scratch.columns().items())
        if table in wanted and wanted[table].required <= columns
    ]
    with ThreadPoolExecutor(connections()) as pool:
        return Databases([], TABLES, selected=chain.from_iterable(pool.map(lambda read: Fork(read).result(), tables)))


def _read(scratch: Scratch, database: str, table: str, columns: list[str]) -> list[Batch]:
    portions = chain([[]], scratch.read_table(database, table, columns))
    return [Batch(scratch.folder, database, table, not rows, pack(rows)) for rows in portions]
