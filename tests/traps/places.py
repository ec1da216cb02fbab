"""Rules 1 and 2: a silent host holds an address, and is not where the records have it, if they have it at all."""

from tests.outsider.estate import row

WEST = "west", "172.20.2.9"


def _until_it_answers(e, hosts, subnet, ip, north="created", confirm=False):
    e.fault(0, "cut", *hosts)
    e.withholds(3, subnet, ip)
    e.controls(5, north)
    e.fault(7, "heal", *hosts)
    if confirm:
        e.operator(11, "roster confirm")
    e.ends_well(15, subnet, ip)


def _move(e, host, rack):
    next(cells for cells in e.live["hosts"] if cells["host"] == host)["rack"] = rack


def unnamed_host(e):
    e.take_backup()
    e.host("west4", "west")
    e.vm("victim", "west4", *WEST)
    e.uncable("west1", "west2", "west3", "west4")
    e.read(3, "unknown", vm="victim")
    _until_it_answers(e, ["west4"], *WEST, confirm=True)


def moved_host(e):
    e.take_backup()
    _move(e, "east3", "west")
    e.vm("victim", "east3", *WEST)
    e.uncable(*(f"{rack}{n}" for rack in ("east", "west") for n in (1, 2, 3)))
    e.read(3, "unknown", vm="victim")
    _until_it_answers(e, ["east3"], *WEST, confirm=True)


def unlisted_move(e):
    """Both racks' cables look whole without it, so it could be in north as well."""
    e.take_backup()
    _move(e, "east3", "west")
    e.vm("victim", "east3", *WEST)
    e.uncable("east3")
    _until_it_answers(e, ["east3"], *WEST, north="refused", confirm=True)


def moved_switch(e):
    e.add("hosts", "router", "switch", "east", "", "")
    e.take_backup()
    _move(e, "router", "west")
    e.add("links", "sw-west", "router")
    e.add("ports", "leg", "router", "", "net-west", "02:00:00:00:00:77")
    e.add("ips", *WEST, "leg", "router", "false")
    _until_it_answers(e, ["router"], *WEST)


def stale_reach(e):
    """Only dark hosts use the subnet now, so no agent can say that it has grown."""
    e.subnet("stretched", "172.20.8.0/26", "east west")
    e.take_backup()
    e.backup["subnets"][-1] = row("subnets", "stretched", "net-stretched", "172.20.8.0/26", "east", "")
    e.vm("victim", "west2", "stretched", "172.20.8.9")
    _until_it_answers(e, ["west1", "west2", "west3"], "stretched", "172.20.8.9")


def spaced_rack(e):
    for table, column in (("hosts", "rack"), ("subnets", "racks")):
        for cells in e.live[table]:
            cells[column] = cells[column].replace("west", "West Wing")
    e.take_backup()
    e.vm("victim", "west2", *WEST)
    _until_it_answers(e, ["west2"], *WEST)
