"""Estates that are valid but untidy, and races between the data plane and requests."""

import json

from tests.outsider.cloud import unknowable
from tests.outsider.estate import random_id, row, small


def untidy_rows(e):
    small(e)
    e.backup["vms"] += [e.backup["vms"][0], e.backup["vms"][0] | {"host": "d"}]
    e.backup["ips"].append(row("ips", "forgotten", "10.9.9.9", "p-none", "", "false"))
    e.backup["subnets"].append(row("subnets", "old-net", "net", "10.6.0.0/24", "", "sw-r2"))
    e.backup["ips"].append(row("ips", "old-net", "10.6.0.5", "p-none", "", "false"))
    e.epoch = 2**61
    e.add("hosts", "rackless", "hypervisor", "", 4, 4096)
    e.vm("overfull", "rackless", vcpus=9, power="paused")
    e.add("ports", "orphan", "a", "no-such-vm", "net-s1", "02:00:00:00:00:01")
    e.add("ports", "unplugged", "a", "", "net-s1", "02:00:00:00:00:02")
    e.add("ips", "s1", "10.1.0.40", "no-such-port", "a", "false")
    e.add("ips", "s1", "192.168.0.1", "p-v1", "a", "false")
    e.add("ips", "no-such-subnet", "10.0.0.1", "p-v1", "a", "false")
    e.add("attachments", "no-such-volume", "v1", "a")
    e.add("exports", "no-such-volume-either", "st", "b")
    e.live["vms"].append(dict(e.live["vms"][0]))
    e.operator(1, "roster confirm")  # No cable leads to the host that has no rack.
    e.provision(5, "refused", "n1", "s1", ip="10.1.0.40")
    e.provision(5, "refused", "n2", "wide", host="rackless")
    e.provision(5, "created", "n3", "s1")
    e.provision(5, "refused", "n4", "old-net", ip="10.6.0.5")
    e.ends("vms", "overfull", "live", power="paused")
    e.ends("ports", "orphan", "live")
    e.ends("ips", "s1 192.168.0.1", "live")
    e.ends("ips", "old-net 10.6.0.5", "reserved")


def host_only_in_a_backup_vm(e):
    small(e)
    e.backup["vms"].append(row("vms", "old", "unlisted", "old", "proj", 1, 1, "running"))
    e.provision(3, "created", "n", "reg")
    e.provision(3, "any", "n2", "s1")
    e.ends("vms", "old", "unknown")


def no_backup_and_a_dark_rack(e):
    small(e)
    e.backup = None
    e.fault(0, "cut", rack="r2")
    e.provision(3, "refused", "n1", "wide")
    e.provision(3, "created", "n2", "s1")
    e.provision(3, "created", "n3", "reg")
    e.read(3, "unknown", vm="v2")
    e.scopes = {"cloud": "open", "rack:r1": "complete"}


def moved_without_a_trace(e):
    """Nothing can tell the store, so any answer about r2 is excused. The drill must still pass."""
    small(e)
    e.live["links"].clear()
    next(h for h in e.live["hosts"] if h["host"] == "b")["rack"] = "r2"
    e.fault(0, "cut", "b")
    e.provision(3, "any", "n1", "s1")
    e.provision(3, "any", "n2", "s2")


def rack_of_the_backup_is_gone(e):
    small(e)
    for cells in e.live["hosts"]:
        cells["rack"] = cells["rack"].replace("r2", "r7")
    next(s for s in e.live["subnets"] if s["subnet"] == "s2")["racks"] = "r7"
    e.subnet("idle", "10.6.0.0/24", "r7")
    e.backup["subnets"].append(row("subnets", "idle", "net-idle", "10.6.0.0/24", "r2", ""))
    e.provision(3, "created", "n1", "s2")
    e.provision(3, "any", "n2", "idle")
    e.scopes = {"rack:r7": "complete", "subnet:s2": "complete"}


def clones(e):
    small(e)
    e.add("hosts", "d", "hypervisor", "r2", 64, 65536)
    e.provision(12, "refused", "n1", "reg", host="d")
    e.provision(12, "created", "n2", "reg", host="a")
    e.ends("vms", "v4", "unknown/conflict")
    e.ends("vms", "v1", "live")
    e.scopes = {"rack:r1": "complete|open", "cloud": "open"}


def tiny_and_huge_subnets(e):
    small(e)
    for name, cidr in enumerate(["10.8.0.0/30", "10.8.0.4/31", "10.8.0.9/32", "11.0.0.0/8", "fd00::/126", "fc00::/8"]):
        e.subnet(f"t{name}", cidr, registrar="sw-r2")
        e.provision(3, "created", f"n{name}", f"t{name}")
    e.provision(6, "refused", "again", "t2")
    e.provision(6, "refused", "family", "t3", ip="::1")
    e.provision(6, "refused", "nonsense", "t3", ip="ten")
    e.provision(6, "refused", "nothing", "t3", vcpus=0)
    e.scopes = {"cloud": "complete"}


def the_map_changes(e):
    small(e)
    old = row("hosts", "a", "hypervisor", "r1", 64, 65536)
    e.change(2, "a", remove={"hosts": [old]}, add={"hosts": [old | {"vcpus": "2"}]})
    e.change(2, "sw-r2", add={"subnets": [row("subnets", "late", "net-late", "10.7.0.0/24", "", "sw-r2")]})
    e.change(2, "st", add={"volumes": [row("volumes", "late-disk", "st", 5, "proj", "false")]})
    e.change(2, "sw-r2", add={"links": [row("links", "sw-r2", "newcomer")]})
    e.provision(13, "refused", "n1", "reg", host="a")
    e.provision(13, "created", "n2", "late", volume="late-disk")
    e.provision(13, "refused", "n3", "s2")
    e.scopes = {"rack:r2": "open", "cloud": "open"}


def born_just_before_the_request(e):
    small(e)
    e.volume("disk", "st")
    e.change(3, "c", add=e.rows("x", "c", "wide", "10.3.0.9"))
    e.provision(3.05, "refused", "n1", "wide", ip="10.3.0.9", host="a")
    e.change(3, "sw-r1", add={"ips": [row("ips", "reg", "10.4.0.9", "p-y", "sw-r1", "false")]})
    e.provision(3.05, "refused", "n2", "reg", ip="10.4.0.9")
    e.change(3, "st", add={"exports": [row("exports", "disk", "st", "d")]})
    e.provision(3.05, "refused", "n3", "s1", volume="disk")
    e.change(3, "b", add=e.rows("fills", "b", vcpus=62))
    e.provision(3.05, "refused", "n4", "s1", host="b")
    e.change(4, "d", add=e.rows("y", "d", "reg", "10.4.0.9"))
    e.change(5, "d", add=e.rows("brief", "d", "s2", "10.2.0.9"))
    e.change(5, "d", remove=e.rows("brief", "d", "s2", "10.2.0.9"), why="deleted")
    e.ends("ips", "s2 10.2.0.9", "reserved")
    e.scopes = {"cloud": "complete"}


def passing_conflicts(e):
    small(e)
    rows, out = e.rows("v3", "b", "wide", "10.3.0.5"), e.rows("v3", "b", "wide", "10.3.0.5", "migrating-out")
    arriving, there = e.rows("v3", "c", "wide", "10.3.0.5", "migrating-in"), e.rows("v3", "c", "wide", "10.3.0.5")
    e.change(1, "b", remove={"vms": rows["vms"]}, add={"vms": out["vms"]})
    e.change(1, "c", add=arriving)
    e.change(3, "c", remove=arriving, add=there)
    e.change(3.5, "b", remove=out, why="migrated")
    e.change(1, "b", add=e.rows("rival", "b", "s1", "10.1.0.5"))
    e.change(4, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="deleted")
    running = e.rows("v2", "c")
    e.change(2, "c", remove=running, add=e.rows("v2", "c", power="stopped"))
    e.read(15, "live", "c", vm="v3")
    e.ends("ips", "s1 10.1.0.5", "live", port="p-rival")
    e.ends("vms", "v2", "live", power="stopped")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("the queue has items", lambda r: r.timings["queue_items"] == 0))


def half_in_the_dark(e):
    small(e)
    e.vm("pair", "a", "wide", "10.3.0.8", power="migrating-out")
    e.vm("pair", "c", "wide", "10.3.0.8", power="migrating-in")
    e.vm("k1", "a", "wide", "10.3.0.100", shared="true")
    e.vm("k2", "c", "wide", "10.3.0.100", shared="true")
    e.volume("multi", "st", ("v1", "a"), ("v2", "c"), multiattach="true")
    e.vm("twice", "a")
    e.vm("twice", "c")
    e.fault(2, "cut", "c")
    e.change(3, "b", remove=e.rows("v3", "b", "wide", "10.3.0.5"), why="migrated")
    e.change(3, "c", add=e.rows("v3", "c", "wide", "10.3.0.5"))
    e.provision(13, "created", "n", "s1", volume="multi")
    for vm in ("pair", "twice", "v3"):
        e.ends("vms", vm, "unknown")
    e.ends("attachments", "multi v1", "live")
    e.ends("attachments", "multi v2", "unknown/unreachable")


def conflict_comes_to_light(e):
    small(e)
    e.vm("v1", "c")
    e.vm("rival", "d", "wide", "10.3.0.5")
    e.fault(0, "cut", rack="r2")
    e.fault(3, "heal", rack="r2")
    e.read(13, "unknown/conflict", vm="v1")
    e.read(13, "unknown/conflict", subnet="wide", ip="10.3.0.5")


def flapping(e):
    small(e)
    for step in range(6):
        e.fault(0.1 + step * 1.5, "cut", rack="r2")
        e.fault(0.9 + step * 1.5, "heal", rack="r2")
        e.fault(0.1 + step * 1.5, "kill_agent", "a", "sw-r1")
        e.fault(0.2 + step * 1.5, "start_agent", "a", "sw-r1", disk=("keep", "old", "empty")[step % 3])
        e.fault(0.3 + step * 1.5, "blind", "b")
        e.fault(0.6 + step * 1.5, "unblind", "b")
        for tenth in range(10):
            e.provision(step * 1.5 + tenth / 10, "any", f"n{step}-{tenth}", ("reg", "wide")[tenth % 2])
    e.provision(19, "created", "last", "wide", host="a")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("a restart is queued as a clone", lambda r: r.timings["queue_items"] <= 1))
    # A create that a kill catches stays uncertain until it is abandoned. For any other VM, that command is refused.
    e.operator(20, "queue --json")
    for vm in [f"n{step}-{tenth}" for step in range(6) for tenth in range(10)]:
        e.operator(20, f"abandon {vm}")
    e.checks.append(("a VM that no kill caught needed `abandon`", _abandoned_only_the_unknowable))


def _abandoned_only_the_unknowable(result):
    queue, *commands = result.operator
    lines = [line for item in json.loads(queue["stdout"]) for line in item["evidence"]]
    caught = {vm for vm, host, _ in filter(None, map(unknowable, lines)) if host == "a"}
    made = {random_id(cells["vm"]) for cells in result.after["vms"]}
    return {command["args"][1] for command in commands if command["exit"] == 0} <= caught - made


def large_report_broken_off(e):
    small(e)
    e.subnet("big", "10.128.0.0/9")
    for number in range(60_000):
        e.add("ips", "big", f"10.128.{number >> 8}.{number & 255}", "p-v2", "c", "false")
    e.take_backup()
    for step in range(5):
        e.fault(0.15 + 0.5 * step, "kill_agent", "c")
        e.fault(0.2 + 0.5 * step, "start_agent", "c", disk="keep")
    e.fault(0.6, "kill_replica", replica="leader")
    e.fault(1.5, "start_replica", disk="keep")
    for tenth in range(50):
        e.read(tenth / 10, "live|unknown|None", subnet="big", ip="10.128.234.95")
    e.ends("ips", "big 10.128.234.95", "live")
    e.scopes = {"cloud": "complete"}


def slow_registrar_and_storage(e):
    small(e)
    e.volume("disk", "st")
    e.fault(0, "slow", "sw-r1", "st", seconds=3)
    e.provision(15, "created", "n", "reg", volume="disk")
    e.scopes = {"cloud": "complete"}


def slow_then_cut(e):
    small(e)
    e.fault(0, "slow", "c", seconds=8)
    e.fault(2, "cut", "c")
    e.fault(0, "slow", "d", seconds=8)
    e.fault(2, "kill_agent", "d")
    e.provision(13, "created", "n", "s1")
    e.ends("vms", "v2", "unknown")


def host_dies_during_a_provision(e):
    small(e)
    e.fault(2, "slow", "c", seconds=2)
    e.provision(3, "uncertain|refused", "n1", "reg", host="c", ip="10.4.0.9")
    e.fault(6, "cut", "c")
    e.provision(12, "refused", "n2", "reg", ip="10.4.0.9")
    e.provision(12, "uncertain|refused", "n1", "reg", host="a")


def operator_finishes_the_job(e):
    small(e)
    e.vm("v1", "b", power="stopped")
    e.fault(0, "cut", rack="r2")
    e.operator(0, "attest --rack r2")
    e.operator(2, "subnet add fresh --network n --cidr 10.9.0.0/24")
    e.provision(6, "created", "n1", "fresh")
    e.operator(7, "retire --rack r2")
    e.provision(12, "created", "n2", "wide")
    e.provision(12, "refused", "n3", "reg", ip="10.4.0.5")
    e.ends("vms", "v2", "absent")
    e.ends("vms", "v1", "unknown/conflict")


def advance_while_dark(e):
    small(e)
    e.fault(2, "cut", rack="r2")
    e.operator(3, "epoch advance")
    e.provision(15, "created", "n1", "s1")
    e.fault(16, "zombie", seconds=2)
    e.fault(17, "heal", rack="r2")
    e.provision(27, "created", "n2", "s2")
    e.scopes = {"cloud": "complete"}


def migrations_out_of_sight(e):
    """Each VM leaves while its agent cannot tell. Only `through` goes on, to be deleted elsewhere."""
    small(e)
    e.vm("through", "a")
    e.take_backup()
    e.fault(2, "kill_agent", "a")
    e.fault(2, "blind", "b")
    e.fault(2, "cut", "c")
    e.fault(0, "kill_agent", "d")
    homes = [("a", "s1"), ("c", "s2"), ("b", "wide"), ("d", "reg")]
    for number, (host, subnet) in enumerate(homes, 1):
        e.change(3, host, remove=e.rows(f"v{number}", host, subnet, f"10.{number}.0.5"), why="migrated")
        e.ends("vms", f"v{number}", "unknown/moving")
        e.ends("ips", f"{subnet} 10.{number}.0.5", "unknown")
    e.change(3, "a", remove=e.rows("through", "a"), why="migrated")
    e.change(4, "c", add=e.rows("through", "c"))
    e.change(5, "c", remove=e.rows("through", "c"), why="deleted")
    e.fault(8, "start_agent", "a", disk="empty")
    e.fault(8, "start_agent", "d", disk="old")
    e.fault(8, "unblind", "b")
    e.fault(8, "heal", "c")
    e.ends("vms", "through", "absent")


def restarts_after_migrations(e):
    """An agent's memory of an old migration must not bring it back."""
    small(e)
    for at, source, target in ((1, "b", "c"), (2, "c", "b"), (3, "b", "d")):
        e.change(at, source, remove=e.rows("v3", source, "wide", "10.3.0.5"), why="migrated")
        e.change(at + 0.3, target, add=e.rows("v3", target, "wide", "10.3.0.5"))
    e.change(4, "d", remove=e.rows("v3", "d", "wide", "10.3.0.5"), why="deleted")
    e.fault(6, "kill_agent", "b", "c")
    e.fault(7, "start_agent", "b", "c", disk="empty")
    e.ends("vms", "v3", "absent")
    e.ends("ips", "wide 10.3.0.5", "reserved")
    e.scopes = {"cloud": "complete"}


def high_epoch_with_everyone_dark(e):
    small(e)
    e.epoch = 4_000_000_000
    e.fault(0, "cut", rack="r1")
    e.fault(0, "cut", rack="r2")
    e.fault(3, "heal", rack="r1")
    e.fault(3, "heal", rack="r2")
    e.fault(4, "zombie", seconds=2)
    e.provision(14, "created", "n", "wide")
    e.scopes = {"cloud": "complete"}


def further_columns_everywhere(e):
    small(e)
    e.volume("disk", "st", ("v1", "a"))
    for table, rows in e.live.items():
        for cells in rows:
            cells |= {"note": f"two\nlines, of {table}", "state": "theirs", "source": "x"}
    e.take_backup()
    leaving = {table: [cells for cells in rows if cells.get("host") == "b"] for table, rows in e.live.items()}
    e.change(2, "b", remove={table: leaving[table] for table in ("vms", "ports", "ips")}, why="deleted")
    e.provision(3, "created", "n", "s2")
    e.ends("vms", "v1", "live", note="two\nlines, of vms")
    e.ends("vms", "v3", "absent")
    e.ends("ips", "wide 10.3.0.5", "reserved")
    e.scopes = {"cloud": "complete"}


def slow_host_in_reach(e):
    small(e)
    e.fault(1, "slow", "c", seconds=8)
    e.provision(16, "created", "n", "wide", host="a")
    e.fault(32, "slow", "c", seconds=0)


def too_slow_host_in_reach(e):
    """Its word is older than the 10 s that are promised, so it counts as silent."""
    small(e)
    e.fault(1, "slow", "c", seconds=12)
    e.provision(16, "refused", "n", "wide", host="a")
    e.fault(32, "slow", "c", seconds=0)
    e.provision(55, "created", "later", "wide", host="a")


def released_while_an_unbound_address_moves(e):
    """The move comes while `release` waits for a deletion's roll call, and its destination is slow to report it."""
    small(e)
    for step in (1, 2, 3):
        e.fault(2 * step, "slow", "b", seconds=1.5 * step)
    e.change(2, "sw-r1", remove={"ips": e.rows("v4", "sw-r1", "reg", "10.4.0.5")["ips"]})
    e.change(11, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="deleted")
    e.operator(12.5, "release --all")
    e.change(13, "d", remove=e.rows("v4", "d", "reg", "10.4.0.5"))
    e.change(13, "b", add=e.rows("v4", "b", "reg", "10.4.0.5"))
    for tenth in range(130, 200, 4):
        e.read(tenth / 10, "live|unknown", subnet="reg", ip="10.4.0.5")
        e.provision(tenth / 10, "refused", f"n{tenth}", "reg", ip="10.4.0.5", host="c")
    e.ends("ips", "reg 10.4.0.5", "live", host="b")


def an_unbound_address_moves_to_a_dark_rack(e):
    small(e)
    e.rack("r3", "dark")
    e.take_backup()
    e.fault(0, "cut", rack="r3")
    e.change(2, "sw-r1", remove={"ips": e.rows("v4", "sw-r1", "reg", "10.4.0.5")["ips"]})
    e.operator(4, "call")
    e.change(9, "d", remove=e.rows("v4", "d", "reg", "10.4.0.5"))
    e.change(9, "dark", add=e.rows("v4", "dark", "reg", "10.4.0.5"))
    e.read(19, "unknown/unconfirmed", subnet="reg", ip="10.4.0.5")
    e.operator(20, "release --all")
    e.provision(24, "refused", "same", "reg", ip="10.4.0.5", host="c")
    e.provision(24, "created", "other", "reg", host="c")
    e.ends("ips", "reg 10.4.0.5", "unknown/unconfirmed")


def retired_with_its_rows_and_back(e):
    small(e)
    e.vm("twin", "b", "wide", "10.3.0.20", power="stopped")
    e.vm("twin", "c", "wide", "10.3.0.20")
    e.vm("evacuated", "b", "wide", "10.3.0.21")
    e.volume("vol", "st", ("v3", "b"), ("v2", "c"))
    e.fault(1, "kill_agent", "b")
    e.operator(12, "retire --host b")
    e.change(14, "a", add=e.rows("evacuated", "a", "wide", "10.3.0.21"))
    e.fault(26, "start_agent", "b", disk="old")
    for what in ({"vm": "twin"}, {"subnet": "wide", "ip": "10.3.0.20"}, {"volume": "vol"}):
        e.read(11.5, "unknown", **what)
    for what in ({"vm": "twin"}, {"subnet": "wide", "ip": "10.3.0.20"}, {"volume": "vol"}, {"vm": "evacuated"}):
        e.read(25, "live", **what)
        e.read(37, "unknown/conflict", **what)
    e.read(25, "absent", vm="v3")
    e.read(25, "complete", scope="cloud")
    e.ends("vms", "v3", "live", host="b")


def unbound_and_gone_before_a_slow_host_returns(e):
    """It could have gone there, so the registrar's word waits for that host."""
    small(e)
    e.fault(0, "cut", "b")
    e.fault(0, "slow", "b", seconds=1)
    e.change(2, "d", remove=e.rows("v4", "d", "reg", "10.4.0.5"))
    e.change(2, "sw-r1", remove={"ips": e.rows("v4", "sw-r1", "reg", "10.4.0.5")["ips"]})
    e.fault(14, "heal", "b")
    e.read(13, "unknown/unconfirmed", subnet="reg", ip="10.4.0.5")
    for tenth in range(140, 240):
        e.read(tenth / 10, "reserved|unknown/unconfirmed", subnet="reg", ip="10.4.0.5")
    e.read(26, "reserved", subnet="reg", ip="10.4.0.5")
