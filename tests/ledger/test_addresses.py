"""Addresses belong to a network: overlapping ranges, subnets that nobody describes, pools and gateways."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.columns import intake
from rollcall.replica.control.follow import follow
from rollcall.replica.facts.requests import outcomes
from rollcall.replica.facts.requests.state import Job
from rollcall.replica.queries import lists, plans, queue
from rollcall.replica.rules.grants import checks
from rollcall.replica.rules.world import World
from tests.ledger.desk import Desk, host_row, merged, rows
from tests.ledger.plain import exported
from tests.ledger.test_model import everything

WIDE = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
HALF = {"subnet": "half", "network": "n", "cidr": "10.0.0.0/25"}


def guest(name, host, subnet, ip, network="n", shared=""):
    port = f"{name}-port"
    return rows(
        vms=[{"vm": name, "host": host, "power": "running"}],
        ports=[{"port": port, "host": host, "vm": name, "network": network}],
        ips=[{"subnet": subnet, "ip": ip, "port": port, "host": host, "shared": shared}],
    )


def described(*subnets):
    return rows(subnets=subnets)


def cloud(backup, dark=(), **reports):
    """Hosts a, b and sw answer. Those in `dark` are in another rack, and do not."""
    hosts = [*map(host_row, ("a", "b", "sw")), *(host_row(host, "r2") for host in dark)]
    desk = Desk(merged(rows(hosts=hosts), backup))
    for host in ("a", "b", "sw"):
        desk.join(host, reports.get(host, {}))
    desk.decide(requests.Roster(hosts=hosts))
    desk.settle()
    return desk


def refusal(desk, **terms):
    problem = desk.provision(f"new-{desk.world.state.index}", **terms).problem
    return problem and problem.code


def items(desk):
    desk.run(11)
    desk.world.judge()
    return queue.queue(desk.world)


def test_an_address_is_taken_under_the_old_id_of_a_subnet_that_was_made_again():
    again = WIDE | {"subnet": "again"}
    desk = cloud(described(WIDE), a=merged(described(again), guest("v", "a", "again", "10.0.0.2")))
    problem = desk.provision("new", ip="10.0.0.2").problem
    assert problem.code == "ip-taken" and "rollcall explain ip 10.0.0.2 --subnet again" in problem.next_step
    assert desk.read("ip", "10.0.0.2", "s") == "live"
    assert (refusal(desk, ip="10.0.0.3"), refusal(desk, subnet="again", ip="10.0.0.3")) == (None, "ip-taken")
    assert (desk.read("scope", "cloud"), items(desk)) == ("complete", [])


def test_random_choices_in_two_overlapping_subnets_never_meet():
    desk = cloud(described(WIDE | {"cidr": "10.0.0.0/28"}, HALF | {"cidr": "10.0.0.0/29"}))
    asked = [desk.ask(f"v{n}", subnet=("half", "s")[n % 2], vcpus=1) for n in range(20)]
    desk.run(12)
    given = [answer.ip for each in asked if (answer := outcomes.outcome(desk.world.state, each)).outcome == "created"]
    assert sorted(given) == sorted(f"10.0.0.{n}" for n in range(1, 15))


@pytest.mark.parametrize("second", [described(HALF), {}], ids=["described", "undescribed"])
def test_one_address_on_two_ports_of_a_network_is_one_conflict_with_a_plan_for_each_side(second):
    late = guest("w", "b", "half", "10.0.0.10")
    desk = cloud(described(WIDE), a=guest("v", "a", "s", "10.0.0.10"), b=merged(second, late))
    assert {desk.read("ip", "10.0.0.10", name) for name in ("s", "half")} == {"unknown conflict"}
    assert (desk.read("scope", "cloud"), desk.read("scope", "subnet:s")) == ("open", "open")
    (item,) = items(desk)
    offers = [" ".join(line.split()[7:-2]) for line in item.commands[1:]]
    assert offers == ["v-port --reversible", "w-port --reversible", "v-port", "w-port"]
    goal = requests.Goal(goal="resolve", ref=requests.Ref(kind="ip", id="10.0.0.10", within="half"), keep="w-port")
    (step,) = plans.draft(desk.world, goal).steps
    assert (step.host, step.action, step.rows["ips"][0][:2]) == ("a", "unassign", ("s", "10.0.0.10"))
    desk.restart()
    desk.report("b", removed=late, why="deleted")
    assert desk.read("ip", "10.0.0.10", "s") == "live"


@pytest.mark.parametrize(
    ("subnet", "network", "shared"), [(HALF | {"network": "m"}, "m", ""), (None, "m", ""), (HALF, "n", "true")]
)
def test_sharing_is_legal_on_another_network_or_if_all_say_so(subnet, network, shared):
    other = merged(described(subnet) if subnet else {}, guest("w", "b", "half", "10.0.0.10", network, shared))
    desk = cloud(described(WIDE), a=guest("v", "a", "s", "10.0.0.10", shared=shared), b=other)
    assert {desk.read("ip", "10.0.0.10", name) for name in ("s", "half")} == {"live"}


def test_a_range_added_over_a_subnet_whose_registrar_is_silent_gives_out_nothing_unproven():
    desk = cloud({}, dark=["sw2"], a=guest("v", "a", "unheard", "10.0.0.2"))
    desk.decide(requests.AddSubnet(subnet="s", network="n", cidr="10.0.0.0/27"))
    desk.decide(requests.AddSubnet(subnet="other", network="m", cidr="10.0.0.0/27"))
    desk.decide(requests.AddSubnet(subnet="six", network="n", cidr="fd00::/64"))
    assert [refusal(desk, ip="10.0.0.2"), refusal(desk, ip="10.0.0.3")] == ["ip-taken", "subnet-blocked"]
    assert [refusal(desk, subnet="other", ip="10.0.0.2"), refusal(desk, subnet="six")] == [None, None]
    desk.decide(requests.Attest(hosts=["sw2"]))
    assert [refusal(desk, ip="10.0.0.2"), refusal(desk, ip="10.0.0.3")] == ["ip-taken", None]


def test_an_address_whose_network_nothing_tells_is_taken_on_every_network():
    desk = cloud(described(WIDE), a=guest("v", "a", "unheard", "10.0.0.2", network=""))
    assert [refusal(desk, ip="10.0.0.2"), refusal(desk, ip="10.0.0.3")] == ["ip-taken", None]


@pytest.mark.parametrize("ip", ["10.0.0.2", "fd00::2"])
def test_an_address_is_on_its_ports_network_whatever_its_subnet_states(ip):
    cidr = {"cidr": "fd00::/64" if ":" in ip else "10.0.0.0/24"}
    held = guest("v", "a", "half", ip)
    subnets = described(WIDE | cidr, HALF | cidr | {"network": "m"}, WIDE | cidr | {"subnet": "far", "network": "k"})
    desk = cloud(subnets, a=held)
    assert (refusal(desk, ip=ip), desk.read("ip", ip, "s")) == ("ip-taken", "live")
    assert [refusal(desk, ip=f"{ip}0"), refusal(desk, subnet="far", ip=ip)] == [None, None]
    desk.report("a", removed=held, why="migrated")
    desk.roll_call()
    desk.restart()
    desk.decide(requests.Release())
    assert refusal(desk, ip=ip) == "ip-taken"
    desk.report("b", guest("v", "b", "half", ip))
    desk.report("a", guest("w", "a", "s", ip))
    assert desk.read("ip", ip, "s") == "unknown conflict"


@pytest.mark.parametrize("old", [{}, described(HALF | {"network": "m"})], ids=["undescribed", "stated elsewhere"])
def test_the_backup_holds_an_address_on_its_ports_network(old):
    near, far = WIDE | {"racks": "r1"}, WIDE | {"subnet": "far", "network": "k", "racks": "r1"}
    seen = merged(described(near, far), guest("u", "a", "s", "10.0.0.9"), guest("w", "a", "far", "10.0.0.9", "k"))
    desk = cloud(merged(old, guest("v", "dark", "half", "10.0.0.2")), ["dark"], a=seen)
    assert [refusal(desk, ip="10.0.0.2"), refusal(desk, ip="10.0.0.3")] == ["ip-taken", "subnet-blocked"]
    assert (desk.read("ip", "10.0.0.2", "s"), refusal(desk, subnet="far", ip="10.0.0.2")) == (
        "unknown unconfirmed",
        None,
    )
    desk.decide(requests.Attest(hosts=["dark"]))
    desk.decide(requests.Release())
    assert [refusal(desk, ip="10.0.0.2"), refusal(desk, ip="10.0.0.3")] == ["ip-taken", None]
    desk.decide(requests.Retire(hosts=["dark"]))
    desk.roll_call()
    assert (desk.read("ip", "10.0.0.2", "s"), refusal(desk, ip="10.0.0.2")) == ("reserved", "ip-taken")
    desk.decide(requests.Release(subnet="half", ips=["10.0.0.2"]))
    assert refusal(desk, ip="10.0.0.2") is None


def test_an_address_is_bound_at_the_registrar_of_an_overlapping_subnet_too():
    desk = cloud(described(WIDE), sw=described(HALF | {"registrar": "sw"}))
    assert [refusal(desk, ip="10.0.0.5"), refusal(desk, ip="10.0.0.200")] == [None, None]
    bound = desk.world.claims.rows_of(desk.source("sw"))["ips"]
    assert [row[:2] for row in bound] == [("half", "10.0.0.5")]
    assert (desk.read("ip", "10.0.0.5", "s"), items(desk)) == ("live", [])


@pytest.mark.parametrize("record", ["binding", "backup row"])
def test_an_address_in_use_is_not_listed_as_reserved_under_an_overlapping_subnet(record):
    idle = rows(ips=[{"subnet": "half", "ip": ip, "port": "old"} for ip in ("10.0.0.5", "10.0.0.6")])
    if record == "binding":
        desk = cloud(described(WIDE), sw=described(HALF | {"registrar": "sw"}))
        assert refusal(desk, ip="10.0.0.5") is None
    else:
        desk = cloud(merged(described(WIDE, HALF), idle), a=guest("v", "a", "s", "10.0.0.5"))
    desk.settle()
    desk.world.judge()
    listed = lists.listing(desk.world, requests.Filter(kind="ip", state="reserved")).readings
    assert [reading.id for reading in listed] == ["10.0.0.6"] * (record != "binding")
    assert "is live in subnet s" in desk.provision("thief", subnet="half", ip="10.0.0.5").problem.message


def test_a_silent_registrar_closes_only_the_part_of_a_range_that_its_subnet_overlaps():
    near = WIDE | {"racks": "r1"}
    desk = cloud(
        described(HALF | {"registrar": "sw2"}), ["sw2"], a=merged(described(near), guest("v", "a", "s", "10.0.0.200"))
    )
    assert refusal(desk, ip="10.0.0.5") == "host-unreachable"
    assert desk.read("ip", "10.0.0.5", "s") == "unknown unconfirmed"
    assert all(int(desk.provision(f"v{n}").ip.rpartition(".")[2]) >= 128 for n in range(8))


def test_a_subnet_that_its_registrar_has_dropped_blocks_no_successor():
    bound = {"registrar": "sw"}
    desk = cloud(described(HALF | bound), ["dark"], sw=described(WIDE | bound))
    assert desk.provision("new", ip="10.0.0.5").proof == "registrar"


@pytest.mark.parametrize("source", ["backup", "agent"])
def test_only_the_pools_are_given_out(source):
    pooled = WIDE | {
        "allocation_pools": "10.0.0.200-10.0.0.201 10.0.0.255-10.0.1.9 10.0.0.7-10.0.0.7 fd00::1-fd00::2 x"
    }
    listed, seen = (pooled, WIDE) if source == "backup" else (WIDE | {"allocation_pools": "10.0.0.2-10.0.0.99"}, pooled)
    desk = cloud(described(listed), a=described(seen))
    assert refusal(desk, ip="10.0.0.8") == "ip-invalid"
    assert {desk.provision(f"v{n}").ip for n in range(3)} == {"10.0.0.7", "10.0.0.200", "10.0.0.201"}
    assert refusal(desk) == "subnet-full"


@pytest.mark.parametrize("attribute", ["gateway_ip", "gateways"])
@pytest.mark.parametrize("source", ["backup", "agent", "second agent", "former row", "overlapping subnet"])
def test_a_gateway_is_never_given_out_or_released(source, attribute):
    plain, gateway = WIDE | {"cidr": "10.0.0.0/30"}, {attribute: "10.0.0.1"}
    listed = {"backup": plain | gateway, "overlapping subnet": HALF | gateway}.get(source, plain)
    backup = merged(described(listed), rows(ips=[{"subnet": "s", "ip": f"10.0.0.{n}"} for n in (1, 2)]))
    seen = plain | gateway if source in ("agent", "former row") else plain
    desk = cloud(backup, a=described(seen), b=described(plain | gateway) if source == "second agent" else {})
    if source == "former row":
        desk.report("a", described(plain | {"mtu": "1500"}), described(seen))
        desk.report("a", described(plain), described(plain | {"mtu": "1500"}))
        desk.restart()
    assert desk.decide(requests.Release(subnet="s", ips=["10.0.0.1"])).code == "gateway"
    desk.decide(requests.Release())
    assert everything(desk.world)[0]["ips", ("s", "10.0.0.1")] == ("reserved", "")
    assert (items(desk), refusal(desk, ip="10.0.0.1")) == ([], "ip-taken")
    assert (desk.provision("last").ip, refusal(desk)) == ("10.0.0.2", "subnet-full")


def test_no_plan_unbinds_a_gateway():
    bound = WIDE | {"registrar": "sw", "gateway_ip": "10.0.0.1"}
    ips = [{"subnet": "s", "ip": f"10.0.0.{n}", "port": f"gone-{n}", "host": "sw"} for n in (1, 2)]
    desk = cloud({}, sw=rows(subnets=[bound], ips=ips))
    desk.world.judge()
    assert [step.resource for step in plans.leftovers(desk.world, requests.Goal(goal="leftovers")).steps] == [
        "10.0.0.2"
    ]


def test_an_added_subnet_may_have_a_gateway_and_pools():
    desk, terms = cloud({}), {"subnet": "s", "network": "n", "cidr": "fd00::/64"}
    assert desk.decide(requests.AddSubnet(**terms, pools=["fd01::1-fd01::2"])).code == "bad-input"
    desk.decide(requests.AddSubnet(**terms, pools=["fd00::1-fd00::2"], gateways=["FD00:0::1"]))
    assert (desk.provision("v").ip, refusal(desk)) == ("fd00::2", "subnet-full")


def random_rows(random, host):
    """Subnets p and q overlap if they are on one network. Nobody describes u, and only some describe w."""
    subnets = [
        {"subnet": name, "network": random.choice("nnnm"), "cidr": cidr}
        for name, cidr in (("p", "10.0.0.0/24"), ("q", "10.0.0.0/25"), ("w", "10.0.0.0/26"))
        if host == "sw" and random.random() < (0.3 if name == "w" else 1)
    ]
    ports = [{"port": f"{host}{n}", "host": host, "network": random.choice("nnm")} for n in range(6)]
    ips = [
        {"subnet": random.choice("pquw"), "ip": f"10.0.0.{random.randrange(12)}", "port": p["port"], "host": host}
        for p in ports
    ]
    return rows(
        subnets=subnets, ports=random.sample(ports, 5), ips={(ip["subnet"], ip["ip"]): ip for ip in ips}.values()
    )


@pytest.mark.parametrize("seed", range(40))
def test_conflicts_match_a_naive_model_whenever_a_replica_merges(seed, monkeypatch):
    random = Random(seed)
    monkeypatch.setattr(intake, "LOT_BYTES", random.choice([1, intake.LOT_BYTES]))
    desk, machines = cloud({}), {}
    for _ in range(12):
        host = random.choice(["a", "b", "sw"])
        old, new = machines.get(host, {}), random_rows(random, host)
        machines[host] = new = {table: old[table] if old and random.random() < 0.6 else new[table] for table in new}
        added, removed = (
            {t: [r for r in x.get(t, ()) if r not in y.get(t, ())] for t in new} for x, y in ((new, old), (old, new))
        )
        desk.report(host, added, removed, why="deleted")
        random.choice([desk.world.judge, desk.world.judge, desk.world.claims.compact, desk.restart, int])()
    found, truth = everything(desk.world), merged(*machines.values())
    ports, holders = {row[0]: row[3] for row in truth["ports"]}, {}
    for name, ip, port, *_ in truth["ips"]:
        subnet = desk.world.topology.subnet(name)
        for space in (name, subnet.row[1] if subnet else name, ports.get(port, name)):
            holders.setdefault((space, ip), set()).add((name, port))
    clashes = {
        (name, ip) for (_, ip), each in holders.items() if len({port for _, port in each}) > 1 for name, _ in each
    }
    assert {key for (_, key), (_, reason) in found[0].items() if reason == "conflict"} == clashes
    lazy = World()
    for entry in desk.log:
        follow(lazy, entry)
    assert everything(lazy) == found
    for subnet in filter(None, map(lazy.topology.subnet, "pqw")):
        assert lazy.spaces.neighbours(subnet) == desk.world.spaces.neighbours(subnet)
        job = Job(
            requests.Provision(request="r", vm="new", vcpus=1, ram_mb=1, subnet=subnet.name), [], "new-port", 0, 0
        )
        for ip in (f"10.0.0.{n}" for n in range(12)):
            assert checks.is_unnamed(lazy, subnet, ip, job) == checks.is_unnamed(desk.world, subnet, ip, job)
            assert (subnet.row[1], ip) not in holders or not checks.is_unnamed(lazy, subnet, ip, job)


def test_a_pair_that_a_departed_address_made_changes_no_verdict():
    """An IPv6 address in an IPv4 subnet is nonsense, but replicas must still agree on it."""
    passing = guest("p", "b", "unheard", "10.0.0.9")
    desk = cloud(described(WIDE), a=guest("v", "a", "s", "fd00::1"), b=passing)
    desk.world.judge()
    desk.report("b", guest("w", "b", "unheard", "fd00::1"), passing, why="deleted")
    before = everything(desk.world)
    desk.restart()
    assert everything(desk.world) == before


def test_an_address_on_its_way_is_not_merely_reserved_under_an_overlapping_subnet():
    idle = rows(ips=[{"subnet": "half", "ip": ip, "port": "old"} for ip in ("10.0.0.5", "10.0.0.6")])
    desk = cloud(merged(described(WIDE, HALF), idle), a=(moving := guest("v", "a", "s", "10.0.0.5")))
    desk.report("a", removed=moving, why="migrated")
    desk.roll_call()
    assert {desk.read("ip", "10.0.0.5", name) for name in ("s", "half")} == {"unknown moving"}
    listed = lists.listing(desk.world, requests.Filter(kind="ip", state="reserved")).readings
    assert [reading.id for reading in listed] == ["10.0.0.6"]


@pytest.mark.parametrize("rival", ["runs", "moves"])
def test_an_export_keeps_a_guests_unseen_address_beside_a_rival_in_an_overlapping_subnet(rival):
    listed, other = guest("web", "b", "half", "10.0.0.5"), guest("v", "a", "s", "10.0.0.5")
    card = rows(ports=[{"port": "web-port", "host": "b", "vm": "web", "network": "n", "unseen": "ips"}], ips=[])
    desk = cloud(merged(described(WIDE, HALF), listed), a=other, b=listed | card)
    if rival == "moves":
        desk.report("a", removed=other, why="migrated")
    desk.roll_call()
    assert ("half", "web-port") in {(row["subnet"], row["port"]) for row in exported(desk, "ips")}
