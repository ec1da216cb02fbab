"""Dark hosts that the cables do not show where the backup has them."""

from tests.outsider.estate import row, small


def _three_racks(e, uncabled=""):
    small(e)
    e.rack("r3", "e")
    e.subnet("s3", "10.5.0.0/24", "r3")
    e.vm("v5", "e", "s3", "10.5.0.5")
    e.host("lost", "r1")
    e.take_backup()
    e.drop("lost")
    e.live["links"] = [cable for cable in e.live["links"] if cable["host"] != uncabled]


def moved_to_a_rack_without_cables(e):
    _three_racks(e, uncabled="sw-r2")
    e.add("hosts", "lost", "hypervisor", "r2", 64, 65536)
    e.vm("x", "lost", "s2", "10.2.0.9")
    e.fault(0, "cut", "lost")
    e.provision(3, "refused", "n1", "s2", ip="10.2.0.9")
    e.provision(3, "refused", "n0", "s3")
    e.provision(3, "created", "n3", "reg", host="c")
    e.read(3, "unknown", subnet="s2", ip="10.2.0.9")
    e.roster(4, lost="r2")
    e.provision(8, "refused", "n4", "s2", ip="10.2.0.9")
    e.provision(8, "created", "n2", "s3")
    e.scopes = {"subnet:s2": "blocked", "rack:r2": "open", "rack:r3": "complete", "subnet:s3": "complete"}


def scrapped_beside_a_rack_without_cables(e):
    """The same reports as above."""
    _three_racks(e, uncabled="sw-r2")
    e.provision(3, "refused", "n1", "s2")
    e.provision(3, "refused", "n0", "s3")
    e.operator(4, "attest --host lost")
    e.provision(7, "created", "n2", "s3")
    e.provision(7, "refused", "n4", "s2")
    e.operator(8, "roster confirm")
    e.provision(12, "created", "n3", "s2")
    e.scopes = {"subnet:s2": "open", "rack:r3": "open"}  # It is only off, and nothing says where.


def scrapped_where_every_rack_has_cables(e):
    _three_racks(e)
    e.subnet("s23", "10.6.0.0/24", "r2 r3")
    e.take_backup()
    e.backup["hosts"].append(row("hosts", "lost", "hypervisor", "r1", 64, 65536))
    e.fault(0, "cut", rack="r3")
    e.provision(2, "refused", "n0", "s2")
    e.provision(2, "created", "n3", "reg")
    e.operator(3, "retire --host lost")
    e.provision(7, "created", "n1", "s2")
    e.provision(7, "refused", "n4", "s23")
    e.operator(8, "attest --rack r3")
    e.provision(12, "created", "n2", "s23")
    e.scopes = {"subnet:s2": "complete", "rack:r2": "complete", "subnet:s1": "complete"}


def dark_in_a_renamed_rack(e):
    small(e)
    for cells in e.live["hosts"]:
        cells["rack"] = cells["rack"].replace("r2", "r7")
    next(s for s in e.live["subnets"] if s["subnet"] == "s2")["racks"] = "r7"
    e.vm("x", "d", "s2", "10.2.0.9")
    e.fault(0, "cut", "d")
    e.provision(3, "refused", "n1", "s2", ip="10.2.0.9")
    e.provision(3, "created", "n2", "s1")
    e.scopes = {"subnet:s2": "blocked", "rack:r7": "open"}


def recabled_while_dark(e):
    """It has reported from r1, and then turns up on r2's switch with its agent still down."""
    small(e)
    e.rack("r3", "e")
    e.subnet("s3", "10.5.0.0/24", "r3")
    e.vm("v5", "e", "s3", "10.5.0.5")
    e.host("lost", "r1")
    e.take_backup()
    e.fault(2, "kill_agent", "lost")
    e.change(3, "sw-r1", remove={"links": [row("links", "sw-r1", "lost")]})
    e.change(3, "sw-r2", add={"links": [row("links", "sw-r2", "lost")]})
    e.change(3, "lost", add=e.rows("x", "lost", "s2", "10.2.0.9"))
    e.provision(6, "refused", "n1", "s2", ip="10.2.0.9")
    e.provision(6, "created", "n2", "s3")
    e.scopes = {"subnet:s2": "blocked", "rack:r2": "open", "rack:r3": "complete"}
