"""A hosting company's plain libvirt cloud goes from a CSV backup to `complete`, and gets its database back.

hv1 has a Linux bridge and hv2 has Open vSwitch. The panel's ids are its own, and libvirt knows none of them.
"""

import csv
import uuid

import pytest

from tests.machines.samples import DOMAIN, NETWORK, some_uuid
from tests.real.lab.nodes import CommandFailed, wait_for
from tests.real.machines.cluster import Site
from tests.real.machines.guests import virsh

SUBNET = "public"
METADATA = {"project": "metadata/server/@owner", "name": "title", "port": "metadata/server/nic[@mac='{mac}']/@id"}
HOSTS = {1: "hv1", 2: "hv1", 3: "hv2", 4: "hv2", 5: "hv1", 6: "hv2"}
DELETED, UNLINKED, NEW = 5, 4, 6  # Since the backup. The database has no UUID for the second.


def domain(number):
    return some_uuid("domain", number)


def mac(number):
    return f"52:54:00:00:00:{number:02x}"


def database(numbers):
    """The lost one, as it was when these VMs existed."""
    sizes = {"vcpus": "1", "ram_mb": "64"}
    return {
        "vms": [
            {"vm": f"10{n}", "host": HOSTS[n], "name": f"shop {n}", "project": "acme" if n % 2 else "bolt"}
            | sizes
            | {"power": "stopped" if n == 2 else "running", "uuid": "" if n == UNLINKED else domain(n), "plan": "gold"}
            for n in numbers
        ],
        "ports": [
            {"port": f"nic-{n}", "host": HOSTS[n], "vm": f"10{n}", "network": NETWORK, "mac": mac(n)} for n in numbers
        ],
        "ips": [{"subnet": SUBNET, "ip": f"10.1.0.1{n}", "port": f"nic-{n}"} for n in numbers],
    }


def define(node, number):
    """The first card has a filter, which names its address. Only the newest guest has the panel's metadata."""
    wiring = "<source bridge='br-front'/>" + "<virtualport type='openvswitch'/>" * (node.name == "hv2")
    pinned = "<filterref filter='site'><parameter name='IP' value='10.1.0.11'/></filterref>" * (number == 1)
    card = f"<interface type='bridge'><mac address='{mac(number)}'/>{wiring}{pinned}<model type='virtio'/></interface>"
    panel = f"<server xmlns='urn:example:panel' owner='bolt'><nic mac='{mac(NEW)}' id='nic-{NEW}'/></server>"
    xml = DOMAIN.format(
        engine="qemu", name=f"kvm{number}", vm=domain(number), metadata=panel * (number == NEW), devices=card
    )
    virsh(
        node, "define", "/dev/stdin", input=xml.replace("<os>", f"<title>shop {NEW}</title>" * (number == NEW) + "<os>")
    )
    if number != 2:
        virsh(node, "start", f"kvm{number}")


def write(site, backup):
    for table, rows in backup.items():
        with (site.folder / "backup" / f"{table}.csv").open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


@pytest.fixture
def site(hv1, hv2):
    hv1.run("ip", "link", "add", "br-front", "up", "type", "bridge")
    hv2.run("ovs-vsctl", "add-br", "br-front", "--", "set", "bridge", "br-front", "datapath_type=netdev")
    virsh(hv1, "nwfilter-define", "/dev/stdin", input="<filter name='site' chain='root'/>")
    for number in HOSTS.keys() - {DELETED}:
        define({"hv1": hv1, "hv2": hv2}[HOSTS[number]], number)
    source = {"type": "libvirt", "networks": {"br-front": NETWORK}, "metadata": METADATA, "shutdown_s": 0}
    site = Site({node: {"kind": "hypervisor", "sources": [source]} for node in (hv1, hv2)})
    backup = database(sorted(HOSTS.keys() - {NEW})) | {
        "hosts": [{"host": name, "kind": "hypervisor", "rack": "r1", "vcpus": "512"} for name in ("hv1", "hv2")],
        "subnets": [{"subnet": SUBNET, "network": NETWORK, "cidr": "10.1.0.0/24"}],
    }
    write(site, backup)
    with site:  # `rebuild`, and `roster confirm`.
        yield site


def exported(site, name):
    site.run("export", "--out", out := site.folder / name)
    tables = {table: csv.DictReader((out / f"{table}.csv").read_text().splitlines()) for table in database(())}
    return {table: [row for row in rows if row["state"] != "absent"] for table, rows in tables.items()}


def provision(site, *terms):
    return site.ask("provision", "--subnet", SUBNET, "--ram-mb", 16, "--vm", uuid.uuid4(), *terms)


def test_from_a_csv_backup_to_the_lost_database(site, hv2):
    assert site.ask("get", "vm", f"10{UNLINKED}")["state"] == "unknown"
    site.run("match", "--all")  # A newer VM might have its MAC.
    assert f"rollcall match {domain(UNLINKED)} 10{UNLINKED}" in site.run("queue")
    site.run("match", "--all", "--never-reused")
    site.seal()
    site.run("release", "--all")
    wait_for("the cloud to be complete", lambda: site.ask("status")["cloud"] == "complete", 30)

    changes = {(each["kind"], each["id"], each["change"]) for each in site.ask("diff")["differences"]}
    gone = {("vm", f"10{DELETED}", "gone"), ("port", f"nic-{DELETED}", "gone"), ("ip", f"10.1.0.1{DELETED}", "gone")}
    assert changes == gone | {("vm", domain(NEW), "created"), ("port", f"nic-{NEW}", "created")}
    found, lost = exported(site, "export"), database(sorted(HOSTS.keys() - {DELETED, NEW}))
    for table, rows in lost.items():
        shown = [{column: row[column] for column in rows[0]} for row in found[table] if domain(NEW) not in row.values()]
        assert sorted(shown, key=str) == sorted(rows, key=str)
    (new,) = (row for row in found["vms"] if row["vm"] == domain(NEW))
    assert (new["name"], new["project"], new["from_backup"]) == (f"shop {NEW}", "bolt", "")

    for number in (1, 2, 3, UNLINKED):
        with pytest.raises(CommandFailed, match="ip-taken"):
            provision(site, "--vcpus", 1, "--ip", f"10.1.0.1{number}")
    assert provision(site, "--vcpus", 1, "--ip", f"10.1.0.1{DELETED}")["outcome"] == "created"
    assert all(host["free_vcpus"] > 500 for host in site.ask("hosts"))

    # An agent with no memory is told its own rows, and obeys a plan that has the backup's ids.
    hv2.stop("agent")
    site.start_agent(hv2, empty_disk=True)
    wait_for("the agent", lambda: site.run("call") and site.ask("status")["hosts"].get("covered") == 2)
    site.carry_out("plan", "delete", "103")
    assert "kvm3" not in virsh(hv2, "list", "--all", "--name").split()

    # The export serves as the next backup, with no further word from the operator.
    before = exported(site, "next")
    site.run("rebuild", "--replace-backup", "--backup", site.folder / "next")
    after = exported(site, "again")
    for table in ("vms", "ports"):
        assert sorted(row[table[:-1]] for row in after[table]) == sorted(row[table[:-1]] for row in before[table])
    assert "lookalikes" not in site.run("queue", "--json")


def test_a_disk_is_the_backups_volume_with_its_path_and_can_be_detached(hv1):
    path = "/dev/shared/shop data"
    disk = f"<disk type='block'><driver type='raw'/><source dev='{path}'/><target dev='vdb'/></disk>"
    xml = DOMAIN.format(engine="qemu", name="kvm2", vm=domain(2), metadata="", devices=disk)
    virsh(hv1, "define", "/dev/stdin", input=xml)
    site = Site({hv1: {"kind": "hypervisor", "sources": [{"type": "libvirt"}]}})
    write(site, {"vms": database([2])["vms"], "volumes": [{"volume": "disk-7", "host": "", "path": path}]})
    with site:
        assert site.ask("get", "attachment", "102", "--volume", "disk-7")["state"] == "live"
        assert "unsure" not in site.run("queue", "--json")
        site.carry_out("plan", "detach", "102", "--volume", "disk-7")
        assert path not in virsh(hv1, "dumpxml", "kvm2")
