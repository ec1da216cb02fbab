"""Times writing the repair and applying it, and checks that other checkouts' repairs leave the same databases.

    .venv/bin/python -m benchmarks.repair FOLDER [CHECKOUT...]

FOLDER has backup.sql.gz, a CSV export in export/ and, under OVN, northbound.db. Each script is applied to a fresh
MariaDB whose clock stands still, and every table is compared, with its ids and times. See journal/repair-speed.md.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from rollcall.database.mysql.scratch import scratch_server
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import SCRIPT

WRITE = """
import sys
from pathlib import Path
from rollcall.openstack.repair.steps import write_repair
inputs, out = map(Path, sys.argv[1:])
write_repair(inputs / "export", [inputs / "backup.sql.gz"], out, northbound=next(inputs.glob("northbound.db"), None))
"""
TABLES = (
    "SELECT CONCAT('`', table_schema, '`.`', table_name, '`') FROM information_schema.tables "
    "WHERE engine = 'InnoDB' AND table_schema <> 'mysql' AND table_name NOT LIKE 'rollcall%';"
)


def write(checkout, inputs, out):
    """The seconds, and the most memory that its processes had together."""
    began, most = time.monotonic(), 0
    command, env = [sys.executable, "-c", WRITE, inputs, out], os.environ | {"PYTHONPATH": str(checkout / "src")}
    with psutil.Popen(command, env=env) as process:
        while process.poll() is None:
            try:
                most = max(most, sum(each.memory_info().rss for each in (process, *process.children(recursive=True))))
            except psutil.NoSuchProcess:
                continue
            time.sleep(0.1)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, "the repair")
    return time.monotonic() - began, most


def apply(dump, script):
    """The seconds, and each table's checksum."""
    with scratch_server() as server:
        server.restore(dump)
        began = time.monotonic()
        server.execute(["SET timestamp = 1800000000;", IS_VERIFIED, script], "the repair")
        seconds = time.monotonic() - began
        tables = server.execute([TABLES], "listing the tables").splitlines()[1:]
        sums = server.execute([f"CHECKSUM TABLE {', '.join(tables)};"], "the checksums").splitlines()[1:]
    return seconds, dict(line.split("\t") for line in sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("checkouts", type=Path, nargs="*")
    parser.add_argument("--rounds", type=int, default=1)
    options, first = parser.parse_args(), None
    for checkout in [*options.checkouts, Path(__file__).parents[1]] * options.rounds:
        with tempfile.TemporaryDirectory() as out:
            writing, memory = write(checkout, options.folder, out)
            result = {path.name: path.read_text() for path in Path(out).rglob("*.*")}
        script = result.pop(SCRIPT)
        applying, sums = apply(options.folder / "backup.sql.gz", script)
        statements = script.count(";\n")
        print(
            f"{checkout}: written in {writing:.1f} s and {memory / 2**30:.1f} GiB; {statements:,} statements in "
            f"{len(script) / 1e6:.0f} MB; applied in {applying:.1f} s",
            flush=True,
        )
        result |= sums
        first = first or result
        if differing := sorted({name for name, _ in first.items() ^ result.items()}):
            sys.exit(f"WRONG: these differ: {', '.join(differing)}")
    if options.checkouts:
        print(f"All {len(sums):,} tables, the report and the lists are the same.")


if __name__ == "__main__":
    main()
