"""Estates about what the backup and the data plane hold. Every expectation follows from the estate format."""

from tests.outsider.estate import row, small


def stale_backup(e):
    small(e)
    e.vm("gone", "a", "s1", "10.1.0.6")
    e.vm("gone2", "a", "s1", "10.1.0.7")
    e.vm("moved", "a", "wide", "10.3.0.6")
    e.volume("disk", "st", ("gone", "a"))
    e.volume("taken", "st")
    e.volume("lost", "st")
    e.take_backup()
    e.epoch = 2**40
    for cells in e.backup["vms"]:
        cells |= {"task_state": "deleting", "label": 'a "b", é'}
    e.drop("gone", "p-gone", "gone2", "p-gone2", "moved", "p-moved", "disk", "taken", "lost")
    e.vm("heir", "b", "s1", "10.1.0.6")
    e.vm("moved", "c", "wide", "10.3.0.6", vcpus=4)
    e.vm("asleep", "b", "s1", "10.1.0.8", power="stopped")
    e.vm("big", "d", vcpus=61)
    e.live["vms"][-1]["flavour"] = "xl"
    e.volume("disk", "st")
    e.volume("taken", "st", ("asleep", "b"))
    e.add("ips", "reg", "10.4.0.9", "", "sw-r1", "false")
    e.add("ips", "reg", "10.4.0.10", "p-nobody", "sw-r1", "false")
    e.read(4, "live", "b", subnet="s1", ip="10.1.0.6")
    e.read(4, "reserved", subnet="s1", ip="10.1.0.7")
    e.read(4, "absent", subnet="s1", ip="10.1.0.77")
    e.read(4, "reserved", subnet="reg", ip="10.4.0.9")
    e.read(4, "reserved", subnet="reg", ip="10.4.0.10")
    e.read(4, "absent", vm="gone")
    e.read(4, "absent", vm="never-was")
    e.read(4, "absent", port="p-gone")
    e.read(4, "absent", volume="lost")
    e.read(4, "live", "st", volume="taken")
    for ip in ("10.1.0.6", "10.1.0.7", "10.1.0.8", "10.9.0.1", "10.1.0.0", "10.1.0.255"):
        e.provision(4, "refused", f"n-{ip}", "s1", ip=ip)
    e.provision(4, "refused", "n1", "reg", ip="10.4.0.9")
    e.provision(4, "refused", "moved", "wide", host="a")
    e.provision(4, "refused", "gone", "wide")
    e.provision(4, "refused", "n2", "wide", vcpus=2, host="d")
    e.provision(4, "created", "n3", "wide", host="d")
    e.provision(4, "refused", "n4", "s1", volume="taken")
    e.provision(4, "refused", "n5", "s1", volume="lost")
    e.provision(4, "refused", "n6-early", "s1", volume="disk")  # Its VM may only be stopped, with no domain.
    e.provision(4, "refused", "n7", "s1", host="c")
    e.provision(4, "refused", "n8", "nowhere")
    e.provision(4, "refused", "n9", "s1", host="sw-r1")
    e.provision(4, "refused", "n10", "s1", host="nobody")
    e.provision(4, "refused", "n11", "s1", vcpus=65)
    e.operator(6, "volume release disk")
    e.provision(10, "created", "n6", "s1", volume="disk")
    e.ends("vms", "moved", "live", host="c", vcpus="4", label='a "b", é')
    e.ends("vms", "big", "live", flavour="xl")
    e.ends("vms", "asleep", "live", power="stopped")
    e.ends("ips", "s1 10.1.0.6", "live", port="p-heir")
    e.ends("ips", "s1 10.1.0.7", "reserved")
    e.ends("attachments", "disk gone", "absent")
    e.ends("attachments", "disk n6", "live")
    e.ends("hosts", "a", "live")
    e.ends("subnets", "s1", "live")
    e.scopes = dict.fromkeys(["cloud", "rack:r1", "rack:r2", "subnet:s1", "subnet:reg", "storage:st"], "complete")
    e.checks.append(("pending work is exported", lambda r: all("deleting" not in v.values() for v in r.export["vms"])))
    e.checks.append(("no first provision", lambda r: r.timings["first_provision_s"] >= 4))


def no_backup(e):
    small(e)
    e.backup = None
    e.read(3, "live", "a", vm="v1")
    e.read(3, "unknown/unconfirmed", vm="never-was")
    e.provision(3, "refused", "n1", "wide")
    e.operator(5, "roster confirm")
    e.provision(10, "created", "n2", "wide")
    e.ends("vms", "v4", "live", host="d")
    e.scopes = {"cloud": "complete"}


def no_backup_and_no_operator(e):
    small(e)
    e.backup = None
    e.live["links"].clear()
    e.ends("vms", "v4", "live", host="d")
    e.ends("ips", "reg 10.4.0.5", "live")
    e.scopes = {"cloud": "open|blocked", "subnet:wide": "blocked"}
    e.checks.append(("a provision is timed", lambda r: r.timings["first_provision_s"] is None))


def backup_without_hosts(e):
    small(e)
    del e.backup["hosts"]
    e.backup["vms"].append(row("vms", "old", "a", "old", "proj", 1, 1, "running"))
    e.ends("vms", "v1", "live")
    e.ends("vms", "old", "unknown/unconfirmed|absent")
    e.provision(3, "any", "n", "s1")


def empty_backup_folder(e):
    small(e)
    e.backup, e.epoch = {}, 7
    e.ends("vms", "v1", "live")


def headers_only(e):
    e.add("hosts", "a", "hypervisor", "r1", 8, 8192)
    e.take_backup()
    e.read(2, "unknown/unconfirmed", vm="x")
    e.operator(2.5, "roster confirm")
    e.read(6, "absent", vm="x")
    e.scopes = {"cloud": "complete", "rack:r1": "complete"}


def no_witnesses(e):
    for host in "abc":
        e.add("hosts", host, "hypervisor", "r1", 8, 8192)
    e.add("hosts", "st", "storage", "r9", "", "")
    e.subnet("s", "10.0.0.0/24")
    e.subnet("empty", "10.5.0.0/24")
    e.vm("v", "a", "s", "10.0.0.5")
    e.add("volumes", "disk", "st", 1, "proj", "false")
    e.add("attachments", "disk", "v", "a")
    e.take_backup()
    e.provision(0, "created|refused", "early", "s")
    e.read(0, "live|unknown|None", vm="v")
    e.provision(2, "refused", "n0", "empty")
    e.operator(3, "roster confirm")
    e.provision(7, "created", "n1", "empty")
    e.provision(7, "refused", "n2", "s", volume="disk")
    e.ends("attachments", "disk v", "live")
    e.scopes = {"cloud": "complete", "subnet:empty": "complete", "rack:r9": "complete", "storage:st": "complete"}


def newer_than_backup(e):
    small(e)
    e.rack("r3", "e", "f")
    e.subnet("s3", "10.7.0.0/24", "r3")
    e.subnet("unused", "10.8.0.0/24", "r3", "sw-r3")
    e.subnet("unseen", "10.9.0.0/24", "r3")
    e.vm("v5", "e", "s3", "10.7.0.5")
    next(h for h in e.backup["hosts"] if h["host"] == "a").update(rack="r0", vcpus="999")
    next(s for s in e.backup["subnets"] if s["subnet"] == "s1").update(racks="r0", cidr="10.1.0.0/28")
    next(s for s in e.backup["subnets"] if s["subnet"] == "reg").update(registrar="sw-r2")
    e.provision(4, "created", "n1", "s3")
    e.provision(4, "created", "n2", "unused")
    e.provision(4, "refused", "n3", "unseen")
    e.provision(4, "created", "n4", "s1", ip="10.1.0.200", host="a")
    e.provision(4, "refused", "n5", "s1", host="a", vcpus=100)
    e.provision(4, "created", "n6", "reg")
    e.ends("hosts", "a", "live", rack="r1", vcpus="64")
    e.ends("subnets", "s1", "live", racks="r1", cidr="10.1.0.0/24")
    e.scopes = dict.fromkeys(["cloud", "rack:r3", "subnet:s3", "subnet:s1", "subnet:unused"], "complete")
    e.checks.append(
        ("bound elsewhere", lambda r: {c["host"] for c in r.commands if c["action"] == "bind"} == {"sw-r1", "sw-r3"})
    )


def host_only_in_backup(e):
    small(e)
    e.backup["hosts"].append(row("hosts", "scrapped", "hypervisor", "r2", 8, 8192))
    e.add("links", "sw-r2", "scrapped")
    e.backup["vms"].append(row("vms", "old", "scrapped", "old", "proj", 1, 1, "running"))
    e.provision(4, "created", "n1", "s1")
    e.provision(4, "refused", "n2", "s2")
    e.provision(4, "refused", "n3", "wide")
    e.provision(4, "created", "n4", "reg")
    e.provision(4, "refused", "n5", "reg", host="scrapped")
    e.ends("vms", "old", "unknown/unconfirmed")
    e.ends("hosts", "scrapped", "unknown")
    e.scopes = {"cloud": "open", "rack:r1": "complete", "rack:r2": "open", "subnet:s1": "complete"}
    e.scopes |= {"subnet:s2": "blocked", "subnet:wide": "blocked", "subnet:reg": "open"}
    e.checks.append(("nothing is queued", lambda r: r.timings["queue_items"] >= 1))


def legal_sharing(e):
    small(e)
    e.subnet("twin", "10.1.0.0/24", "r1")
    e.subnet("six", "2001:DB8:0:0::/64")
    e.subnet("sixreg", "2001:db8:1::/64", registrar="sw-r2")
    e.vm("t", "a", "twin", "10.1.0.5")
    e.vm("w", "a", "six", "2001:db8::a")
    e.vm("w2", "a", "sixreg", "2001:db8:1::a", bind=False)
    e.add("ips", "sixreg", "2001:0DB8:1:0:0:0:0:A", "p-w2", "sw-r2", "false")
    for vm, host in (("k1", "a"), ("k2", "c")):
        e.vm(vm, host, "wide", "10.3.0.100", shared="true")
        e.vm(f"r{vm}", host, "reg", "10.4.0.100", shared="true", bind=False)
    e.add("ips", "reg", "10.4.0.100", "p-vip", "sw-r1", "true")
    e.live["ports"][-1]["allowed_address_pairs"] = "0.0.0.0/1"
    e.add("ports", "router", "sw-r2", "", "net-reg", "02:00:00:00:00:99")
    e.add("ips", "reg", "10.4.0.1", "router", "sw-r2", "false")
    e.add("ips", "reg", "10.4.0.1", "router", "sw-r1", "false")
    e.volume("multi", "st", ("v1", "a"), ("t", "a"), ("v2", "c"), multiattach="true")
    e.take_backup()
    e.change(2, "a", remove={"attachments": [row("attachments", "multi", "t", "a")]}, why="detached")
    e.change(2, "a", remove={"ips": [row("ips", "six", "2001:0db8:0:0:0:0:0:A", "p-w", "a", "false")]}, why="detached")
    e.change(2, "a", add={"ips": [row("ips", "six", "2001:DB8::00B", "p-w", "a", "false")]})
    e.read(13, "live", "a", subnet="six", ip="2001:db8:0::b")
    e.read(13, "reserved", subnet="six", ip="2001:db8::A")
    e.read(5, "live", subnet="wide", ip="10.3.0.100")
    e.read(5, "live", "sw-r2", port="router")
    e.read(5, "live", "sw-r2", subnet="reg", ip="10.4.0.1")
    e.provision(5, "refused", "n1", "six", ip="2001:0db8::000b")
    e.provision(5, "created", "n2", "six", ip="2001:DB8::0:C", gets={"ip": "2001:db8::c"})
    e.provision(5, "created", "n3", "sixreg")
    e.provision(5, "refused", "n4", "reg", ip="10.4.0.100")
    e.provision(5, "created", "n5", "s1", ip="10.1.0.9", volume="multi")
    e.provision(5, "created", "n6", "twin", ip="10.1.0.9", volume="multi")
    e.ends("ips", "wide 10.3.0.100", "live", rows=2)
    e.ends("ips", "reg 10.4.0.100", "live", rows=2)
    e.ends("ips", "sixreg 2001:db8:1::a", "live")
    e.ends("attachments", "multi t", "absent")
    e.ends("attachments", "multi v1", "live")
    e.ends("volumes", "multi", "live")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("the queue has items", lambda r: r.timings["queue_items"] <= 2))


def conflicts(e):
    small(e)
    e.rack("r3", "e")
    e.vm("twice", "a", "wide", "10.3.0.7")
    e.vm("twice", "c", power="stopped")
    e.volume("its", "st", ("twice", "a"))
    e.vm("x", "a", "s1", "10.1.0.9")
    e.vm("y", "b", "s1", "10.1.0.9", shared="true")
    e.vm("z", "b", "reg", "10.4.0.9", bind=False)
    e.add("ips", "reg", "10.4.0.9", "p-other", "sw-r1", "false")
    e.volume("double", "st", ("x", "a"), ("y", "b"))
    e.volume("same-host", "st", ("v1", "a"), ("x", "a"))
    e.vm("pair", "a", "wide", "10.3.0.8", power="migrating-out")
    e.vm("pair", "c", "wide", "10.3.0.8", power="migrating-in")
    e.add("ports", "p-v1", "b", "v3", "net-s1", "02:00:00:00:00:77")
    e.read(4, "unknown/conflict", vm="twice")
    e.read(4, "unknown", port="p-twice")
    e.read(4, "unknown/moving", vm="pair")
    e.read(4, "unknown/conflict", volume="double")
    e.provision(4, "refused", "n1", "wide", volume="its")
    e.provision(4, "refused", "n2", "s1", ip="10.1.0.9")
    e.provision(4, "refused", "twice", "s1")
    e.provision(4, "created", "n3", "s1")
    e.provision(4, "created", "n4", "reg")
    e.provision(4, "created", "n5", "wide")
    for table, key in (("vms", "twice"), ("ips", "s1 10.1.0.9"), ("ips", "reg 10.4.0.9"), ("ports", "p-v1")):
        e.ends(table, key, "unknown/conflict")
    e.ends("volumes", "same-host", "unknown/conflict")
    e.ends("attachments", "double x", "unknown/conflict")
    e.ends("attachments", "its twice", "unknown")
    e.ends("ips", "wide 10.3.0.8", "unknown/moving")
    e.ends("vms", "x", "live")
    e.scopes = dict.fromkeys(["cloud", "rack:r1", "rack:r2", "subnet:s1", "subnet:reg", "storage:st"], "open")
    e.scopes |= {"rack:r3": "complete", "subnet:s2": "complete"}
    e.checks.append(("conflicts are not queued", lambda r: r.timings["queue_items"] >= 3))


def broken_premises(e):
    """A claim outside a subnet's reach, or one that its registrar never bound, takes that proof away."""
    small(e)
    e.rack("r3", "e")
    e.take_backup()
    e.vm("stray", "c", "s1", "10.1.0.9")
    e.vm("unbound", "c", "reg", "10.4.0.9", bind=False)
    e.vm("hidden", "e", "s1", "10.1.0.10")
    e.vm("hidden2", "e", "reg", "10.4.0.10", bind=False)
    e.fault(0, "cut", rack="r3")
    e.provision(5, "refused", "n1", "s1", ip="10.1.0.10")
    e.provision(5, "refused", "n2", "reg", ip="10.4.0.10")
    e.provision(5, "created", "n3", "s2")
    e.ends("ips", "s1 10.1.0.9", "live")
    e.ends("ips", "reg 10.4.0.9", "live")
    e.scopes = {"subnet:s1": "blocked", "subnet:reg": "blocked"}


def broken_premises_in_daylight(e):
    small(e)
    e.vm("stray", "c", "s1", "10.1.0.9")
    e.vm("unbound", "c", "reg", "10.4.0.9", bind=False)
    e.provision(5, "created", "n1", "reg")
    e.provision(5, "created|refused", "n2", "s1")
    e.provision(5, "refused", "n3", "reg", ip="10.4.0.9")
    e.scopes = {"subnet:reg": "complete"}


def nearly_full(e):
    e.rack("r1", "a", "b", vcpus=6)
    e.rack("r2", "c", "d")
    e.host("st", "r2", "storage")
    e.subnet("tiny", "10.0.0.0/29", "r2")
    e.subnet("tinyreg", "10.0.0.0/29", "r2", "sw-r2")
    e.subnet("roomy", "10.1.0.0/24", "r1")
    e.subnet("other", "10.2.0.0/24", "r2")
    for subnet in ("tiny", "tinyreg"):
        e.vm(f"gw-{subnet}", "c", subnet, "10.0.0.1")
        e.vm(f"v-{subnet}", "c", subnet, "10.0.0.4")
    e.vm("v", "a", "roomy", "10.1.0.5")
    e.volume("disk", "st")
    e.take_backup()
    either = "created|refused"
    races = {
        "addresses": (4, [e.provision(4, either, f"a{n}", "tiny") for n in range(9)]),
        "bound addresses": (4, [e.provision(4, either, f"b{n}", "tinyreg") for n in range(9)]),
        "cores": (5, [e.provision(4, either, f"c{n}", "roomy", vcpus=2) for n in range(9)]),
        "one address": (1, [e.provision(4, either, f"d{n}", "other", ip="10.2.0.9") for n in range(4)]),
        "one volume": (1, [e.provision(4, either, f"e{n}", "other", volume="disk") for n in range(4)]),
        "one request": (4, [e.provision(at, "created", "same", "other") for at in (4, 4, 4, 6)]),
    }
    e.provision(6, "refused|created", "same", "other", vcpus=3)
    for race, (count, names) in races.items():
        e.checks.append((f"{race}: not {count} created", lambda r, count=count, names=names: r.created(names) == count))
    e.scopes = {"cloud": "complete"}


def odd_ids(e):
    e.rack("rack:1", "Hv 1/é", "hv 1/É", "null")
    e.subnet("sub/net 1", "10.0.0.0/24")
    names = ["007", "7", "NULL", "a/b?c#d%20", 'x,"y"', "=1+1", "ABCDEF01-0000-4000-8000-00000000000A", "..", "雪" * 90]
    names.append(names[6].lower())
    for number, name in enumerate(names):
        e.vm(name, ("Hv 1/é", "hv 1/É", "null")[number % 3], "sub/net 1", f"10.0.0.{number + 5}")
        e.read(3, "live", vm=name)
        e.read(3, "live", port=f"p-{name}")
        e.ends("vms", name, "live")
    e.take_backup()
    e.read(3, "live", subnet="sub/net 1", ip="10.0.0.5")
    e.provision(3, "created", "new/vm é", "sub/net 1", host="Hv 1/é")
    e.scopes = {"cloud": "complete", "rack:rack:1": "complete", "subnet:sub/net 1": "complete"}


def moves(e):
    small(e)
    for number, name in enumerate(["at-zero", "arrives-first", "leaves-first", "lost", "deleted", "unseen"]):
        e.vm(name, "b" if name == "unseen" else "a", "wide", f"10.3.0.{20 + number}")
    e.take_backup()

    def move(name, number, leaves, arrives, source="a", why="migrated"):
        e.change(leaves, source, remove=e.rows(name, source, "wide", f"10.3.0.{20 + number}"), why=why)
        if arrives is not None:
            e.change(arrives, "c", add=e.rows(name, "c", "wide", f"10.3.0.{20 + number}"))

    move("at-zero", 0, 0, 0)
    move("arrives-first", 1, 5, 3)
    move("leaves-first", 2, 3, 8)
    move("lost", 3, 3, None)
    move("deleted", 4, 3, None, why="deleted")
    e.fault(2, "kill_agent", "b")
    move("unseen", 5, 3, 3, "b")
    e.fault(4, "start_agent", "b", disk="keep")
    for tenth in range(0, 100, 3):
        for name in ("at-zero", "arrives-first", "leaves-first", "lost", "unseen"):
            e.read(tenth / 10, "live|unknown|None", vm=name)
    e.read(15, "unknown/moving", vm="lost")
    e.read(15, "absent", vm="deleted")
    e.provision(15, "refused", "n1", "wide", ip="10.3.0.23")
    e.provision(15, "refused", "n2", "wide", ip="10.3.0.24")
    e.provision(15, "refused", "deleted", "wide")
    for name in ("at-zero", "arrives-first", "leaves-first", "unseen"):
        e.ends("vms", name, "live", host="c")
    e.ends("vms", "lost", "unknown/moving")
    e.ends("ips", "wide 10.3.0.23", "unknown")
    e.ends("ips", "wide 10.3.0.24", "reserved")
    e.scopes = {"cloud": "open", "rack:r2": "complete", "rack:r1": "complete"}


def migration_spanning_the_order(e):
    small(e)
    e.change(0, "b", remove=e.rows("v3", "b", "wide", "10.3.0.5"), why="migrated")
    e.change(0, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="migrated")
    e.change(6, "c", add=e.rows("v3", "c", "wide", "10.3.0.5"))
    e.read(3, "unknown/moving", vm="v3")
    e.ends("vms", "v3", "live", host="c")
    e.ends("vms", "v1", "unknown/moving")


def migration_while_the_agent_is_dead(e):
    small(e)
    e.fault(2, "kill_agent", "b")
    e.change(3, "b", remove=e.rows("v3", "b", "wide", "10.3.0.5"), why="migrated")
    e.fault(4, "start_agent", "b", disk="keep")
    e.read(9, "unknown", vm="v3")
    e.change(10, "c", add=e.rows("v3", "c", "wide", "10.3.0.5"))
    e.ends("vms", "v3", "live", host="c")
    e.scopes = {"cloud": "complete"}


def release(e):
    small(e)
    e.drop("v1", "p-v1")
    e.vm("keeps-s1-seen", "a", "s1", "10.1.0.6")
    e.provision(3, "refused", "n1", "s1", ip="10.1.0.5")
    e.operator(4, "release --subnet s1 10.1.0.5")
    e.operator(4, "release --subnet s1 10.1.0.6")
    e.provision(8, "created", "n2", "s1", ip="10.1.0.5")
    e.provision(8, "refused", "n3", "s1", ip="10.1.0.6")
    e.operator(9, "epoch advance")
    e.provision(20, "created", "n4", "reg")
    e.scopes = {"cloud": "complete"}
