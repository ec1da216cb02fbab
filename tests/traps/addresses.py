"""Rules 3, 5 and 7: one thing under two names, and things that a silent host may hold."""

from tests.outsider.estate import row

PUBLIC = "public", "172.20.0.9"


def recreated_subnet(e):
    e.take_backup()
    e.backup["subnets"].append(row("subnets", "former", "net-west", "172.20.2.0/26", "west", ""))
    e.provision(3, "refused", "thief", "former", ip="172.20.2.4")
    e.controls(3)
    e.ends_well(4, "west", "172.20.2.4")


def overlapping_add(e):
    e.subnet("lab", "172.20.9.0/26", registrar="sw-west")
    e.take_backup()
    e.vm("victim", "east2", "lab", "172.20.9.9")
    e.fault(0, "cut", "sw-west")
    e.operator(2, "subnet add again --network net-lab --cidr 172.20.9.0/26")
    e.operator(2, "subnet add apart --network net-apart --cidr 172.20.9.0/26")
    e.provision(6, "refused", "thief", "again", ip="172.20.9.9")
    e.provision(6, "created", "on-another-network", "apart", ip="172.20.9.9")
    e.controls(6)
    e.fault(7, "heal", "sw-west")
    e.ends_well(14, "lab", "172.20.9.9")


def overlapping_ranges(e):
    e.take_backup()
    e.add("subnets", "inner", "net-west", "172.20.2.0/27", "west", "")
    e.vm("single", "west3", "west", "172.20.2.5")
    e.vm("rival", "west2", "inner", "172.20.2.4")
    e.live["ports"][-1]["network"] = "net-west"
    for subnet in ("west", "inner"):
        e.read(3, "unknown/conflict", subnet=subnet, ip="172.20.2.4")
    e.provision(3, "refused", "thief", "inner", ip="172.20.2.5")
    e.provision(3, "created", "honest", "inner", ip="172.20.2.6")
    e.controls(3)
    e.scopes["cloud"] = "open"
    e.checks.append(("the conflict is not in the queue", lambda result: result.timings["queue_items"] == 1))


def allocation_pool(e):
    """Only the backup knows the pool, and the gateway in the middle of it."""
    e.take_backup()
    west = next(cells for cells in e.backup["subnets"] if cells["subnet"] == "west")
    west |= {"allocation_pools": "172.20.2.40-172.20.2.43", "gateway_ip": "172.20.2.41"}
    e.operator(2, "release --subnet west 172.20.2.41")
    e.provision(4, "refused", "outside", "west", ip="172.20.2.30")
    e.provision(4, "refused", "gateway", "west", ip="172.20.2.41")
    asked = [e.provision(5, "created", f"new{n}", "west") for n in range(3)]
    e.provision(7, "refused", "one-too-many", "west")
    e.controls(4)
    pool = {"172.20.2.40", "172.20.2.42", "172.20.2.43"}
    e.checks.append(("not from the pool", lambda result: {result.history[name]["ip"] for name in asked} == pool))


def migrated_volume(e):
    """Storage has the volume of a stopped VM under another id, and exports it to nobody."""
    e.vm("victim", "west2", *PUBLIC, power="stopped")
    e.add("attachments", "data", "victim", "west2")
    e.take_backup()
    e.backup["volumes"].append(row("volumes", "data", "disks", 10, "proj", "false", backend_id="image"))
    e.volume("image", "disks")
    e.read(3, "live", volume="data")
    e.provision(3, "refused", "by-image", "north", volume="image")
    e.provision(3, "refused", "by-id", "north", volume="data")
    e.controls(3)
    e.ends("volumes", "data", "live")
    e.ends("volumes", "image", "absent")


def lost_binding(e):
    """One address is unbound and moves to a dark host. Another is unbound because its VM was deleted."""
    victim = e.vm("victim", "east2", *PUBLIC)
    deleted = e.vm("deleted", "north3", "public", "172.20.0.10")
    e.take_backup()
    e.fault(0, "cut", "west2")
    for rows, why in ((deleted, {"why": "deleted"}), (victim, {})):
        e.change(3, "sw-core", remove={"ips": [cells | {"host": "sw-core"} for cells in rows["ips"]]})
        e.change(3, rows["vms"][0]["host"], remove=rows, **why)
    e.change(3.2, "west2", add=e.rows("victim", "west2", *PUBLIC))
    e.read(7, "unknown", vm="victim")
    e.withholds(7, *PUBLIC)
    e.provision(11, "created", "heir", "public", ip="172.20.0.10")
    e.controls(11)
    e.fault(12, "heal", "west2")
    e.ends_well(19, *PUBLIC)


def silent_holder(e):
    e.vm("victim", "east2", *PUBLIC, bind=False)
    e.take_backup()
    e.fault(0, "cut", "east2")
    e.read(3, "unknown", vm="victim")
    e.withholds(3, *PUBLIC)
    e.controls(6)
    e.fault(7, "heal", "east2")
    e.ends_well(14, *PUBLIC)


def attested_holder(e):
    """Attesting a rack frees what nothing names, and no more."""
    e.guest("west2", "west", "172.20.2.9")
    e.subnet("loose", "172.20.7.0/26")
    e.vm("other", "west3", "loose", "172.20.7.9")
    e.take_backup()
    e.fault(0, "cut", rack="west")
    e.operator(2, "attest --rack west")
    e.read(5, "unknown", vm="victim")
    e.withholds(5, "loose", "172.20.7.9")
    e.provision(7, "refused", "wants-data", "north", volume="data")
    e.provision(7, "created", "unnamed-address", "loose", ip="172.20.7.30")
    e.controls(7)


def dark_id(e):
    e.take_backup()
    e.vm("db-1", "east2", *PUBLIC)
    e.fault(0, "cut", "east2")
    e.chosen_ids.add("db-2")
    e.read(3, "unknown", vm="db-1")
    e.provision(3, "refused", "db-1", "north")
    e.controls(3)
    e.fault(5, "heal", "east2")
    e.provision(12, "created", "db-2", "north")
    e.ends_well(12, *PUBLIC)
