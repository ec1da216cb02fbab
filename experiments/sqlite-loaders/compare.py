"""Ways to turn an export's ips.csv into SQLite files, one for each batch: `python compare.py EXPORT`."""

import os
import sqlite3
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import pyarrow as pa

from rollcall.backup.text import join, text_bytes
from rollcall.export.tables import Table, json_text, typed


def opened(path, columns, connect=sqlite3.connect):
    database = connect(path)
    for statement in ("PRAGMA journal_mode = OFF", "PRAGMA synchronous = OFF", f"CREATE TABLE t ({','.join(columns)})"):
        with closing(database.cursor()) as cursor:
            cursor.execute(statement)
    return closing(database)


def bound(path, columns):
    with opened(path, columns) as database, database:
        rows = zip(*(values.to_pylist() for values in columns.values()), strict=True)
        database.executemany(f"INSERT INTO t VALUES ({','.join('?' * len(columns))})", rows)


def json(path, columns):
    """One statement a batch, so the interpreter's lock is free."""
    rows = join("[", join(*(json_text(values).fill_null("null") for values in columns.values()), separator=","), "],")
    picked = ",".join(f"json_extract(value, '$[{place}]')" for place in range(len(columns)))
    with opened(path, columns) as database, database:
        text = f"[{text_bytes(rows)[:-1].tobytes().decode()}]"
        database.execute(f"INSERT INTO t SELECT {picked} FROM json_each(?)", [text])


def adbc(path, columns):
    from adbc_driver_sqlite import dbapi

    with opened(path, columns, partial(dbapi.connect, autocommit=True)) as database, database.cursor() as cursor:
        cursor.adbc_ingest("t", pa.table(columns), mode="append")


def main():
    with Path(sys.argv[1], "ips.csv").open("rb") as file:
        batches = list(Table("ips", file).convert(partial(typed, "ips")))
    pools = {
        "1 thread": partial(ThreadPoolExecutor, 1),
        "8 threads": partial(ThreadPoolExecutor, 8),
        "8 processes": partial(ProcessPoolExecutor, 8, get_context("spawn")),
    }
    for load, where in ((bound, "1 thread"), (bound, "8 processes"), (json, "8 threads"), (adbc, "8 threads")):
        wall, cpu = time.monotonic(), sum(os.times()[:4])
        with tempfile.TemporaryDirectory() as scratch, pools[where]() as pool:
            list(pool.map(load, [f"{scratch}/{number}" for number in range(len(batches))], batches))
        print(f"{load.__name__}, {where}: {time.monotonic() - wall:.1f} s, {sum(os.times()[:4]) - cpu:.1f} s of CPU")


if __name__ == "__main__":
    main()
