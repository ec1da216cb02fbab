"""PostgreSQL with two standbys and quorum commit: parallel binary COPY, then indexes, duplicates and differences.

In its favour: the rows are encoded and the connections open before the clock starts, the indexes are built while the
queries run, only the reports are indexed, and no merged table is written. Ids are text, because they are opaque.
"""

import os
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import psutil
import psycopg

from benchmarks.peers.questions import FLAGS, questions
from benchmarks.peers.servers import Servers, find_program, servers, wait_for
from benchmarks.peers.workload import COMPARED, Answers, Result, Workload, compare
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Row
from rollcall.replica.server.layout import LOOPBACK

CORES = len(os.sched_getaffinity(0))
CONNECTIONS = max(4, min(CORES // 2, 16))
COPY_ROWS = 50_000
_MEMORY_MIB = psutil.virtual_memory().total >> 20
SETTINGS = {
    "listen_addresses": LOOPBACK,
    "unix_socket_directories": "",
    "ssl": "on",
    "fsync": "on",
    "synchronous_commit": "on",
    "synchronous_standby_names": "ANY 1 (standby1, standby2)",
    "shared_buffers": f"{min(4096, _MEMORY_MIB // 12)}MB",
    "work_mem": "256MB",
    "maintenance_work_mem": "1GB",
    "wal_buffers": "256MB",
    "max_wal_size": "32GB",
    "checkpoint_timeout": "1h",
    "wal_init_zero": "off",
    "wal_keep_size": "16GB",
    "autovacuum": "off",
    "jit": "off",
    "default_statistics_target": 10,
    "max_worker_processes": 2 * CORES + 8,
    "max_parallel_workers": 2 * CORES,
    "max_parallel_workers_per_gather": max(1, CORES // 4),
    "max_parallel_maintenance_workers": max(1, CORES // 4),
    "min_parallel_table_scan_size": "256kB",
    "parallel_setup_cost": 100,
    "parallel_tuple_cost": 0.01,
}
_COUNTS = ("vcpus", "ram_mb", "size_gb")


class Postgres:
    def __init__(self, workload: Workload, folders: list[Path]) -> None:
        self._bin = find_program("initdb", folders).parent
        version = subprocess.check_output([self._bin / "postgres", "--version"], text=True).split()[2]
        self.name = f"PostgreSQL {version}"
        self._workload = workload
        self._copies = [
            (f"{source}_{table}", _binary(table, rows[start : start + COPY_ROWS]))
            for source, tables in (("live", workload.live), ("backup", workload.believed))
            for table, rows in tables.items()
            for start in range(0, len(rows), COPY_ROWS)
        ]

    def run(self) -> Result:
        with servers() as cluster, ExitStack() as stack:
            url = self._start(cluster)
            idle: SimpleQueue[psycopg.Connection] = SimpleQueue()
            for _ in range(CONNECTIONS):
                idle.put(stack.enter_context(psycopg.connect(url, autocommit=True)))
            pool = stack.enter_context(ThreadPoolExecutor(CONNECTIONS))

            def each(work: Callable[[psycopg.Connection, Any], Answers | None], items: Iterable[Any]) -> Answers:
                def one(item: Any) -> Answers:
                    connection = idle.get()
                    try:
                        return work(connection, item) or {}
                    finally:
                        idle.put(connection)

                return {name: count for found in pool.map(one, items) for name, count in found.items()}

            each(_execute, _create_tables())
            start = time.perf_counter()
            each(_copy, self._copies)
            stages = {"saved": time.perf_counter() - start}
            each(_execute, [f"ANALYZE {source}_{table}" for table in COMPARED for source in ("live", "backup")])
            found = each(_execute, sorted(_questions(), key=lambda sql: ("_ips" not in sql, "_ports" not in sql)))
            seconds = time.perf_counter() - start
        answers = self._workload.answers
        return Result(seconds, stages, len(answers), compare(dict.fromkeys(answers, 0) | found, answers))

    def _start(self, cluster: Servers) -> str:
        def start(name: str, port: int) -> None:
            options = ("-D", name, "-p", port, "-c", f"cluster_name={name}")
            cluster.start(self._bin / "postgres", *options, stop=signal.SIGQUIT)

        def query(sql: str) -> Any:
            with psycopg.connect(url) as connection:
                return connection.execute(sql).fetchone()[0]

        url = f"postgresql://bench@{LOOPBACK}:{cluster.ports[0]}/postgres?sslmode=verify-ca&sslrootcert={cluster.ca}"
        cluster.run(self._bin / "initdb", "-D", "primary", "-U", "bench", "-A", "trust", "-E", "UTF8", "--locale=C")
        settings = SETTINGS | {"ssl_cert_file": cluster.cert, "ssl_key_file": cluster.key}
        with (cluster.home / "primary/postgresql.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
        start("primary", cluster.ports[0])
        wait_for(lambda: query("SELECT true"), "the primary", psycopg.OperationalError)
        for number in (1, 2):
            cluster.run(self._bin / "pg_basebackup", "-d", url, "-D", f"standby{number}", "-R", "--checkpoint=fast")
            start(f"standby{number}", cluster.ports[number])
        quorum = (
            "SELECT count(*) FROM pg_stat_replication JOIN pg_stat_ssl USING (pid) WHERE sync_state = 'quorum' AND ssl"
        )
        wait_for(lambda: query(quorum) == 2, "two standbys over TLS", psycopg.OperationalError)
        return url


def _create_tables() -> Iterable[str]:
    for table, columns in COLUMNS.items():
        typed = (f"{name} {'bigint' if name in _COUNTS else 'bool' if name in FLAGS else 'text'}" for name in columns)
        definition = ", ".join(typed)
        yield from (f"CREATE TABLE {source}_{table} ({definition}, attributes text)" for source in ("live", "backup"))


def _questions() -> list[str]:
    keys = {table: ", ".join(COLUMNS[table][: KEY_WIDTH[table]]) for table in COMPARED}
    return [*questions(), *(f"CREATE INDEX ON live_{table} ({key})" for table, key in keys.items())]


def _execute(connection: psycopg.Connection, sql: str) -> Answers | None:
    cursor = connection.execute(sql)
    return dict(cursor.fetchall()) if cursor.description else None


def _copy(connection: psycopg.Connection, item: tuple[str, bytes]) -> None:
    with connection.cursor().copy(f"COPY {item[0]} FROM STDIN (FORMAT binary)") as copy:
        copy.write(item[1])


def _binary(table: str, rows: list[Row]) -> bytes:
    columns = []
    for name, values in zip((*COLUMNS[table], "attributes"), zip(*rows, strict=True), strict=True):
        fields = {value: _field(name, value) for value in set(values)}
        columns.append(map(fields.__getitem__, values))
    count = struct.pack(">h", len(columns))
    body = b"".join(count + b"".join(fields) for fields in zip(*columns, strict=True))
    return b"PGCOPY\n\xff\r\n\0" + bytes(8) + body + struct.pack(">h", -1)


def _field(name: str, value: str) -> bytes:
    if name in _COUNTS:
        data = struct.pack(">q", int(value or 0))
    else:
        data = bytes([value == "true"]) if name in FLAGS else value.encode()
    return struct.pack(">i", len(data)) + data
