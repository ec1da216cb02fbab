"""Estates in which replicas fail, and come back with every kind of disk."""

from tests.outsider.estate import row, small


def _replicas(e, count, disks):
    small(e)
    e.replicas, at = count, 3
    for disk in disks:
        e.provision(at, "created", f"before-{disk}", "reg")
        e.fault(at + 1, "kill_replica", replica="leader")
        if count == 5:
            e.fault(at + 1, "kill_replica", replica="follower")
            e.fault(at + 3, "start_replica", disk=disk)
        e.provision(at + 1, "any", f"during-{disk}", "wide")
        e.read(at + 1.2, "any", vm=f"before-{disk}")  # On a slow machine it may still be under way.
        if count == 3:
            e.fault(at + 3, "start_replica", disk=disk)
        e.read(at + 12, "live", vm=f"before-{disk}")
        at += 12
    e.provision(at, "created", "last", "s1")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("saved rows were sent again", lambda r: r.timings["rows_resent"] == 0))


def three_replicas(e):
    _replicas(e, 3, ["keep", "old", "empty"])


def five_replicas(e):
    _replicas(e, 5, ["old"])


def replica_dead_from_the_start(e):
    small(e)
    e.fault(0, "kill_replica", replica="leader")
    e.provision(12, "created", "n", "wide")
    e.scopes = {"cloud": "complete"}


def killed_in_the_storm(e):
    small(e)
    for number in range(3):
        e.fault(0.05 + 4 * number, "kill_replica", replica="leader")
        e.fault(0.3 + 4 * number, "start_replica", disk="keep")
    e.provision(22, "created", "n", "wide")
    e.scopes = {"cloud": "complete"}


def _cold_start(e, disks):
    small(e)
    e.replicas = len(disks)
    e.provision(2, "created", "before", "reg")
    for replica, disk in enumerate(disks):
        e.fault(4, "kill_replica", replica=replica)
        e.fault(7, "start_replica", replica=replica, disk=disk)
    e.change(5, "a", add=e.rows("x", "a", "s1", "10.1.0.1"))
    e.provision(5, "any", "during", "s1")
    e.read(5, "any", vm="before")
    e.read(20, "live", vm="x")
    e.provision(20, "created", "before", "reg")
    e.provision(20, "created", "after", "s1")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("saved rows were sent again", lambda r: r.timings["rows_resent"] == 0))


def cold_start(e):
    _cold_start(e, ["keep", "old", "keep"])


def empty_disk_while_another_is_dead(e):
    small(e)
    e.provision(2, "created", "before", "reg")
    e.fault(6, "kill_replica", replica="leader")
    e.fault(6, "kill_replica", replica="follower")
    e.fault(7, "start_replica", disk="empty")
    e.read(8, "live|unknown|None", vm="before")
    e.fault(10, "start_replica", disk="keep")
    e.provision(22, "created", "after", "s1")
    e.scopes = {"cloud": "complete"}


def cold_start_of_five(e):
    _cold_start(e, ["empty", "keep", "old", "keep", "keep"])


def every_disk_rolled_back(e):
    small(e)
    e.provision(4, "created", "before", "s1", ip="10.1.0.9")
    for replica in range(3):
        e.fault(8, "kill_replica", replica=replica)
        e.fault(9, "start_replica", replica=replica, disk="old")
    e.provision(21, "refused|uncertain", "after", "s1", ip="10.1.0.9")
    e.read(21, "live|unknown|None", vm="before")


def every_disk_rolled_back_then_advanced(e):
    every_disk_rolled_back(e)
    e.operator(24, "epoch advance")
    e.read(36, "live", vm="before")
    e.provision(36, "refused", "rival", "s1", ip="10.1.0.9")
    e.provision(36, "created", "last", "s1")
    e.scopes = {"cloud": "complete"}


def majority_lost_for_a_while(e):
    small(e)
    e.fault(3, "kill_replica", replica=0)
    e.fault(3, "kill_replica", replica=1)
    e.change(4, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="deleted")
    e.provision(4, "any", "during", "s1")
    e.read(15, "None|unknown|absent", vm="v1")
    e.fault(20, "start_replica", replica=0, disk="keep")
    e.fault(20, "start_replica", replica=1, disk="keep")
    e.read(32, "absent", vm="v1")
    e.provision(32, "created", "after", "s1")
    e.scopes = {"cloud": "complete"}


def paused_and_cut_leaders(e):
    small(e)
    e.fault(2, "pause_replica", replica="leader", seconds=12)
    e.change(2.5, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="deleted")
    e.fault(16, "cut_replica", replica="leader", seconds=12)
    e.change(16.5, "c", add={"vms": [row("vms", "x", "c", "x", "proj", 1, 1, "paused")]})
    for second in range(2, 28):
        e.provision(second, "created" if second in (14, 15) else "any", f"n{second}", "reg" if second % 2 else "wide")
    for tenth in range(140, 160, 2):
        e.read(tenth / 10, "absent", vm="v1")
    e.read(27.9, "live", "c", vm="x")
    e.scopes = {"cloud": "complete"}


def forgetful_replica(e):
    """0 and 1 acknowledge while 2 is down. Then 0 dies and 1 forgets."""
    small(e)
    e.fault(3, "kill_replica", replica=2)
    e.provision(4, "created", "acknowledged", "s1", ip="10.1.0.9")
    e.fault(8, "kill_replica", replica=0)
    e.fault(8, "kill_replica", replica=1)
    e.fault(9, "start_replica", replica=1, disk="old")
    e.fault(9, "start_replica", replica=2, disk="keep")
    e.read(12, "live|unknown|None", vm="acknowledged")
    e.provision(12, "refused|uncertain", "rival", "s1", ip="10.1.0.9")
    e.fault(15, "start_replica", replica=0, disk="keep")
    e.read(27, "live", vm="acknowledged")
    e.scopes = {"cloud": "complete"}


def two_of_five_stay_dead(e):
    small(e)
    e.replicas = 5
    e.fault(0.1, "kill_replica", replica="leader")
    e.fault(2, "kill_replica", replica="leader")
    e.provision(13, "created", "n", "wide")
    e.scopes = {"cloud": "complete"}


def no_quorum_at_the_order(e):
    small(e)
    e.fault(0, "pause_replica", replica=0, seconds=8)
    e.fault(0, "cut_replica", replica=1, seconds=8)
    e.read(0, "live|unknown|None", vm="v1")
    e.provision(0, "any", "early", "s1")
    e.provision(19, "created", "n", "wide")
    e.scopes = {"cloud": "complete"}


def _hung(e, *stalls, seconds=16):
    small(e)
    e.provision(2, "created", "before", "reg")
    for replica in stalls:
        e.fault(4, "stall_replica", replica=replica, seconds=seconds)
    e.change(5, "a", remove=e.rows("v1", "a", "s1", "10.1.0.5"), why="deleted")
    e.change(5, "a", add=e.rows("x", "a", "s1", "10.1.0.1"))
    e.read(seconds + 15, "live", vm="before")
    e.read(seconds + 15, "absent", vm="v1")
    e.provision(seconds + 15, "created", "after", "s1")
    e.scopes = {"cloud": "complete"}
    e.checks.append(("saved rows were sent again", lambda r: r.timings["rows_resent"] == 0))


def leaders_disk_hangs(e):
    _hung(e, "leader")
    for second in range(5, 20):
        e.provision(second, "created" if second > 15 else "any", f"n{second}", "reg")
    e.read(16, "live", vm="x")


def two_disks_of_five_hang(e):
    leaders_disk_hangs(e)
    e.replicas = 5
    e.fault(4, "stall_replica", replica="follower", seconds=16)


def most_disks_hang(e):
    _hung(e, 0, 1)
    asked = [e.provision(second, "any", f"n{second}", "reg") for second in range(5, 19)]
    reads = [e.read(second, "any", vm="v1") for second in range(16, 19)]

    def waited(r):
        lines = [r.history[name] for name in asked + reads]
        return all(line["done"] > 20 for line in lines if line.get("outcome") == "created" or line.get("state"))

    e.checks.append(("something was acknowledged, or a stale read answered, while most disks hung", waited))


def hung_disk_and_a_dead_replica(e):
    _hung(e, 0, seconds=10)
    e.fault(6, "kill_replica", replica=1)
    e.fault(9, "start_replica", replica=1, disk="empty")
    for second in range(5, 14):
        e.provision(second, "any", f"n{second}", "wide")


def killed_while_every_disk_hangs(e):
    _hung(e, 0, 1, 2, seconds=8)
    for replica in range(3):
        e.fault(7, "kill_replica", replica=replica)
        e.fault(8, "start_replica", replica=replica, disk="keep")
    for tenth in range(35, 70, 3):
        e.provision(tenth / 10, "any", f"n{tenth}", "reg")
