"""Larkspur with a stopped copy of many VMs, for `benchmarks.conflicts`. Arrow's joins work out the right answers."""

import gc
import multiprocessing
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from benchmarks.peers.workload import COMPARED, Answers
from benchmarks.store_share import Share
from rollcall.backup import read_backup, read_rows
from rollcall.drill import generate
from rollcall.drill.machine import Machine, Subnets
from rollcall.model import blocks
from rollcall.model.tables import COLUMNS, KEY_WIDTH, Tables

HOSTED = sorted(COLUMNS.keys() - {"subnets"})
HOSTS_PER_PART = 500


def make(seed: int, scale: float, copied: float) -> Share:
    with tempfile.TemporaryDirectory(prefix="rollcall-estate-") as scratch:
        generate.write(folder := Path(scratch), "larkspur", seed, scale)
        live = {table: _read(folder / "live" / f"{table}.csv") for table in HOSTED}
        live |= _with_copies(live, np.random.default_rng(seed).random(len(live["vms"])) < copied)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool:
            encoded = pool.map(_encode, _split(live, folder))
            expected = _expected(live, {table: _read(folder / "backup" / f"{table}.csv") for table in COMPARED})
            reports = dict(sorted(item for part in encoded for item in part.items()))
        return Share(reports, read_backup([folder / "backup"]), expected)


def _read(path: Path) -> pa.Table:
    with path.open() as file:
        types = dict.fromkeys(file.readline().strip().split(","), pa.string())
    return pyarrow.csv.read_csv(path, convert_options=pyarrow.csv.ConvertOptions(column_types=types))


def _with_copies(live: dict[str, pa.Table], chosen: np.ndarray) -> dict[str, pa.Table]:
    """Each copy is on the next hypervisor of its rack, with its ports and addresses."""
    racks = defaultdict(list)
    for host in live["hosts"].filter(pc.field("kind") == "hypervisor").to_pylist():
        racks[host["rack"]].append(host["host"])
    own = pa.array([host for rack in racks.values() for host in rack])
    neighbours = pa.array([host for rack in racks.values() for host in rack[1:] + rack[:1]])
    vms = live["vms"].filter(chosen)
    vms = _replaced(vms, "power", pa.array(["stopped"] * len(vms), pa.string()))
    ports = live["ports"].filter(_among(vms, "vm"))
    ips = live["ips"].filter(_among(ports, "port") & pc.field("host").isin(own))
    return {
        table: pa.concat_tables([live[table], _replaced(rows, "host", neighbours.take(pc.index_in(rows["host"], own)))])
        for table, rows in (("vms", vms), ("ports", ports), ("ips", ips))
    }


def _among(rows: pa.Table, column: str) -> pc.Expression:
    return pc.field(column).isin(rows[column].combine_chunks())


def _replaced(rows: pa.Table, column: str, values: pa.Array) -> pa.Table:
    return rows.set_column(rows.column_names.index(column), column, values)


def _split(live: dict[str, pa.Table], estate: Path) -> list[Path]:
    hosts = live["hosts"]["host"].unique()
    parts = [estate / f"part-{number}" for number in range(len(hosts) // HOSTS_PER_PART + 1)]
    for table, rows in live.items():
        numbers = (pc.index_in(rows["host"], hosts).to_numpy() % len(parts)).astype(np.uint16)
        with ThreadPoolExecutor() as pool:
            list(pool.map(partial(_write, rows, numbers), count(), [part / f"{table}.csv" for part in parts]))
    return parts


def _write(rows: pa.Table, parts: np.ndarray, number: int, path: Path) -> None:
    path.parent.mkdir(exist_ok=True)
    pyarrow.csv.write_csv(rows.filter(parts == number).combine_chunks(), path)


def _encode(part: Path) -> dict[str, list[bytes]]:
    gc.disable()
    own: dict[str, Tables] = defaultdict(lambda: defaultdict(list))
    for table in HOSTED:
        place = COLUMNS[table].index("host")
        for row in read_rows(part / f"{table}.csv", table):
            own[row[place]][table].append(row)
    subnets = Subnets(read_rows(part.parent / "live" / "subnets.csv", "subnets"))
    return {host: blocks.encode(Machine(host, rows, subnets).whole()) for host, rows in own.items()}


def _keys(table: str, *rows: pa.Table) -> pa.Table:
    key = list(COLUMNS[table][: KEY_WIDTH[table]])
    return pa.concat_tables([each.select(key) for each in rows]).group_by(key).aggregate([])


def _several(table: str, rows: pa.Table, *columns: str) -> pa.Table:
    """The keys whose rows differ in these columns."""
    key = list(COLUMNS[table][: KEY_WIDTH[table]])
    counts = rows.group_by([*key, *columns]).aggregate([]).group_by(key).aggregate([([], "count_all")])
    return counts.filter(pc.field("count_all") > 1).select(key)


def _without(keys: pa.Table, others: pa.Table) -> pa.Table:
    return keys.join(others, keys.column_names, join_type="left anti")


def _expected(live: dict[str, pa.Table], listed: dict[str, pa.Table]) -> Answers:
    """What a conflict touches is unknown, whatever else happened to it, and counts as one conflict with its cause."""
    attachments, held = live["attachments"], live["ips"].filter(pc.field("port") != "")
    single = _among(live["volumes"].filter(pc.field("multiattach") == "false"), "volume")
    vms, volumes = _several("vms", live["vms"], "host"), _several("volumes", attachments, "vm").filter(single)
    of_vms = _among(vms, "vm")
    ports_of_vms = _keys("ports", live["ports"].filter(of_vms))
    ports = _keys("ports", ports_of_vms, _several("ports", live["ports"], "host"))
    ips_of_ports = _keys("ips", held.filter(_among(ports, "port")))
    contested = held.filter(pc.field("shared") == "false").join(
        _several("ips", held, "port"), ["subnet", "ip"], join_type="left semi"
    )
    unknown = {
        "vms": vms,
        "ports": ports,
        "ips": _keys("ips", ips_of_ports, contested),
        "volumes": _several("volumes", attachments, "vm", "host").filter(single),
        "attachments": _keys("attachments", attachments.filter(of_vms | _among(volumes, "volume"))),
    }
    by_themselves = len(ports) - len(ports_of_vms) + len(_keys("ips", contested))
    expected = {"conflicts": len(vms) + len(volumes) + by_themselves}
    claimed = live | {"ips": held.join(live["ports"], ["port", "host"], join_type="left semi")}  # No binding.
    for table, keys in unknown.items():
        expected[f"{table} unknown"] = expected[f"{table} listed as unknown"] = len(keys)
        expected[f"{table} live"] = len(_keys(table, claimed[table])) - len(keys)
        for change, rows in _changes(table, live[table], listed[table]).items():
            expected[f"{table} {change}"] = len(_without(_keys(table, rows), keys))
    shared = _without(unknown["ips"], contested).join(held, ["subnet", "ip"], join_type="inner")
    holders = len(shared.group_by(["subnet", "ip", "port"]).aggregate([]))  # A diff lists each of them.
    return expected | {"ips listed as unknown": holders + len(_keys("ips", contested))}


def _changes(table: str, live: pa.Table, listed: pa.Table) -> dict[str, pa.Table]:
    key, compared = list(COLUMNS[table][: KEY_WIDTH[table]]), COMPARED[table]
    new, old = (rows.select([*key, *compared]) for rows in (live, listed))
    both = new.join(old, key, join_type="full outer", right_suffix=" before")
    differs = pc.scalar(False)
    for column in compared:
        differs |= pc.field(column) != pc.field(f"{column} before")
    if table == "ips":  # The holders of an address that stays shared are not compared.
        differs &= (pc.field("shared") != "true") | (pc.field("shared before") != "true")
    created, gone = (pc.field(compared[0] + side).is_null() for side in (" before", ""))
    return {"created": both.filter(created), "changed": both.filter(differs), "gone": both.filter(gone)}
