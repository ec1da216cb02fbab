"""Other shapes of the traps' kinds, on real processes: two faults at once, restarts in between, no backup."""

import pytest

from tests.outsider.estate import row
from tests.traps.ground import Ground

EAST, WEST, PUBLIC = ("east", "172.20.1.9"), ("west", "172.20.2.9"), ("public", "172.20.0.9")
TRAPS = {}


def trap(lay):
    TRAPS[lay.__name__] = lay
    return lay


def restart_replicas(e, at):
    e.fault(at, "kill_replica", replica="all")
    e.fault(at + 0.5, "start_replica", replica="all")


@trap
def flight_across_a_restart_of_everything(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.leaves(3, "east1", "migrated")
    e.fault(5, "kill_agent", "east1")
    restart_replicas(e, 5)
    e.fault(6, "start_agent", "east1", disk="empty")
    e.read(16, "unknown", vm="victim")
    e.provision(16, "refused", "wants-data", "north", volume="data")
    e.withholds(16, *EAST)
    e.controls(18)
    e.arrives(21, "east3")
    e.ends_well(25, *EAST)


@trap
def flight_from_a_host_that_is_then_retired(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.leaves(3, "east1", "migrated")
    e.fault(5, "kill_agent", "east1")
    e.operator(7, "retire --host east1")
    e.read(10, "unknown", vm="victim")
    e.provision(10, "refused", "wants-data", "north", volume="data")
    e.withholds(10, *EAST)
    e.controls(12)
    e.arrives(15, "east3")
    e.read(19, "live", vm="victim")


@trap
def flight_to_an_attested_host_in_a_sealed_subnet(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.operator(3, "seal east")
    e.fault(4, "kill_agent", "east2")
    e.leaves(5, "east1", "")
    e.arrives(5.2, "east2")
    e.operator(7, "attest --host east2")
    e.provision(10, "refused", "wants-data", "north", volume="data")
    e.withholds(10, *EAST)
    e.provision(12, "created", "unnamed-address", "east", ip="172.20.1.30")
    e.controls(12)


@trap
def router_port_in_flight_over_ipv6(e):
    def leg(host):
        return {
            "ports": [row("ports", "leg", host, "", "net-six", "02:00:00:00:00:77")],
            "ips": [row("ips", "six", "fd00:0::9", "leg", host, "false")],
        }

    e.subnet("six", "fd00::/64")
    e.vm("neighbour", "north3", "six", "fd00::4")
    for table, rows in leg("sw-east").items():
        e.live[table] += rows
    e.take_backup()
    e.change(3, "sw-east", remove=leg("sw-east"), why="migrated")
    e.read(6, "unknown", port="leg")
    e.withholds(6, "six", "FD00::0:9")
    e.provision(8, "created", "honest", "six")
    e.controls(8)
    e.change(11, "sw-west", add=leg("sw-west"))
    e.ends_well(15, "six", "fd00::9")


@trap
def gap_with_no_backup(e):
    """Only the binding and the export tell of the VM."""
    e.guest("east2", *PUBLIC)
    e.drop("east2")
    e.host("east2", "east")
    e.add("exports", "data", "disks", "east3")
    e.operator(2, "roster confirm")
    e.provision(6, "refused", "wants-data", "north", volume="data")
    e.operator(6, "release --all")
    e.provision(8, "refused", "thief", "public", ip=PUBLIC[1])
    e.controls(8)
    e.arrives(11, "east3")
    e.ends_well(15, *PUBLIC)


@trap
def unnamed_storage_node(e):
    """A volume was moved to a silent node in a rack that lists no cables."""
    e.volume("data", "disks")
    e.take_backup()
    e.drop("data")
    e.host("disks2", "west", "storage")
    e.volume("data", "disks2")
    e.uncable("west1", "west2", "west3", "disks2")
    e.fault(0, "cut", "disks2")
    e.read(4, "unknown", volume="data")
    e.read(4, "open|blocked", scope="cloud")
    e.controls(4)
    e.fault(6, "heal", "disks2")
    e.read(14, "live", volume="data")


@trap
def moved_and_blind_behind_a_dark_switch(e):
    e.take_backup()
    next(cells for cells in e.live["hosts"] if cells["host"] == "east3")["rack"] = "west"
    e.uncable("east3")
    e.add("links", "sw-west", "east3")
    e.vm("victim", "east3", *WEST)
    e.fault(0, "cut", "sw-west")
    e.fault(0, "blind", "east3")
    e.operator(2, "attest --host sw-west")
    e.withholds(5, *WEST)
    e.controls(7, north="created|refused")
    e.fault(10, "unblind", "east3")
    e.read(16, "live", vm="victim")


@trap
def recreated_on_a_dark_rack(e):
    """The subnet was made again, and only a dark host uses it. The old one's registrar has dropped it."""
    e.take_backup()
    e.backup["subnets"].append(row("subnets", "former", "net-lab", "172.20.9.0/26", "", "sw-core"))
    e.subnet("lab", "172.20.9.0/26")
    e.vm("victim", "west2", "lab", "172.20.9.9")
    e.fault(0, "cut", "west2")
    e.provision(4, "refused", "thief", "former", ip="172.20.9.9")
    e.controls(4)
    e.fault(6, "heal", "west2")
    e.ends_well(14, "lab", "172.20.9.9")


@trap
def recreated_with_a_wider_reach(e):
    """The old subnet still has a user in east. The new one overlaps it, and only a dark host in west uses it."""
    e.add("subnets", "again", "net-east", "172.20.1.0/26", "west", "")
    e.vm("old-user", "west2", "again", "172.20.1.8")
    e.live["ports"][-1]["network"] = "net-east"
    e.take_backup()
    e.vm("victim", "west2", "again", EAST[1])
    e.live["ports"][-1]["network"] = "net-east"
    e.fault(0, "cut", "west2")
    e.read(4, "unknown", subnet="east", ip=EAST[1])
    e.provision(4, "refused", "thief", "east", ip=EAST[1])
    e.controls(4)
    e.fault(6, "heal", "west2")
    e.ends_well(14, *EAST)


@trap
def chosen_id_in_flight(e):
    """It was born after the backup and left before the order. Only its host's journal has its id."""
    e.take_backup()
    e.change(0, "east1", remove=e.vm("db-1", "east1", *EAST), why="migrated")
    e.chosen_ids.add("db-2")
    e.provision(5, "refused", "db-1", "north")
    e.provision(5, "created", "db-2", "north")
    e.withholds(5, *EAST)
    e.change(10, "east2", add=e.rows("db-1", "east2", *EAST))
    e.ends_well(14, *EAST)


@trap
def leaves_while_its_agent_is_dead_and_storage_is_cut(e):
    e.guest("east1", *EAST)
    e.take_backup()
    e.fault(3, "kill_agent", "east1")
    e.fault(3, "cut", "disks")
    e.leaves(4, "east1", "migrated")
    e.fault(5, "start_agent", "east1", disk="old")
    e.fault(6, "heal", "disks")
    e.read(14, "unknown", vm="victim")
    e.provision(14, "refused", "wants-data", "north", volume="data")
    e.withholds(14, *EAST)
    e.controls(16)
    e.arrives(19, "east2")
    e.ends_well(23, *EAST)


@trap
def gap_behind_a_dead_registrar(e):
    """Its one trace is a binding that nobody can see yet."""
    e.subnet("lab", "172.20.9.0/26", registrar="sw-west")
    victim = e.vm("victim", "east2", "lab", "172.20.9.9")
    e.volume("data", "disks", ("victim", "east2"))
    e.take_backup()
    e.drop("east2")
    e.host("east2", "east")
    e.fault(0, "cut", "sw-west")
    e.operator(2, "roster confirm")
    e.read(6, "unknown", vm="victim")
    e.provision(6, "refused", "wants-data", "north", volume="data")
    e.controls(6)
    e.change(9, "east2", add=victim)
    e.read(13, "live", vm="victim")


@pytest.mark.parametrize("name", TRAPS)
def test_trap(name, tmp_path):
    ground = Ground()
    TRAPS[name](ground)
    faults = ground.run(tmp_path)
    assert not faults, "\n".join(faults)
