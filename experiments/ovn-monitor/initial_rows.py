"""The usual way to start a monitor, with its initial rows in one reply. It lost: see journal/reading-ovn.md.

    tests/real/lab/enter.sh .venv/bin/python -m experiments.ovn-monitor.initial_rows 300000

It applies to the commit that added it.
"""

import sys
import threading
import time

from benchmarks import sources
from rollcall.machines import settings
from rollcall.machines.network import monitor, northbound, southbound
from tests.machines.samples import Guest

monitor._GIVE_UP_AFTER_S = 600


def start(server, where, schema, method, tables):
    waits = []
    threading.Thread(target=sources.bystander, args=(where, waits), daemon=True).start()
    session, used = monitor.Session(settings.Database(**where), schema, 5, print), sources.cpu_s(server)
    session.ask(method, [schema, None, tables])
    session.wait(time.monotonic() + 600)
    time.sleep(2)
    print(f"{schema}: server CPU {sources.cpu_s(server) - used:.1f} s, another client waited {max(waits):.1f} s")


node, size = sources.Node("controller", 1), int(sys.argv[1])
server, _, source, _ = sources.southbound(node, size)
own = [[column, "==", Guest(n + 1).port] for n in range(75) for column in ("logical_port", "parent_port")]
request = {"columns": list(southbound._BLANK["Port_Binding"]), "where": own}
start(server, source["ovs"]["southbound"], "OVN_Southbound", "monitor_cond", {"Port_Binding": request})
server, _, source, _ = sources.northbound(node, size)
tables = {table: {"columns": columns} for table, columns in northbound._COLUMNS.items()}
start(server, source["northbound"], "OVN_Northbound", "monitor", tables)
