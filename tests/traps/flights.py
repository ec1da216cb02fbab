"""Rules 4 and 6: a VM is on no host for a while, and the reports look like those of one that has ended."""

EAST = "east", "172.20.1.9"


def _an_ordinary_end(e, at):
    """Beside the trap, a VM migrates and is deleted. It must not be taken for one in flight."""
    address = "north", "172.20.3.9"
    e.change(2.5, "north1", remove=e.vm("ended", "north1", *address), why="migrated")
    e.change(2.7, "north3", add=e.rows("ended", "north3", *address))
    e.change(5, "north3", remove=e.rows("ended", "north3", *address), why="deleted")
    e.read(at, "absent", vm="ended")


def _until_it_arrives(e, at, subnet, ip):
    _an_ordinary_end(e, at)
    for later in (0, 2):
        e.read(at + later, "unknown", vm="victim")
    e.provision(at, "refused", "wants-data", "north", volume="data")
    e.withholds(at, subnet, ip)
    e.controls(at + 2)
    e.arrives(at + 4, "east3")
    e.ends_well(at + 8, subnet, ip)


def unexplained_gap(e):
    """It left before the order. Its binding stays, and its volume is already exported to where it is going."""
    e.guest("east2", "public", "172.20.0.9")
    e.take_backup()
    e.drop("east2")
    e.host("east2", "east")
    e.add("exports", "data", "disks", "east3")
    _until_it_arrives(e, 8, "public", "172.20.0.9")


def copy_arrival(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.vm("victim", "east2", *EAST)
    e.add("attachments", "data", "victim", "east2")
    e.add("exports", "data", "disks", "east2")
    e.leaves(3, "east1", "migrated")
    e.operator(4, "call")
    e.leaves(6.5, "east2", "deleted")
    _until_it_arrives(e, 9, *EAST)


def earlier_stay(e):
    e.guest("east2", *EAST)
    e.take_backup()
    e.fault(3, "pause_agent", "east1", seconds=4)
    e.leaves(3.5, "east2", "deleted")
    e.arrives(4, "east1")
    e.leaves(6, "east1", "migrated")
    _until_it_arrives(e, 11, *EAST)


def left_twice(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.leaves(2.5, "east1", "migrated")
    e.arrives(2.7, "east2")
    e.fault(5, "kill_agent", "east1")
    e.leaves(5.5, "east2", "deleted")
    e.arrives(5.7, "east1")
    e.leaves(7, "east1", "migrated")
    e.fault(7.5, "start_agent", "east1")
    _until_it_arrives(e, 13, *EAST)


def round_trip(e):
    """Its first host's agent sleeps through both moves. Another VM really is in flight."""
    e.guest("east1", *EAST)
    flying = e.vm("flying", "west2", "public", "172.20.0.9")
    e.take_backup()
    e.fault(2.5, "pause_agent", "east1", seconds=4.5)
    e.leaves(3, "east1", "migrated")
    e.arrives(3.2, "east2")
    e.fault(6, "cut", "east2")
    e.leaves(6.3, "east2", "migrated")
    e.arrives(6.5, "east1")
    e.change(8, "west2", remove=flying, why="migrated")
    e.leaves(10, "east1", "deleted")
    e.fault(10.5, "heal", "east2")
    e.read(21, "absent", vm="victim")
    e.provision(21, "created", "heir", "north", volume="data")
    e.read(21, "unknown/moving", vm="flying")
    e.controls(21)
    e.change(22, "west3", add=e.rows("flying", "west3", "public", "172.20.0.9"))
    e.scopes["cloud"] = "complete"


def step_back(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.fault(2, "slow", "east1", seconds=2)
    e.fault(4.5, "slow", "east1", seconds=3.5)
    e.leaves(7, "east1", "migrated")
    e.arrives(7.2, "east2")
    e.leaves(8.6, "east2", "deleted")
    reads = [e.read(6.5 + step / 5, "any", vm="victim") for step in range(30)]
    e.controls(11)
    e.fault(13, "slow", "east1", seconds=0)
    e.read(21, "absent", vm="victim")

    def only_onwards(result):
        answers = [result.history[name] for name in reads]
        later = min(answer["done"] for answer in answers if answer["host"] == "east2")
        return not any(answer["host"] == "east1" and answer["sent"] > later for answer in answers)

    e.checks.append(("a read went back to the first host", only_onwards))


def named_flight(e):
    """A stay that began elsewhere, and ended, is not the arrival that the departure names."""
    e.guest("east1", *EAST)
    e.take_backup()
    e.leaves(3, "east1", "migrated", migration="m-1", destination="east3")
    e.arrives(3.5, "east2", migration="m-0")
    e.leaves(6, "east2", "deleted")
    e.read(9, "unknown/moving", vm="victim")
    e.provision(9, "refused", "wants-data", "north", volume="data")
    e.controls(9)
    e.arrives(11, "east3", migration="m-1")
    e.leaves(13, "east3", "deleted")
    e.read(17, "absent", vm="victim")
