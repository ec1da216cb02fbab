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
from contextlib import suppress
from pathlib import Path

import psutil

from rollcall.database.mysql.scratch import scratch_server
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import SCRIPT

WRITE = """
import csv, gc, sys, time
from contextlib import ExitStack
from pathlib import Path
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rollcall.openstack.repair import steps
from rollcall.openstack.verify.rehearsal import rehearsing
from rollcall.openstack.verify.steps import verify_on
inputs, out, verify, began = *map(Path, sys.argv[1:3]), sys.argv[3:], time.monotonic()
export, dumps, copy = inputs / "export", [inputs / "backup.sql.gz"], next(inputs.glob("northbound.db"), None)
dark = [row["host"] for row in csv.DictReader((export / "hosts.csv").open()) if row["state"] == "unknown"]
key = Ed25519PrivateKey.from_private_bytes(bytes(32))
gc.disable()
def say(what):
    print(f"  {what} after {time.monotonic() - began:.1f} s.", flush=True)
with ExitStack() as stack:
    rehearsal = stack.enter_context(rehearsing(dumps)) if verify else None
    if "ahead" in verify and hasattr(steps, "write_from"):
        prepared = stack.enter_context(steps.reading(dumps, copy))
        prepared.prepare()
        say("Read")
        rehearsal.dumped_owners()
        say("Loaded")
        began, copy = time.monotonic(), prepared.northbound
        steps.write_from(prepared, export, out, isolated=dark)
    else:
        steps.write_repair(export, dumps, out, isolated=dark, northbound=copy)
    if verify:
        say("Written")
        verify_on(rehearsal, lambda: export, out, key, copy)
        say("Verified")
"""
TABLES = (
    "SELECT CONCAT('`', table_schema, '`.`', table_name, '`') FROM information_schema.tables "
    "WHERE engine = 'InnoDB' AND table_schema <> 'mysql' AND table_name NOT LIKE 'rollcall%';"
)


def write(checkout, inputs, out, verify, ahead):
    """The seconds, and the most memory that its processes had together, with any scratch server."""
    began, most = time.monotonic(), 0
    command = [sys.executable, "-c", WRITE, inputs, out, *["verify"] * verify, *["ahead"] * (verify and ahead)]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(checkout / "src")}) as process:
        while process.poll() is None:
            with suppress(psutil.Error):  # A page that forks share counts once.
                most = max(most, sum(each.memory_full_info().pss for each in psutil.Process().children(recursive=True)))
            with suppress(subprocess.TimeoutExpired):
                process.wait(1)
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
    parser.add_argument("--verify", action="store_true", help="time `export --verify`, and compare only the files")
    parser.add_argument("--ahead", action="store_true", help="with that, restart the clock where `--wait` would wait")
    options, first = parser.parse_args(), None
    for checkout in [*options.checkouts, Path(__file__).parents[1]] * options.rounds:
        with tempfile.TemporaryDirectory() as out:
            writing, memory = write(checkout, options.folder, out, options.verify, options.ahead)
            result = {path.name: path.read_text() for path in Path(out).rglob("*.*")}
        done = "verified" if options.verify else "written"
        said = f"{checkout}: {done} in {writing:.1f} s and {memory / 2**30:.1f} GiB"
        if not options.verify:
            script = result.pop(SCRIPT)
            applying, sums = apply(options.folder / "backup.sql.gz", script)
            statements = script.count(";\n")
            said += f"; {statements:,} statements in {len(script) / 1e6:.0f} MB; applied in {applying:.1f} s"
            result |= sums
        print(said, flush=True)
        first = first or result
        if differing := sorted({name for name, _ in first.items() ^ result.items()}):
            sys.exit(f"WRONG: these differ: {', '.join(differing)}")
    if options.checkouts:
        print(f"All {len(first):,} files and tables are the same.")


if __name__ == "__main__":
    main()
