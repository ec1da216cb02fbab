"""The `act` of an `exec` source: `machine.py FILE SECONDS`. It changes the JSON in FILE, and notes what it did.

Then it lingers for SECONDS. If they are negative, it waits before it acts instead.
With no SECONDS it is a `command`, which prints each of the `changes` only once.
"""

import contextlib
import fcntl
import json
import os
import sys
import time

KEYS = {"vms": ["vm"], "ports": ["port"], "ips": ["subnet", "ip"], "exports": ["volume", "client"]}
KEYS |= {"attachments": ["volume", "vm"]}
TABLES = [*KEYS, "subnets", "volumes", "links"]


def emptied(tables):
    """A script goes on printing a table that has lost its rows."""
    return {table: [] for table in TABLES if table in tables}


@contextlib.contextmanager
def editing(path):
    with open(f"{path}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(path) as file:
            tables = json.load(file)
        before = dict(tables)
        yield tables
        with open(f"{path}.new", "w") as file:
            file.write(json.dumps(emptied(before) | tables))
        os.replace(f"{path}.new", path)


def act(path, order):
    with editing(path) as tables:
        for table, rows in order["rows"].items():
            if order["action"] in ("create", "bind", "export"):
                tables.setdefault(table, []).extend(rows)
            elif order["action"] == "stop":
                for vm in (vm for vm in tables[table] if vm["vm"] == rows[0]["vm"]):
                    vm["power"] = "stopped"
            else:
                gone = [[cells[column] for column in KEYS[table]] for cells in rows]
                tables[table] = [r for r in tables[table] if [r[column] for column in KEYS[table]] not in gone]
        with open(f"{path}.acts", "a") as acts:
            acts.write(json.dumps(order | {"at": time.time()}) + "\n")


def tell_once(path):
    with editing(path) as tables:
        print(json.dumps(tables))
        tables.pop("changes", None)


if __name__ == "__main__" and not sys.argv[2:]:
    tell_once(sys.argv[1])
elif __name__ == "__main__":
    order, seconds = json.load(sys.stdin), float(sys.argv[2])
    time.sleep(max(-seconds, 0))
    act(sys.argv[1], order)
    time.sleep(max(seconds, 0))
