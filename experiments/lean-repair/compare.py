"""What each of a few small changes would gain in the repair and in `verify`. See journal/whole-recovery.md.

    .venv/bin/python experiments/lean-repair/compare.py FOLDER repair|verify [CHANGE...]

FOLDER is the operator's of `benchmarks.recovery --keep`, after `rollcall export --out export` there.
It prints a hash of the script, which must be the same with every change.
"""

import gc
import hashlib
import resource
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from rollcall.backup.openstack.ovn import running
from rollcall.backup.openstack.repair.northbound import networks
from rollcall.backup.openstack.repair.steps import TABLES, write_repair
from rollcall.backup.openstack.verify import scratch, steps


def no_collector():
    gc.disable()


def cached_ranges():
    of_first = cache(running.range_of)

    def range_of(address):
        ip, _, length = address.partition("/")
        is_coarse = "." in ip and int(length or 32) <= 24
        return of_first(f"{ip.rpartition('.')[0]}.0/{length}") if is_coarse else running.range_of(address)

    networks.range_of = range_of


def wanted_tables():
    """The scratch server dumps only the rows that are read back."""

    def dump(self):
        query = "SELECT table_schema, table_name FROM information_schema.tables"
        listed, wanted = map(str.split, self.execute([query], "").splitlines()[1:]), {kind.table for kind in TABLES}
        others = [f"--ignore-table={database}.{table}" for database, table in listed if table not in wanted]
        options = ("--all-databases", f"--result-file={self.folder}/repaired.sql", *others)
        subprocess.run(["mariadb-dump", *self.options, *scratch.TRANSFER, *options], check=True)
        return self.folder / "repaired.sql"

    scratch.Scratch.dump = dump


def overlapped():
    """OVN's copy is read while the scratch server loads the dump and applies the repair."""
    pool, read, work = ThreadPoolExecutor(1), steps.ovn.read_northbound, steps.Work
    steps.ovn.read_northbound = lambda *arguments: pool.submit(read, *arguments)
    steps.Work = lambda *arguments: work(*arguments[:-1], arguments[-1].result())


folder, job, *changes = Path(sys.argv[1]), *sys.argv[2:]
for change in changes:
    globals()[change]()
inputs, began = (folder / "export", [folder / "backup.sql.gz"], folder / "repair"), time.monotonic()
if job == "repair":
    write_repair(*inputs, northbound=folder / "northbound.db")
else:
    assert not steps.verify(*inputs, None, folder / "northbound.db").locked
wall_s, own = time.monotonic() - began, resource.getrusage(resource.RUSAGE_SELF)
cpu_s = sum(own[:2]) + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
script = hashlib.sha256((folder / "repair/repair.sql").read_bytes()).hexdigest()[:8]
print(job, *changes, f"{wall_s:.1f} s, {cpu_s:.1f} s of CPU, {own.ru_maxrss >> 10:,} MiB, {script}")
