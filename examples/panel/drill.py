"""Plays the whole job in a drill: from the panel's stale SQLite dump to a verified database, and its next VM.

python -m examples.panel.drill FOLDER
"""

import csv
import json
import os
import re
import shlex
import shutil
import signal
import sqlite3
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps.mapfile import read_map
from rollcall.maps.reading import convert

DARK = "hv3"


def shown(*command):
    """Prints a command, and returns it as it is to be run."""
    print(f"\n$ {shlex.join(map(str, command))}", flush=True)
    return [*(sys.executable, "-m") * (command[0] == "rollcall"), *command]


def run(*command):
    subprocess.run(shown(*command), check=True)


def back_up(app, path):
    with sqlite3.connect(path) as copy:
        app.connection.backup(copy)
    return path


def write_machines(app, folder):
    """These know the panel's ids of volumes and subnets, since the drill's checker joins neither by path or range."""
    tables = {"hosts": []}
    for host, (kind, own) in story.machines(app).items():
        sizes = (256, 262144) if kind == "hypervisor" else ("", "")
        tables["hosts"].append(story.row("hosts", host, kind, story.HOSTS.get(host, "r1"), *sizes))
        for table, rows in own.items():
            tables.setdefault(table, []).extend(rows)
    volumes, subnets = (
        dict(app.run("SELECT path, id FROM volumes")),
        dict(app.run("SELECT address, subnet_id FROM addresses")),
    )
    for row in (*tables["volumes"], *tables["attachments"]):
        row.update(volume=volumes[row["source"]], made_up="vm" * ("vm" in row))
    tables["exports"] = [story.row("exports", row["volume"], "san", row["host"]) for row in tables["attachments"]]
    for row in tables["ips"]:
        row.update(subnet=subnets[row["ip"]], made_up="port")
    folder.mkdir(parents=True)
    for table, rows in tables.items():
        with (folder / f"{table}.csv").open("w", newline="", encoding="utf-8") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


def write_estate(app, map, dump, out):
    """The machines are as the lost database had them. One stays dark."""
    write_machines(app, out / "estate/live")
    (backup := out / "estate/backup").mkdir()
    convert(read_map(map), [dump], backup)
    events = [{"at": 0, "fault": "cut", "hosts": [DARK]}, {"at": 1, "wait": "settled", "seconds": 0}]
    # No switch lists the cables. And a new server has a deleted one's name, so the queue asks whether it is that one.
    for command in (["roster", "confirm"], ["match", story.uuid_of(28), "--new"]):
        events.append({"at": 1, "operator": command, "awaited": True})
    (out / "estate/events.jsonl").write_text("".join(f"{json.dumps(event)}\n" for event in events))


@contextmanager
def rebuilt(out):
    """Yields once a drill has rebuilt the estate and been checked. Until the end, commands reach its store."""
    command = shown("rollcall", "drill", "--estate", out / "estate", "--out", out / "drill", "--keep")
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, env=os.environ | {"PYTHONUNBUFFERED": "1"}
    ) as drill:
        try:
            for line in drill.stdout:
                if found := re.search("ROLLCALL_CONFIG=(.*)", line):
                    break
                print(line, end="")
            else:
                sys.exit("The drill has failed.")
            (os.environ["ROLLCALL_CONFIG"],) = shlex.split(found[1])
            yield
        finally:
            drill.send_signal(signal.SIGINT)
            drill.communicate()
    if drill.returncode:
        sys.exit("The drill has failed.")


def main(out):
    if (out / "lost.db").exists():  # From an earlier run.
        shutil.rmtree(out)
    out.mkdir(parents=True)
    text = Path(__file__).with_name("postgresql.sql").read_text()
    (map := out / "map.sql").write_text(text.replace("map 1 postgresql", "map 1 sqlite"))
    story.first_day(lost := Panel(f"sqlite:///{out}/lost.db"))
    earlier = back_up(lost, out / "earlier.db")
    story.second_day(lost)
    dump = back_up(lost, out / "nightly.db")
    print("Before the disaster, the map is tried.")
    run("rollcall", "map", "check", map, dump, "--earlier", earlier, "--judge", Path(__file__).with_name("panel.py"))

    story.days_that_are_lost(lost)
    write_estate(lost, map, dump, out)
    print(f"\nDays later the database is lost, and {DARK} is dark.")
    with rebuilt(out):
        run("rollcall", "subnet", "add", "fresh", "--network", "back", "--cidr", "10.3.0.0/28")
        run("rollcall", "export", "--map", map, "--dump", dump, "--verify", "--out", repair := out / "repair")
        run("cat", repair / "report.txt")
        run("cp", dump, database := out / "panel.db")
        run("sh", "-c", f"sqlite3 {shlex.quote(str(database))} < {shlex.quote(str(repair / 'verified.sql'))}")
        run(
            "rollcall",
            "handback",
            "--repair",
            repair,
            "--database",
            database,
            "--watch",
            "0",
            "--out",
            out / "handback",
        )

    server = story.create(repaired := Panel(f"sqlite:///{out}/panel.db"), 31, "hv1", "back")
    ((ip,),) = repaired.run("SELECT address FROM addresses JOIN nics ON nics.id = nic_id WHERE server_id = ?", server)
    print(f"\nThe panel has created server {server}, with the address {ip}.")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
