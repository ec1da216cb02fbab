"""What an agent's scans cost it, and the system that it reads, with every setting at its default.

    tests/real/lab/enter.sh .venv/bin/python -m benchmarks.sources {northbound,southbound,rbd,exec} SIZE

It fills a real server, then scans as an agent would. It needs root and the packages of tests/real/install.sh.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import libvirt
import psutil

from rollcall.agent.core.inventory import Inventory
from rollcall.agent.machines import open_machine, settings
from rollcall.agent.machines.hypervisor.watch import start_events
from rollcall.agent.machines.network.ovsdb import Ovsdb
from rollcall.common.config import AgentConfig
from rollcall.model.machine import Blind
from tests.machines.samples import Guest
from tests.real.lab.ceph import start_ceph
from tests.real.lab.nodes import Node, wait_for

LOCAL_PORTS = 75
CREATE_IMAGES = """
import sys, uuid, rados, rbd
with rados.Rados(conffile="/etc/ceph/ceph.conf") as cluster, cluster.open_ioctx("volumes") as pool:
    made = 0
    while made < int(sys.argv[1]):
        try:
            rbd.RBD().create(pool, f"volume-{uuid.uuid4()}", 1 << 30, old_format=False, features=1)
            made += 1
        except rbd.OSError as error:
            if error.errno != 9:  # Ceph's answer when an image's random id is taken.
                raise
"""


def address(n):
    return f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}"


def insert(table, label, **row):
    return {"op": "insert", "table": table, "uuid-name": label, "row": row}


def start_ovsdb(node, name, schema):
    path = f"/run/{name}"
    node.run("ovsdb-tool", "create", f"{path}.db", schema)
    server = node.start(name, "ovsdb-server", f"{path}.db", f"--remote=punix:{path}.sock", f"--unixctl={path}.ctl")
    wait_for(name, Path(f"{path}.sock").exists)
    return server, {"database": f"unix:{path}.sock"}


def northbound(node, size):
    server, where = start_ovsdb(node, "nb", "/usr/share/ovn/ovn-nb.ovsschema")
    database = Ovsdb(settings.Database(**where), "OVN_Northbound", 600)
    for start in range(0, size, 100):
        rows = []
        for n in range(start, min(start + 100, size)):
            port = Guest(n).port
            ids = dict.fromkeys(("mtu", "port_name", "port_capabilities", "subnet_pool_addr_scope4"), "")
            ids |= dict.fromkeys(("device_id", "project_id", "security_group_ids", "network_name"), port)
            ids |= {"cidrs": f"{address(n)}/8", "device_owner": "compute:nova", "revision_number": "4"}
            row = {"name": port, "addresses": f"fa:16:3e:00:00:01 {address(n)}"}
            row["external_ids"] = ["map", [[f"neutron:{key}", value] for key, value in ids.items()]]
            row["options"] = ["map", [["requested-chassis", f"hv-{n // LOCAL_PORTS}"]]]
            rows.append(insert("Logical_Switch_Port", f"p{n}", **row))
        ports = ["set", [["named-uuid", row["uuid-name"]] for row in rows]]
        database.transact(*rows, insert("Logical_Switch", "s", name=f"neutron-{start}", ports=ports))

    def change():
        switch = insert("Logical_Switch", "s", name=str(uuid.uuid4()), ports=["named-uuid", "p"])
        port = insert("Logical_Switch_Port", "p", name=str(uuid.uuid4()), addresses="fa:16:3e:00:00:02 10.9.9.9")
        database.transact(port, switch)

    return server, "switch", {"type": "ovn", "northbound": where}, change


def fill_southbound(node, size):
    server, where = start_ovsdb(node, "sb", "/usr/share/ovn/ovn-sb.ovsschema")
    database = Ovsdb(settings.Database(**where), "OVN_Southbound", 600)
    for start in range(0, size, 250):
        name = ["map", [["name", f"neutron-{start}"]]]
        rows = [insert("Datapath_Binding", "d", tunnel_key=start + 1, external_ids=name)]
        for n in range(start, min(start + 250, size)):
            row = {"logical_port": Guest(n).port, "mac": f"fa:16:3e:00:00:01 {address(n)}", "tunnel_key": n - start + 1}
            rows.append(insert("Port_Binding", f"p{n}", datapath=["named-uuid", "d"], **row))
        database.transact(*rows)
    return server, where


def southbound(node, size):
    server, where = fill_southbound(node, size)
    _, switch = start_ovsdb(node, "ovs", "/usr/share/openvswitch/vswitch.ovsschema")
    start_events()
    connection, turns = libvirt.open("test:///default"), itertools.count(1)
    for n in range(LOCAL_PORTS):
        connection.defineXML(Guest(n + 1).xml(engine="test"))
    source = {"type": "libvirt", "uri": "test:///default", "ovs": switch | {"southbound": where}}

    def change():  # A guest comes or goes, so the host asks for other ports.
        if (guest := next(turns)) % 2:
            connection.defineXML(Guest(100 + guest).xml(engine="test"))
        else:
            connection.lookupByName(Guest(99 + guest).name).undefine()

    return server, "hypervisor", source, change


def rbd(node, size):
    start_ceph(node)
    makers = [subprocess.Popen(["/usr/bin/python3", "-c", CREATE_IMAGES, str(size // 8)]) for _ in range(8)]
    assert not any(maker.wait() for maker in makers)
    return node.services["ceph-osd"], "storage", {"type": "rbd", "pool": "volumes"}, None


def script(node, size):
    path = Path(tempfile.mkdtemp(), "bindings.json")
    bindings = [{"subnet": f"s{n >> 10}", "ip": address(n), "port": Guest(n).port} for n in range(size)]
    text = json.dumps({"ips": bindings})
    path.write_text(text)

    def change():
        path.write_text(text.replace(bindings[0]["port"], str(uuid.uuid4())))

    return None, "switch", {"type": "exec", "command": ["cat", str(path)]}, change


def cpu_s(process):
    return sum(process.cpu_times()[:4]) if process else 0.0


def scans(machine, server) -> Iterator[tuple[str, float, float, float, float]]:
    """Why each was blind; its time; the server's and the agent's CPU; and how long it held the agent's event loop."""
    inventory, agent = Inventory(), psutil.Process()
    while True:
        limit, served, used, began = machine.deadline_s, cpu_s(server), cpu_s(agent), time.monotonic()
        try:
            scan, blind = machine.scan(), ""
        except Blind as error:
            scan, blind = None, str(error)
        ended = time.monotonic()
        if scan:
            inventory.apply(scan, ended)
            blind = f"the scan has taken over {limit:g} s" if ended - began > limit else ""
        yield blind, ended - began, cpu_s(server) - served, cpu_s(agent) - used, time.monotonic() - ended
        time.sleep(0.75)


def bystander(database, waits):
    """Stands for neutron and ovn-controller, which share the server's one thread. Timed in its own process."""
    while True:
        timed = ["bash", "-c", f"TIMEFORMAT=%R; time ovsdb-client list-dbs {database['database']}"]
        waits.append(float(subprocess.run(timed, capture_output=True, check=True).stderr))
        time.sleep(0.1)


def measure(server, kind, source, change: Callable[[], None] | None, patience_s):
    waits = [0.0]
    described = {"kind": kind, "legacy": [], "sources": [source]}
    if database := source.get("northbound") or source.get("ovs", {}).get("southbound"):
        threading.Thread(target=bystander, args=(database, waits), daemon=True).start()
    looks = scans(open_machine(AgentConfig(host="h", gateways=[], machine=described))[0], server)
    began, served = time.monotonic(), cpu_s(server)
    while blind := next(looks)[0]:
        if time.monotonic() - began > patience_s:
            break
    state = f"still blind ({blind})" if blind else "sees"
    print(f"{state} after {time.monotonic() - began:.1f} s; server CPU {cpu_s(server) - served:.1f} s", flush=True)
    for name, before in (("idle", lambda: None), ("one change", change)):
        if before and not blind:
            troubles, *figures = zip(*[(before(), next(looks))[1] for _ in range(5)], strict=True)
            took, served, used, held = map(statistics.median, figures)
            costs = f"server CPU {served:.3f} s, agent CPU {used:.3f} s, event loop held {held:.3f} s"
            print(f"{name}: scan {took:.3f} s, {costs}, blind {sum(map(bool, troubles))} of 5", flush=True)
    print(f"longest wait of another client {max(waits):.2f} s")
    print(f"agent memory {psutil.Process().memory_info().rss >> 20} MiB", flush=True)


if __name__ == "__main__":
    systems = {"northbound": northbound, "southbound": southbound, "rbd": rbd, "exec": script}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=systems)
    parser.add_argument("size", type=int)
    parser.add_argument("--patience", type=float, default=600, help="seconds to wait for the first whole scan")
    given = parser.parse_args()
    measure(*systems[given.system](Node("controller", 1), given.size), given.patience)
