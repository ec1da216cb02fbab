"""What the repair and `verify` cost in a cloud with many ports under OVN. Its VMs stay the sample's six.

    .venv/bin/python -m benchmarks.ovn_repair PORTS FOLDER

Each 200 ports have a network, a subnet and a security group. The
large dump is made by a first repair, to which all of them are new. Then 2% of the ports are disabled in OVN.
"""

import argparse
import json
import resource
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rollcall.database.mysql.scratch import scratch_server
from rollcall.openstack.repair.safeguards import IS_VERIFIED
from rollcall.openstack.repair.steps import write_repair
from rollcall.openstack.verify.steps import verify
from tests.openstack.tenants import DUMP, IDS, Tenants

PER_NETWORK = 200


def copied(row, words, **columns):
    text = json.dumps(row | columns)
    for old, new in words.items():
        text = text.replace(old, new)
    return json.loads(text)


def grow(cloud, ports):
    switch, group = cloud.in_ovn("Logical_Switch", IDS["grey"]), cloud.in_ovn("Port_Group", IDS["web"])
    subnet, rule = cloud.in_ovn("DHCP_Options", IDS["quiet4"]), cloud.in_ovn("ACL", IDS["http"])
    port, none = cloud.port("spare"), ["set", []]
    for n in range(ports // PER_NETWORK):
        prefix = f"10.{100 + n // 256}.{n % 256}."
        words = {IDS[label]: str(uuid.uuid4()) for label in ("grey", "web", "quiet4", "http")} | {"10.1.1.": prefix}
        own_switch, own_group = copied(switch, words, ports=none), copied(group, words, ports=none, acls=none)
        cloud.add_to_ovn("Logical_Switch", own_switch)
        cloud.add_to_ovn("Port_Group", own_group)
        cloud.add_to_ovn("ACL", copied(rule, words), (own_group, "acls"))
        options = cloud.add_to_ovn("DHCP_Options", copied(subnet, words))
        for i in range(PER_NETWORK):
            own = {IDS["spare"]: str(uuid.uuid4()), "10.1.1.200": f"{prefix}{i + 10}", ":01:02": f":02:{i:02x}"}
            row = copied(port, own, dhcpv4_options=options)
            cloud.add_to_ovn("Logical_Switch_Port", row, (own_switch, "ports"), (own_group, "ports"))


def prepare(ports, folder):
    cloud = Tenants(folder / "export")
    grow(cloud, ports)
    cloud.save()
    write_repair(cloud.folder, [DUMP], folder / "first", northbound=cloud.copy)
    with scratch_server() as scratch:
        scratch.restore(DUMP)
        scratch.execute([IS_VERIFIED, (folder / "first/repair.sql").read_text()], "the first repair")
        (folder / "dump.sql").write_bytes(scratch.dump().read_bytes())
    for row in list(cloud.ovn["Logical_Switch_Port"].values())[-ports::50]:
        row["enabled"] = False
    cloud.save()


def verify_and_sign(*inputs, northbound):
    return verify(*inputs, Ed25519PrivateKey.generate(), northbound)


def timed(job, *arguments, **options):
    started = time.monotonic()
    result = job(*arguments, **options)
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{job.__name__}: {time.monotonic() - started:.0f} s, {peak:,} MiB: {result}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ports", type=int)
    parser.add_argument("folder", type=Path, help="It is filled if it does not exist.")
    ports, folder = vars(parser.parse_args()).values()
    inputs = folder / "export", [folder / "dump.sql"], folder / "repair"
    with ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1) as pool:
        if not folder.exists():
            pool.submit(timed, prepare, ports, folder).result()
        for job in (write_repair, verify_and_sign):
            pool.submit(timed, job, *inputs, northbound=folder / "export/northbound.db").result()


if __name__ == "__main__":
    main()
