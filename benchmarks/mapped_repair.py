"""Times the way from the example panel's dump to a verified repair, at Larkspur's size and with 15% drift.

    .venv/bin/python -m benchmarks.mapped_repair postgresql [--scale 0.1]

No store runs: the export is written here, as one would give it with a rack of 40 hosts dark. The memory is that of
the command and its servers together. See journal/maps.md.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from examples.panel.panel import Panel
from tests.maps import hosting, servers

REPAIR = """
import sys
from pathlib import Path
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from rollcall.maps.mapfile import read_map
from rollcall.maps.verified import write_verified
at = Path(sys.argv[1])
print(write_verified(read_map(at / "map.sql"), at / "dump", lambda: at, at / "repair", Ed25519PrivateKey.generate())[1])
"""
REHEARSE = """
import sys
from pathlib import Path
from rollcall.maps.mapfile import read_map
from rollcall.maps.rehearsal import rehearse
at = Path(sys.argv[1])
print(rehearse(read_map(at / "map.sql"), at / "dump", at, at / "dump", None))
"""
VMS_OF_A_SUBNET, DARK_HOSTS = 120, 40
TABLES = {
    "hosts": "host kind rack",
    "subnets": "subnet network cidr proof",
    "vms": "vm uuid host name project vcpus ram_mb power made_up",
    "ports": "port vm network mac made_up",
    "ips": "subnet ip port shared",
    "volumes": "volume host size_gb attribute_source",
    "attachments": "volume vm",
}


def uuid(vm):
    return f"{vm:08x}-0000-4000-8000-000000000000"


def subnet_of(vm):
    return vm // VMS_OF_A_SUBNET + 1


def cards(vm):
    """Yields each card's id, MAC and addresses: for a VM 2.5 cards, and 16.7 addresses."""
    count, each = (2, 7) if vm % 2 else (3, 6 + (vm % 4 == 0))
    for at in range(count):
        ips = [f"fd00:{subnet_of(vm):x}::{vm % VMS_OF_A_SUBNET * 32 + at * 8 + n + 1:x}" for n in range(each)]
        yield vm * 3 + at, "02:00:" + (vm * 3 + at).to_bytes(4).hex(":"), ips


def fill(server, vms, hosts, subnets):
    (app := Panel(server.url)).install()
    every = range(1, vms + 1)
    rows = {
        "customers (id, name)": ((n + 2, f"c{n}") for n in range(vms // 12)),
        "nodes (id, hostname, rack)": ((n + 1, f"hv{n}", f"r{n // 40}") for n in range(hosts)),
        "subnets (id, bridge, cidr, pooled)": ((n, f"br{n}", f"fd00:{n:x}::/64", False) for n in range(1, subnets + 1)),
        "servers (id, uuid, label, customer_id, plan_id, node_id, state)": (
            (vm, uuid(vm), f"vm{vm}", vm % (vms // 12) + 2, 1, vm % hosts + 1, "running") for vm in every
        ),
        "server_specs": ((vm, 2, 2 << 20, 200) for vm in every),
        "nics": ((id, vm, f"br{subnet_of(vm)}", mac) for vm in every for id, mac, _ in cards(vm)),
        "addresses (subnet_id, address, state, nic_id)": (
            (subnet_of(vm), ip, "used", id) for vm in every for id, _, ips in cards(vm) for ip in ips
        ),
        "volumes": ((vm, f"/dev/san/volume-{vm}", 10, False, vm) for vm in every if vm % 4),
    }
    app.run("BEGIN")
    for table, values in rows.items():
        values = list(map(str, values))
        for at in range(0, len(values), 5000):
            app.run(f"INSERT INTO {table} VALUES {', '.join(values[at : at + 5000])}")
    app.run("UPDATE counters SET last_id = ?", vms)
    app.run("COMMIT")
    app.run("ANALYZE TABLE servers" if app.engine == "mysql" else "ANALYZE")
    app.resize(1, 2)  # Which sums the sizes on each node.
    if app.engine == "postgresql":
        app.run("SELECT setval('customers_id_seq', ?), setval('nodes_id_seq', ?)", vms, hosts)


def write_export(folder, vms, all_vms, hosts):
    """A twentieth of the VMs have moved, and as many are gone, and new."""
    (folder / "manifest.json").write_text(json.dumps({"index": 1, "generation": 1, "hosts_whole": True}))
    with ExitStack() as stack:
        out = {table: csv.writer(stack.enter_context((folder / f"{table}.csv").open("w"))) for table in TABLES}
        for table, columns in TABLES.items():
            out[table].writerow([*columns.split(), "state", "reason", "source"])
        live, dark = ("live", "", "agent:x"), ("unknown", "unreachable", "backup")
        out["hosts"].writerows((f"hv{n}", "hypervisor", "r", *(dark if n < DARK_HOSTS else live)) for n in range(hosts))
        for n in range(1, subnet_of(all_vms) + 1):
            out["subnets"].writerow((n, f"br{n}", f"fd00:{n:x}::/64", "registrar" * bool(n % 10), *live))
        for vm in range(1, all_vms + 1):
            is_new, is_gone, host = vm > vms, vm <= vms and vm % 20 == 1, (vm + (vm % 20 == 2)) % hosts
            standing = dark if host < DARK_HOSTS else ("absent", "", "backup") if is_gone else live
            of_parts = ("reserved", "", "backup") if standing[0] == "absent" else standing
            id, about = uuid(vm) if is_new else vm, (f"vm{vm}", f"c{vm % (vms // 12)}", 2, 2048, "running")
            out["vms"].writerow((id, uuid(vm), f"hv{host}", *about, "vm" * is_new, *standing))
            for card, mac, ips in cards(vm):
                port = f"{id}-{mac}" if is_new else card
                out["ports"].writerow((port, id, f"br{subnet_of(vm)}", mac, "port" * is_new, *standing))
                out["ips"].writerows((subnet_of(vm), ip, port, "false", *of_parts) for ip in ips)
            if vm % 4:
                volume = f"volume-{vm}" if is_new else vm
                out["volumes"].writerow((volume, "san", 10, f"/dev/san/volume-{vm}", *live))
                out["attachments"].writerow((volume, id, *of_parts))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("engine", choices=servers.ENGINES)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--rehearsal", action="store_true", help="time the nightly one, with the dump as --earlier too")
    options = parser.parse_args()
    vms, hosts = int(120_000 * options.scale), int(4000 * options.scale)
    with tempfile.TemporaryDirectory() as name, servers.installed(options.engine):
        with servers.server(options.engine, (folder := Path(name)) / "db") as server:
            fill(server, vms, hosts, subnet_of(vms * 21 // 20))
            server.dump(folder / "dump")
        write_export(folder, vms, vms * 21 // 20, hosts)
        hosting.map_for(options.engine, folder)
        began, most = time.monotonic(), 0
        with psutil.Popen([sys.executable, "-c", REHEARSE if options.rehearsal else REPAIR, folder]) as process:
            while process.poll() is None:
                with suppress(psutil.NoSuchProcess):
                    family = process, *process.children(recursive=True)
                    most = max(most, sum(each.memory_full_info().pss for each in family))
                time.sleep(1)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, "the repair")
    print(f"{options.engine}: {time.monotonic() - began:.0f} s, {most / 2**30:.1f} GiB")


if __name__ == "__main__":
    main()
