"""DuckDB on all cores, with no replication and no TLS: the fastest way that a user would find to do the merge alone.

In its favour: the rows are Arrow tables in its own process before the clock starts, no index is built, and no merged
table is written. `duckdb` saves both sides in a database file first. `duckdb-memory` saves nothing at all.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.peers.questions import FLAGS, questions
from benchmarks.peers.workload import Answers, Result, Workload, compare
from rollcall.model.tables import COLUMNS, Row


class Duck:
    def __init__(self, workload: Workload, saves: bool) -> None:
        self.name = f"DuckDB {duckdb.__version__}" + ("" if saves else ", nothing saved")
        self._workload, self._saves = workload, saves
        sides = {"live": workload.live, "backup": workload.believed}
        self._tables = {f"{side}_{t}": _arrow(t, rows) for side, tables in sides.items() for t, rows in tables.items()}

    def run(self) -> Result:
        with (
            tempfile.TemporaryDirectory(prefix="rollcall-duck-") as folder,
            duckdb.connect(f"{folder}/cloud.db" if self._saves else ":memory:") as database,
            ThreadPoolExecutor(len(self._tables)) as pool,
        ):

            def load(name: str) -> None:
                database.cursor().from_arrow(self._tables[name]).create(name)

            def ask(sql: str) -> Answers:
                return dict(database.cursor().execute(sql).fetchall())

            start = time.perf_counter()
            list(pool.map(load, self._tables))
            stages = {"saved" if self._saves else "loaded": time.perf_counter() - start}
            found = {name: count for answers in pool.map(ask, questions()) for name, count in answers.items()}
            seconds = time.perf_counter() - start
        answers = self._workload.answers
        return Result(seconds, stages, len(answers), compare(dict.fromkeys(answers, 0) | found, answers))


def _arrow(table: str, rows: list[Row]) -> pa.Table:
    """In batches, since each is one thread's unit of work."""
    names = (*COLUMNS[table], "attributes")
    columns = {name: pa.array([row[place] for row in rows], pa.string()) for place, name in enumerate(names)}
    whole = pa.table({name: pc.equal(cells, "true") if name in FLAGS else cells for name, cells in columns.items()})
    return pa.Table.from_batches(whole.to_batches(122_880), whole.schema)
