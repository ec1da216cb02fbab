"""How fast neutron's own sync fills an empty northbound database, which `verify` could then compare with the true one.

    PYTHONPATH=. tests/real/lab/enter.sh .venv/bin/python experiments/neutron-sync/at_size.py DUMP SECONDS

DUMP is one that `benchmarks.ovn_repair` leaves. See journal/verifying-the-repair.md.
"""

import sys
import time
from pathlib import Path

from rollcall.backup.openstack.verify.scratch import scratch_server
from tests.real.lab.nodes import Node, wait_for
from tests.real.lab.releases import FromPypi

CONFIG = """[DEFAULT]
core_plugin = ml2
transport_url = fake:/
[database]
connection = mysql+pymysql://root@localhost/neutron?unix_socket={socket}
[oslo_concurrency]
lock_path = /run/lock
[ml2]
type_drivers = geneve,flat,vlan
tenant_network_types = geneve
mechanism_drivers = ovn
extension_drivers = port_security,qos
[ml2_type_geneve]
vni_ranges = 100:119
max_header_size = 38
[ovn]
ovn_nb_connection = unix:/run/ovn/ovnnb_db.sock
ovn_sb_connection = unix:/run/ovn/ovnsb_db.sock
dns_servers = 192.0.2.53
"""

node = Node("controller", 1)
node.run("mkdir", "/run/ovn")
for side in ("nb", "sb"):
    file = f"/run/ovn/ovn{side}_db"
    node.run("ovsdb-tool", "create", f"{file}.db", f"/usr/share/ovn/ovn-{side}.ovsschema")
    node.start(side, "ovsdb-server", f"{file}.db", f"--unixctl={file}.ctl", f"--remote=punix:{file}.sock")
    wait_for(side, lambda side=side: node.run(f"ovn-{side}ctl", "init") == "")
with scratch_server() as scratch:
    scratch.restore(Path(sys.argv[1]))
    config = node.folder / "neutron.conf"
    config.write_text(CONFIG.format(socket=scratch.folder / "socket"))
    command, env = FromPypi("2025.1").command(node, "neutron-ovn-db-sync-util", config)
    started, sync = time.monotonic(), node.start("sync", *command, "--ovn-neutron_sync_mode=repair", env=env)
    while sync.poll() is None and (spent := time.monotonic() - started) < int(sys.argv[2]):
        memory = sync.memory_info().rss >> 20
        ports = len(node.run("ovn-nbctl", "--bare", "--columns=_uuid", "list", "Logical_Switch_Port").split())
        print(f"{spent:.0f} s: {ports:,} ports, {memory:,} MiB", flush=True)
        time.sleep(20)
    print(*node.log("sync").read_text().splitlines()[-2:], sep="\n")
