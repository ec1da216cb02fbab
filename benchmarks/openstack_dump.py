"""Times `rollcall backup convert` on a dump of Larkspur's size, and reports its largest process's memory.

    python benchmarks/openstack_dump.py [--scale 1.0] [--mysql] [--gzip]

The dump has OpenStack Zed's real schemas. Its rows are those of a real dump, repeated with other ids.
"""

import argparse
import gzip
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SAMPLE = Path(__file__).parents[1] / "tests/openstack/data/zed.sql.gz"
STATEMENT_BYTES = 1 << 20  # mysqldump's default.
VALUE = re.compile(r"'(?:[^'\\]|\\.)*'|[^,()]+")


def plan(scale):
    """{(database, table): (rows, a function from a row's number to its own values)}."""
    hosts, vms, ports, ips, volumes, networks = (
        max(1, int(count * scale)) for count in (4000, 120_000, 300_000, 2_000_000, 90_000, 2000)
    )

    def uuid(kind, n):
        return f"{n * 2654435761 % 2**32:08x}-{kind:04x}-4000-8000-{n:012x}"

    def vm(n):
        return uuid(1, n % vms)

    def host(n):
        return f"hv-{n % hosts}"

    def address(n):
        place = n // networks + 2
        return f"10.{n % networks % 256}.{place >> 8}.{place & 255}"

    def subnet(n):
        cidr = f"10.{n % 256}.0.0"
        return {"id": uuid(5, n), "network_id": uuid(4, n), "cidr": f"{cidr}/16", "gateway_ip": f"{cidr[:-1]}1"}

    def allocation(n):
        where = {"subnet_id": uuid(5, n % networks), "network_id": uuid(4, n % networks)}
        return {"port_id": uuid(2, n % ports), "ip_address": address(n), **where}

    def of_vm(n):
        return {"id": n + 1, "instance_uuid": vm(n)}

    def device(n):
        return of_vm(n) | {"volume_id": uuid(3, n - vms) if n >= vms else ""}

    return {
        ("nova", "instances"): (
            vms,
            lambda n: {"id": n + 1, "uuid": vm(n), "host": host(n), "display_name": f"vm-{n}"},
        ),
        ("nova", "compute_nodes"): (hosts, lambda n: {"id": n + 1, "host": host(n)}),
        ("nova", "instance_extra"): (vms, of_vm),
        ("nova", "instance_info_caches"): (vms, of_vm),
        ("nova", "instance_system_metadata"): (15 * vms, of_vm),
        ("nova", "instance_actions"): (3 * vms, of_vm),
        ("nova", "virtual_interfaces"): (ports, of_vm),
        ("nova", "block_device_mapping"): (vms + volumes, device),
        ("nova_api", "instance_mappings"): (vms, of_vm),
        ("nova_api", "request_specs"): (vms, of_vm),
        ("placement", "allocations"): (3 * vms, lambda n: {"id": n + 1, "consumer_id": vm(n)}),
        ("neutron", "subnets"): (networks, subnet),
        ("neutron", "standardattributes"): (ports, lambda n: {"id": n + 1}),
        ("neutron", "ports"): (
            ports,
            lambda n: {"id": uuid(2, n), "network_id": uuid(4, n % networks), "device_id": vm(n)},
        ),
        ("neutron", "ml2_port_bindings"): (ports, lambda n: {"port_id": uuid(2, n), "host": host(n % vms)}),
        ("neutron", "ipallocations"): (ips, allocation),
        ("neutron", "ipamallocations"): (ips, lambda n: {"ip_address": address(n)}),
        ("cinder", "volumes"): (volumes, lambda n: {"id": uuid(3, n)}),
        ("cinder", "volume_attachment"): (volumes, lambda n: {"volume_id": uuid(3, n), "instance_uuid": vm(n + vms)}),
    }


def write_dump(out, scale, separator):
    tables, database, columns = plan(scale), "", []
    for statement in gzip.decompress(SAMPLE.read_bytes()).decode().split(";\n")[:-1]:
        if used := re.search(r"USE `(\w+)`", statement):
            database = used[1]
        if "CREATE TABLE" in statement:
            columns = re.findall(r"(?m)^  `(\w+)`", statement)
        insert = re.match(r"INSERT INTO `(\w+)` VALUES\n", statement)
        if not insert or (database, insert[1]) not in tables:
            out.write(f"{statement};\n")
            continue
        count, own = tables[database, insert[1]]
        sample = max(statement.splitlines()[1:], key=len)
        values = dict(zip(columns, VALUE.findall(sample), strict=True))
        values = {column: value.replace("{", "{{").replace("}", "}}") for column, value in values.items()}
        row = ",".join((values | {column: f"'{{{column}}}'" for column in own(0)}).values())
        step = max(1, STATEMENT_BYTES // len(sample))
        for start in range(0, count, step):
            rows = (f"({row.format(**own(n))})" for n in range(start, min(start + step, count)))
            out.write(f"INSERT INTO `{insert[1]}` VALUES{separator or ' '}{f',{separator}'.join(rows)};\n")
    out.write("\n-- Dump completed\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--mysql", action="store_true", help="one line for each INSERT, not for each row")
    parser.add_argument("--gzip", action="store_true")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        dump = Path(scratch, "dump.sql")
        with gzip.open(dump, "wt", 1, "utf-8") if options.gzip else dump.open("w", encoding="utf-8") as out:
            write_dump(out, options.scale, "" if options.mysql else "\n")
        print(f"dump: {dump.stat().st_size / 2**20:.0f} MiB")
        for run in range(options.runs):
            started = time.monotonic()
            command = [sys.executable, "-m", "rollcall", "backup", "convert", dump, "--out", f"{scratch}/{run}"]
            child = subprocess.Popen(command, stdout=subprocess.DEVNULL if run else None)
            _, status, usage = os.wait4(child.pid, 0)
            if status:
                sys.exit("the conversion failed")
            wall_s, cpu_s = time.monotonic() - started, usage.ru_utime + usage.ru_stime
            print(f"convert: {wall_s:.1f} s, {cpu_s:.1f} s of CPU, largest process {usage.ru_maxrss / 1024:.0f} MiB")


if __name__ == "__main__":
    main()
