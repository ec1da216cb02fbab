"""What a replica has kept of subnets' neighbours gives the answers of one that was never asked before."""

import io
from random import Random

import pytest

from rollcall.replica.formats import snapshot
from tests.ledger.desk import Desk, host_row, rows

HOSTS, SUBNETS = ("h0", "h1", "h2"), [f"s{number}" for number in range(5)]
RANGES = "10.0.0.0/24", "10.0.0.0/16", "10.1.0.0/24", "fd00::/64"


def _port(random, host, number):
    port = {"port": f"p{number}", "host": host, "network": random.choice(["", "n1", "n1", "n2"])}
    ip = random.choice(["10.0.0.", "fd00::"]) + str(number + 1)
    address = {"subnet": random.choice(SUBNETS), "ip": ip, "port": port["port"], "host": host}
    return [rows(ports=[port]), rows(ips=[address | ({"port": ""} if random.random() < 0.2 else {})])]


def _subnet(random, name):
    return {"subnet": name, "network": random.choice(["", "", "n1", "n2"]), "cidr": random.choice(RANGES)}


def neighbours(world):
    found = filter(None, map(world.topology.subnet, world.topology.subnet_names()))
    spaces = world.spaces
    return {each.name: (spaces.possible_neighbours(each), spaces.may_have_neighbours(each)) for each in found}


def copy_of(world):
    snapshot.write(world, file := io.BytesIO())
    return snapshot.read(io.BytesIO(file.getvalue()))


@pytest.mark.parametrize("seed", range(25))
def test_neighbours_do_not_depend_on_what_was_asked_before(seed):
    random = Random(seed)
    desk = Desk(rows(hosts=list(map(host_row, HOSTS)), subnets=[_subnet(random, "s0")]))
    told, unsaid = [], []
    for host in HOSTS:
        desk.join(host)
    for number in range(40):
        if not unsaid:
            host = random.choice(HOSTS)
            is_subnet = random.random() < 0.25
            parts = [rows(subnets=[_subnet(random, random.choice(SUBNETS[:3]))])] if is_subnet else []
            unsaid = [(host, part) for part in parts or _port(random, host, number) if (host, part) not in told]
            random.shuffle(unsaid)
        if told and random.random() < 0.4:
            host, part = told.pop(random.randrange(len(told)))
            desk.report(host, removed=part, why=random.choice(["", "deleted"]))
        elif unsaid:
            told.append(unsaid.pop())
            desk.report(*told[-1])
        if random.random() < 0.7:
            assert neighbours(desk.world) == neighbours(copy_of(desk.world))


def test_a_subnet_that_strays_again_after_its_last_port_has_gone_is_a_neighbour_again():
    ours, theirs = ({"subnet": f"s{n}", "network": f"n{n}", "cidr": "10.0.0.0/24"} for n in (1, 2))
    desk = Desk(rows(hosts=[host_row("h0")], subnets=[ours, theirs]))
    desk.join("h0")
    for number in (1, 2):
        port = {"port": f"p{number}", "host": "h0"}
        stray = rows(ports=[port | {"network": "n1"}], ips=[port | {"subnet": "s2", "ip": f"10.0.0.{number}"}])
        desk.report("h0", stray)
        assert [each.name for each in neighbours(desk.world)["s1"][0]] == ["s2"]
        desk.report("h0", removed=stray, why="deleted")
        assert neighbours(desk.world)["s1"] == ([], False)
