"""Stands for uwsgi with neutron's API in it, but with no manners: it keeps trying whatever a gate must prevent.

It runs in Debian's Python, with neutron's own libraries. It prints each outcome that differs from the last.
"""

import contextlib
import os
import runpy
import signal
import socket
import sys
import threading
import time
import types
import uuid

from ovsdbapp.backend.ovs_idl import connection, transaction
from ovsdbapp.schema.ovn_northbound.impl_idl import OvnNbApiIdlImpl
from ovsdbapp.schema.ovn_southbound.impl_idl import OvnSbApiIdlImpl
from sqlalchemy import create_engine, text


def keep_trying(name, attempt):
    def work():
        last = None
        while True:
            outcome = "fails"
            with contextlib.suppress(Exception):
                outcome = f"gives {attempt()}"
            if outcome != last:
                os.write(1, f"{name} {outcome}\n".encode())
            last = outcome
            time.sleep(0.1)

    threading.Thread(target=work).start()


def execute(statement):
    with database.begin() as session:
        return session.execute(text(statement)).rowcount


def begin_as(member):
    runpy.run_path(os.environ["UWSGI_PYIMPORT"])
    execute(f"INSERT INTO ovn_hash_ring VALUES ('{member}', 'mechanism_driver', 'controller', NOW(), NOW())")


def read(side, name, kind):
    return kind(
        connection.Connection(connection.OvsdbIdl.from_server(os.environ[f"OS_OVN__OVN_{side}_CONNECTION"], name), 60)
    )


def call(family, address):
    with socket.socket(family) as own:
        own.connect(address)


def serve():
    with listener.accept()[0] as customer:
        customer.sendall(b"served")


transaction.MAX_SLEEP = 0.05  # Or a write that is under way makes finding a new leader take minutes.
signal.signal(signal.SIGINT, signal.SIG_DFL)
sys.modules["uwsgi"] = types.SimpleNamespace(numproc=1)
database = create_engine(os.environ["OS_DATABASE__CONNECTION"].replace("$$", "$"), pool_pre_ping=True)
if not os.fork():  # A worker that dies, with an id as 2026.2 makes them.
    namespace = uuid.UUID("551ea055-1982-4295-8bc7-207a0d3c9231")
    begin_as(uuid.uuid5(namespace, f"mechanism_drivercontroller{os.getpid()}").hex)
    os._exit(0)
os.wait()
begin_as("worker")
listener = socket.create_server(("127.0.0.1", 9696))
north, south = read("NB", "OVN_Northbound", OvnNbApiIdlImpl), read("SB", "OVN_Southbound", OvnSbApiIdlImpl)
keep_trying("serving", serve)
keep_trying("switches", lambda: sorted(each.name for each in north.ls_list().execute(check_error=True)))
keep_trying("northbound", lambda: north.ls_add("made", may_exist=True).execute(check_error=True, log_errors=False).name)
keep_trying("southbound", lambda: south.chassis_add("made", ["geneve"], "192.0.2.9").execute(True, False).name)
keep_trying("editing", lambda: north.db_set("NB_Global", ".", ("name", "edited")).execute(True, False))
keep_trying("records", lambda: execute("UPDATE ports SET status = 'written'"))
keep_trying("straight by TCP", lambda: call(socket.AF_INET, ("127.0.0.1", 6642)))
keep_trying("straight by file", lambda: call(socket.AF_UNIX, os.environ["TRUE_SOCKET"]))
threading.Event().wait()
