"""Strays are found rack by rack. Whenever one is asked for, it must be the one that a look at every claim finds."""

from random import Random

import pytest

from rollcall.replica.rules.cover import claimants
from tests.ledger.desk import Desk, host_row, rows

HOSTS, RACKS, SUBNETS = ["hv-1", "hv-2", "hv-3", "hv-4"], ["r1", "r2", ""], ["s1", "s2", "s3"]


@pytest.mark.parametrize("seed", range(10))
def test_strays_equal_a_look_at_every_claim(seed, monkeypatch):
    monkeypatch.setattr(claimants, "_FEW_SOURCES", seed % 2)
    random, desk = Random(seed), Desk()
    racks, reaches, claims = dict.fromkeys(HOSTS, "r1"), dict.fromkeys(SUBNETS, "r1"), set()

    def stated(subnet):
        return rows(subnets=[{"subnet": subnet, "cidr": "10.0.0.0/24", "racks": reaches[subnet]}])

    for host in HOSTS:
        desk.join(host)
    desk.join("sw", *map(stated, SUBNETS))
    for _ in range(200):
        host, subnet, draw = random.choice(HOSTS), random.choice(SUBNETS), random.random()
        if draw < 0.2:
            old, racks[host] = rows(hosts=[host_row(host, racks[host])]), random.choice(RACKS)
            desk.report(host, rows(hosts=[host_row(host, racks[host])]), old)
        elif draw < 0.35:
            old, reaches[subnet] = stated(subnet), random.choice([*RACKS, "r1 r2"])
            desk.report("sw", stated(subnet), old)
        else:
            claim = host, subnet, f"10.0.0.{2 * HOSTS.index(host) + random.randint(2, 3)}"
            row = rows(ips=[dict(zip(("host", "subnet", "ip"), claim, strict=True)) | {"port": " ".join(claim)}])
            desk.report(host, *([{}, row] if claim in claims else [row]))
            claims ^= {claim}
        if random.random() < 0.05:
            desk.restart()
        if random.random() < 0.05:
            desk.forget(desk.world.state.index)
            desk.world.claims.compact()
        assert desk.world.claims.count("ips") == len(claims)
        if random.random() < 0.5:
            outside = [(s, h) for h, s, _ in claims if reaches[s] and racks[h] not in reaches[s].split()]
            found = {name: source.host for name, source in desk.world.claimants.strays()}
            assert found == dict(sorted(outside, reverse=True))


def test_a_registrar_is_no_stray_until_it_stops_being_one():
    desk, stated = Desk(), {"subnet": "s", "cidr": "10.0.0.0/24", "racks": "elsewhere"}
    serving = rows(subnets=[stated | {"registrar": "sw"}])
    desk.join("sw", serving, rows(ips=[{"host": "sw", "subnet": "s", "ip": "10.0.0.2", "port": "p"}]))
    assert not desk.world.claimants.strays()
    desk.report("sw", rows(subnets=[stated]), serving)
    assert desk.world.claimants.strays() == [("s", desk.source("sw"))]
    desk.report("sw", serving, rows(subnets=[stated]))
    assert not desk.world.claimants.strays()
