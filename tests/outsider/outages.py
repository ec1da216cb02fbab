"""Estates in which agents fail. A fault gets its 10 s before an answer must show it."""

from tests.outsider.estate import small


def dark_rack(e):
    small(e)
    e.vm("deleted", "a", "s1", "10.1.0.6")
    e.vm("went-dark", "a", "reg", "10.4.0.6")
    e.volume("theirs", "st")
    e.volume("free", "st", ("v3", "b"))
    e.volume("was-dark", "st", ("v2", "c"))
    e.take_backup()
    e.drop("deleted", "p-deleted", "went-dark", "p-went-dark", "theirs", "free", "was-dark")
    e.vm("s1-seen", "a", "s1", "10.1.0.7")
    e.vm("went-dark", "c", "reg", "10.4.0.6")
    for number in (1, 2, 3):
        e.vm(f"new{number}", "d", "reg", f"10.4.0.{number}")
        e.vm(f"newer{number}", "d", "wide", f"10.3.0.{number}")
    e.volume("theirs", "st", ("new1", "d"))
    e.volume("free", "st")
    e.volume("was-dark", "st")
    e.fault(0, "cut", rack="r2")
    e.fault(0, "zombie", seconds=4)
    e.provision(4, "refused", "n6", "s1", volume="was-dark")
    e.provision(4, "refused", "n1", "wide")
    e.provision(4, "created", "n2", "reg")
    e.provision(4, "created", "n3", "s1", volume="free")
    e.provision(4, "refused", "n4", "s1", volume="theirs")
    e.provision(4, "refused", "went-dark", "s1", host="a")
    e.provision(4, "refused", "n5", "reg", host="c")
    e.read(4, "unknown/unconfirmed", vm="new1")
    e.read(4, "unknown", subnet="reg", ip="10.4.0.2")
    e.read(4, "unknown", subnet="wide", ip="10.3.0.2")
    e.read(4, "absent", subnet="reg", ip="10.4.0.200")
    e.ends("vms", "deleted", "unknown/unconfirmed")
    e.ends("vms", "v2", "unknown")
    e.ends("ips", "s1 10.1.0.6", "reserved")
    e.ends("ips", "s2 10.2.0.5", "unknown")
    e.ends("attachments", "free v3", "absent")
    e.ends("attachments", "was-dark v2", "unknown/unconfirmed")
    e.scopes = {"cloud": "open", "rack:r1": "complete", "rack:r2": "blocked", "subnet:s1": "complete"}
    e.scopes |= {"subnet:s2": "blocked", "subnet:wide": "blocked", "subnet:reg": "open", "storage:st": "complete"}
    e.checks.append(
        ("the zombie missed a host", lambda r: len({c["host"] for c in r.commands if c["sender"] == "zombie"}) == 7)
    )


def named_by_a_cable(e):
    small(e)
    e.host("secret", "r1")
    e.vm("x", "secret", "s1", "10.1.0.1")
    e.fault(0, "cut", "secret")
    e.provision(4, "refused", "n1", "s1")
    e.provision(4, "created", "n2", "reg")
    e.read(4, "unknown/unconfirmed", vm="x")
    e.scopes = {"cloud": "open", "rack:r1": "open", "subnet:s1": "blocked"}


def named_by_an_export(e):
    small(e)
    e.add("hosts", "secret", "hypervisor", "r2", 8, 8192)
    e.vm("x", "secret", "s2", "10.2.0.1")
    e.volume("disk", "st", ("x", "secret"))
    e.fault(0, "cut", "secret")
    e.provision(4, "refused", "n1", "s2")
    e.provision(4, "refused", "n2", "reg", volume="disk")
    e.provision(4, "created", "n3", "reg")
    e.scopes = {"cloud": "open", "subnet:s2": "blocked", "rack:r2": "open"}


def named_by_nobody(e):
    """A whole rack that is newer than the backup and dark; only a subnet's reach names it."""
    small(e)
    e.rack("r3", "e")
    next(s for s in e.live["subnets"] if s["subnet"] == "s1")["racks"] = "r1 r3"
    e.vm("x", "e", "s1", "10.1.0.1")
    e.fault(0, "cut", rack="r3")
    e.provision(4, "refused", "n1", "s1")
    e.provision(4, "created", "n2", "s2")
    e.read(4, "unknown", vm="x")
    e.scopes = {"cloud": "open", "subnet:s1": "blocked", "subnet:s2": "complete"}


def dark_switch(e):
    small(e)
    e.fault(0, "cut", "sw-r1")
    e.provision(4, "refused", "n1", "reg")
    e.provision(4, "created", "n2", "s2")
    e.provision(4, "refused", "n3", "wide")
    e.ends("vms", "v1", "live")
    e.ends("ips", "reg 10.4.0.5", "live")
    e.scopes = {"cloud": "open", "rack:r1": "open", "rack:r2": "complete", "subnet:reg": "blocked"}


def dark_storage(e):
    small(e)
    e.volume("used", "st", ("v2", "c"))
    e.volume("free", "st")
    e.take_backup()
    e.fault(0, "cut", "st")
    e.provision(4, "refused", "n1", "s2", volume="free")
    e.provision(4, "created", "n2", "s2")
    e.provision(4, "created", "n3", "reg")
    e.ends("volumes", "free", "unknown")
    e.ends("vms", "v2", "live")
    e.ends("attachments", "used v2", "live")
    e.scopes = {"cloud": "open", "storage:st": "blocked", "rack:r2": "complete", "rack:r1": "open"}


def all_dark(e):
    small(e)
    e.fault(0, "cut", rack="r1")
    e.fault(0, "cut", rack="r2")
    e.provision(3, "refused", "n", "reg")
    e.ends("vms", "v1", "unknown")
    e.scopes = {"cloud": "blocked"}


def goes_dark(e):
    small(e)
    e.drop("v2", "p-v2")
    e.vm("v2", "d", "s2", "10.2.0.5", vcpus=8)
    e.read(3, "live", "d", vm="v2")
    e.fault(4, "cut", "d")
    e.provision(4.1, "created", "n0", "reg")
    e.provision(4.1, "refused", "n1", "s2")
    e.change(5, "d", add=e.rows("x", "d", "s2", "10.2.0.1"))
    e.read(14, "unknown/unreachable", vm="v2")
    e.read(14, "unknown", vm="x")
    e.provision(14, "refused", "n2", "s2")
    e.ends("vms", "v2", "unknown/unreachable", host="d", vcpus="8")
    e.scopes = {"rack:r2": "open", "rack:r1": "complete", "subnet:s2": "blocked"}


def cut_at_the_very_end(e):
    small(e)
    e.fault(3, "cut", rack="r2")
    e.ends("vms", "v2", "unknown/unreachable")
    e.scopes = {"rack:r2": "blocked"}


def heals(e):
    small(e)
    e.fault(0, "cut", rack="r2")
    e.fault(0, "kill_agent", "b")
    e.fault(0, "blind", "a")
    e.change(1, "c", add=e.rows("x", "c", "s2", "10.2.0.1"))
    e.read(3, "unknown", vm="v1")
    e.provision(3, "refused", "n0", "s1")
    e.fault(5, "heal", rack="r2")
    e.fault(5, "unblind", "a")
    e.fault(5, "start_agent", "b", disk="empty")
    e.read(15, "live", "c", vm="x")
    e.read(15, "live", "a", vm="v1")
    for host in "abc":
        e.provision(15, "created", f"n-{host}", "wide", host=host)
    e.scopes = {"cloud": "complete"}


def blind(e):
    small(e)
    e.fault(0, "blind", "c")
    e.fault(3, "blind", "d")
    e.provision(13, "created", "n1", "s1")
    e.provision(13, "refused", "n2", "reg", ip="10.4.0.5")
    e.provision(13, "refused", "n3", "reg", host="d")
    e.read(13, "unknown/unreachable", vm="v4")
    e.ends("vms", "v2", "unknown")
    e.ends("ips", "s2 10.2.0.5", "unknown")
    e.scopes = {"rack:r2": "blocked", "rack:r1": "complete"}


def _slow(e, seconds, at=0):
    small(e)
    e.fault(at, "slow", "c", seconds=seconds)
    later = 8 + 4 * seconds
    e.read(later, "live", "c", vm="v2")
    e.provision(later, "created", "n1", "s2", host="c")
    e.provision(later, "created", "n2", "wide", host="a")
    e.provision(later, "created", "n3", "reg", host="a")
    e.ends("vms", "v2", "live")
    e.scopes = {"cloud": "complete"}
    if not at:
        e.checks.append(("settled before the slow agent", lambda r: r.timings["settled_s"] >= seconds))


def slow_2(e):
    _slow(e, 2)


def slow_5(e):
    _slow(e, 5)


def slow_5_later(e):
    _slow(e, 5, at=3)


def slow_15(e):
    """What so late a host says is older than the 10 s that are promised, so it counts only once its link is better."""
    small(e)
    e.fault(0, "slow", "c", seconds=15)
    e.read(5, "unknown", vm="v2")
    e.provision(5, "created", "n1", "s1")
    e.read(34, "unknown", vm="v2")
    e.fault(35, "slow", "c", seconds=0)
    e.read(60, "live", "c", vm="v2")
    e.ends("vms", "v2", "live")
    e.checks.append(("settled before the slow agent", lambda r: r.timings["settled_s"] >= 15))


def slow_for_a_while(e):
    small(e)
    e.fault(0, "slow", rack="r2", seconds=30)
    e.fault(4, "slow", rack="r2", seconds=0)
    e.read(14, "live", vm="v2")
    e.provision(14, "created", "n", "s2")
    e.scopes = {"cloud": "complete"}


def zombies(e):
    small(e)
    e.epoch = 7
    e.vm("since", "c", "s2", "10.2.0.9")
    e.fault(0, "cut", rack="r2")
    e.fault(2, "kill_agent", rack="r2")
    e.fault(2, "kill_agent", "a", "b", "st")
    for hosts, disk in ((("a", "c"), "old"), (("b", "d"), "empty"), (("st", "sw-r2"), "keep")):
        e.fault(3, "start_agent", *hosts, disk=disk)
    e.fault(3, "zombie", seconds=6)
    e.fault(10, "heal", rack="r2")
    e.fault(12, "zombie", "c", "d", seconds=3)
    for host in "abcd":
        e.provision(20, "created", f"n-{host}", "reg", host=host)
    e.scopes = {"cloud": "complete"}
    actions = {"create", "stop", "delete"}
    e.checks.append(
        ("a quiet zombie", lambda r: actions <= {c["action"] for c in r.commands if c["sender"] == "zombie"})
    )


def zombie_before_the_store(e):
    small(e)
    e.fault(0, "kill_agent", "a", "b")
    e.fault(0, "start_agent", "a", disk="old")
    e.fault(0, "start_agent", "b", disk="empty")
    e.fault(0, "zombie", seconds=3)
    e.provision(13, "created", "n", "s1", host="b")
    e.scopes = {"cloud": "complete"}


def attest_and_seal(e):
    small(e)
    e.fault(0, "cut", rack="r2")
    e.provision(3, "refused", "n1", "wide")
    e.operator(3, "seal wide")
    e.provision(6, "refused", "n2", "wide")
    e.operator(8, "attest --rack r2")
    e.operator(8, "seal wide")
    e.provision(13, "created", "n3", "wide")
    e.provision(13, "refused", "n4", "reg", ip="10.4.0.5")
    e.operator(15, "readmit --rack r2")
    e.provision(19, "refused", "n5", "wide")  # Nobody says any more that its hosts are off, and none has reported.
    e.fault(20, "heal", rack="r2")
    e.fault(31, "cut", rack="r2")
    e.provision(42, "created", "n6", "wide")
    e.ends("vms", "v2", "unknown")
    e.scopes = {"subnet:wide": "open", "subnet:s2": "blocked"}


def attest_and_return(e):
    small(e)
    e.fault(0, "cut", rack="r2")
    e.operator(3, "attest --rack r2")
    e.provision(7, "created", "n1", "wide")
    e.fault(9, "heal", rack="r2")
    e.operator(10, "readmit --rack r2")
    e.provision(21, "created", "n2", "s2")
    e.scopes = {"cloud": "complete"}


def seal_then_dark(e):
    small(e)
    e.operator(3, "seal --all")
    e.fault(7, "cut", "c")
    e.provision(8, "created", "n0", "s2")
    e.provision(17, "created", "n1", "wide")
    e.provision(17, "created", "n2", "s2", gets={"host": "d"})
    e.scopes = {"subnet:wide": "open"}


def moved_and_dark(e):
    """The backup has the host in r1. It is in r2 now, where the switch has a cable to it."""
    small(e)
    e.rack("r3", "e")
    e.subnet("s3", "10.5.0.0/24", "r3")
    e.vm("v5", "e", "s3", "10.5.0.5")
    e.add("links", "sw-r3", "sw-r1")
    e.host("moved", "r1")
    e.take_backup()
    e.drop("moved")
    e.host("moved", "r2")
    e.vm("x", "moved", "s2", "10.2.0.9")
    e.fault(0, "cut", "moved")
    e.provision(3, "refused", "n1", "s2", ip="10.2.0.9")
    e.provision(3, "created|refused", "n2", "s1")
    e.provision(3, "created", "n3", "s3")
    e.read(3, "unknown", subnet="s2", ip="10.2.0.9")
    e.scopes = {"subnet:s2": "blocked", "rack:r2": "open", "rack:r3": "complete"}


def one_switch_for_all(e):
    e.rack("r1", "a")
    e.add("hosts", "b", "hypervisor", "r2", 8, 8192)
    e.add("links", "sw-r1", "b")
    e.subnet("s1", "10.1.0.0/24", "r1")
    e.vm("v", "a", "s1", "10.1.0.5")
    e.take_backup()
    e.fault(0, "cut", rack="r2")
    e.provision(2, "refused", "early", "s1")  # The cable would be the same if b had moved to r1.
    e.operator(3, "attest --host b")
    e.provision(7, "created", "n", "s1")
    e.scopes = {"rack:r1": "open", "rack:r2": "blocked"}
