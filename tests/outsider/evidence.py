"""Traps for the seven rules of evidence, each sprung while replicas or agents fail."""

from tests.outsider.estate import row, small


def _restart_everything(e, at):
    for number in range(3):
        e.fault(at, "kill_replica", replica=number)
    for number in range(3):
        e.fault(at + 0.5, "start_replica", replica=number, disk="keep")


def _replace_the_leader(e, at):
    e.fault(at, "kill_replica", replica="leader")
    e.fault(at + 1, "start_replica", disk="empty")


def rule_1_a_newcomer_that_only_a_tunnel_named(e):
    """The witness forgets it, and the roster leaves it out."""
    small(e)
    e.add("hosts", "new", "hypervisor", "r2", 8, 8192)
    e.vm("hidden", "new", "wide", "10.3.0.9")
    tunnel = e.add("links", "c", "new", via="tunnel")
    e.fault(0, "cut", "new")
    e.change(3, "c", remove={"links": [tunnel]})
    e.roster(5, a="r1", b="r1", c="r2", d="r2")
    _restart_everything(e, 7)
    e.read(18, "unknown", vm="hidden")
    e.provision(18, "refused", "n1", "wide", ip="10.3.0.9")
    e.provision(18, "created", "n2", "reg")
    e.scopes = {"cloud": "open"}


def rule_1_a_switch_that_is_blind_proves_no_list(e):
    small(e)
    e.host("new", "r2")
    e.vm("hidden", "new", "s2", "10.2.0.9")
    e.fault(0, "cut", "new")
    e.fault(0, "blind", "sw-r2")
    _replace_the_leader(e, 3)
    e.read(9, "unknown", vm="hidden")
    e.provision(9, "refused", "n1", "s2", ip="10.2.0.9")
    e.provision(9, "created", "n2", "s1")


def rule_2_two_dark_hosts_have_swapped_racks(e):
    """Only one of the two cables is listed."""
    small(e)
    e.drop("v3", "p-v3", "v4", "p-v4", "b", "d")
    e.host("b", "r2")
    e.add("hosts", "d", "hypervisor", "r1", 64, 65536)
    e.vm("on-b", "b", "s2", "10.2.0.9")
    e.vm("on-d", "d", "s1", "10.1.0.9")
    e.fault(0, "cut", "b", "d")
    _replace_the_leader(e, 3)
    e.provision(9, "refused", "n1", "s1", ip="10.1.0.9")
    e.provision(9, "refused", "n2", "s2", ip="10.2.0.9")
    e.provision(9, "created", "n3", "reg")


def rule_3_one_address_is_asked_for_under_two_subnets_as_the_leader_dies(e):
    small(e)
    e.add("subnets", "half", "net-wide", "10.3.0.0/25", "", "sw-r2")
    e.backup["subnets"][2]["gateway_ip"] = "10.3.0.1"
    asked = [
        e.provision(4 + turn / 50, "any", f"n{turn}", subnet, ip="10.3.0.7")
        for turn, subnet in enumerate(["wide", "half"] * 4)
    ]
    _replace_the_leader(e, 4.05)
    e.operator(12, "release --all")
    e.provision(15, "refused", "gateway", "half", ip="10.3.0.1")
    e.provision(15, "refused", "taken", "half", ip="10.3.0.5")
    e.provision(15, "created", "free", "half", ip="10.3.0.8")
    e.checks.append(("10.3.0.7 did not go to exactly one VM", lambda result: result.created(asked) == 1))


def rule_3_the_backup_has_an_address_under_its_subnets_old_id(e):
    small(e)
    e.backup["subnets"][2]["subnet"] = e.backup["ips"][2]["subnet"] = "former"
    _replace_the_leader(e, 2)
    e.operator(7, "release --all")
    e.read(9, "live", subnet="former", ip="10.3.0.5")
    e.provision(9, "refused", "n1", "former", ip="10.3.0.5")
    e.ends("ips", "wide 10.3.0.5", "live")


def rule_4_the_first_of_two_flights_has_ended(e):
    """The host in the middle is cut off, and its news of both comes after the store has lost its leader."""
    small(e)
    on_b, on_c = e.rows("v3", "b", "wide", "10.3.0.5"), e.rows("v3", "c", "wide", "10.3.0.5")
    e.fault(3, "cut", "c")
    e.change(4, "b", remove=on_b, why="migrated")
    e.change(4.5, "c", add=on_c)
    e.change(6.5, "c", remove=on_c, why="migrated")
    _replace_the_leader(e, 7)
    e.fault(9, "heal", "c")
    e.operator(19, "release --all")
    e.read(21, "unknown/moving", vm="v3")
    e.provision(21, "refused", "n1", "wide", ip="10.3.0.5")
    e.change(34, "d", add=e.rows("v3", "d", "wide", "10.3.0.5"))
    e.ends("vms", "v3", "live", host="d")


def rule_4_only_an_export_is_left_and_its_node_forgets_everything(e):
    small(e)
    e.volume("disk", "st", ("v3", "b"))
    e.take_backup()
    e.drop("v3", "p-v3")
    e.fault(3, "kill_agent", "st")
    e.fault(5, "start_agent", "st", disk="empty")
    for at in (2, 4, 5.5, 6, 12):
        e.read(at, "unknown", vm="v3")
    e.operator(12, "release --all")
    e.provision(14, "refused", "n1", "wide", ip="10.3.0.5")
    e.provision(14, "refused", "n2", "wide", volume="disk")
    e.change(
        27, "c", add=e.rows("v3", "c", "wide", "10.3.0.5") | {"attachments": [row("attachments", "disk", "v3", "c")]}
    )
    e.ends("vms", "v3", "live", host="c")


def rule_5_an_attested_host_keeps_its_vm_through_a_new_generation(e):
    small(e)
    e.vm("born-later", "b", "wide", "10.3.0.9")
    e.fault(3, "kill_agent", "b")
    e.operator(11, "attest --host b")
    e.operator(12, "epoch advance")
    _restart_everything(e, 15)
    e.operator(26, "attest --host b")
    e.operator(28, "release --all")
    for number, ip in enumerate(["10.3.0.5", "10.3.0.9"]):
        e.provision(30, "refused", f"n{number}", "wide", ip=ip)
    e.provision(30, "created", "n2", "wide", ip="10.3.0.10")
    e.ends("vms", "born-later", "unknown", host="b")


def rule_6_a_slow_hosts_old_row_stays_old_on_an_emptied_replica(e):
    small(e)
    on_b, on_c = e.rows("v3", "b", "wide", "10.3.0.5"), e.rows("v3", "c", "wide", "10.3.0.5")
    e.fault(3, "slow", "b", seconds=5)
    e.change(3.5, "b", remove=on_b, why="migrated")
    e.change(3.6, "c", add=on_c)
    e.change(5, "c", remove=on_c, why="deleted")
    _replace_the_leader(e, 6.5)
    for tenths in range(65, 140, 5):
        e.read(tenths / 10, "unknown|absent", vm="v3")
    e.fault(14, "slow", "b", seconds=0)
    e.ends("vms", "v3", "absent")


def rule_7_a_chosen_id_waits_for_a_host_that_was_attested(e):
    small(e)
    e.vm("web", "d")
    e.chosen_ids = {"db"}
    e.fault(0, "cut", "d")
    e.operator(3, "attest --host d")
    e.operator(4, "seal s1")
    _replace_the_leader(e, 6)
    e.provision(6, "refused", "web", "s1")
    e.provision(10, "refused", "db", "s1")
    e.provision(10, "created", "random", "s1")
