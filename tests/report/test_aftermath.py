"""`diff`, the recovery report and the customers' reports agree, with each other and over time."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.queries import diff, losses, queue
from rollcall.replica.queries.accounts import accounts
from tests.handback.incident import SUBNET, Incident
from tests.ledger.desk import Desk, host_row, merged, rows

PROJECTS = ("acme", "bolt", "cask")


def guest(name, host, project, ip, volume=""):
    return rows(
        vms=[{"vm": name, "host": host, "name": name, "project": project, "power": "running"}],
        ports=[{"port": f"{name}-port", "host": host, "vm": name}],
        ips=[{"subnet": "s", "ip": ip, "port": f"{name}-port", "host": host}],
        attachments=[{"volume": volume, "vm": name, "host": host}] if volume else [],
    )


def churned(random):
    """Addresses pass between customers or are claimed twice, and a host is dark or retired."""

    def some(names, hosts):
        ips = random.sample(range(2, 14), len(names))
        return [
            guest(name, random.choice(hosts), PROJECTS[int(name[1:]) % 3], f"10.0.0.{ip}")
            for name, ip in zip(names, ips, strict=True)
        ]

    desk = Desk(merged(rows(hosts=map(host_row, "abc"), subnets=[SUBNET]), *some([f"v{n}" for n in range(9)], "abc")))
    names = [f"v{n}" for n in random.sample(range(15), 12)]
    for host in "abc":
        desk.join(host, *some([names.pop() for _ in range(4)], host))
    desk.settle()
    if random.random() < 0.6:
        desk.cut("c")
        if random.random() < 0.6:
            desk.decide(requests.Retire(hosts=["c"]))
            desk.roll_call()
    return desk


@pytest.mark.parametrize("seed", range(40))
def test_a_projects_diff_has_the_rows_of_its_report(seed):
    world = churned(Random(seed)).world
    for account in accounts(world).accounts:
        listed = diff.diff(world, account.project, 1000).differences
        assert sorted((d.kind, d.id, d.change) for d in listed) == sorted(
            (c.kind, c.id, c.change) for c in account.changes
        )


def test_losses_that_a_silent_host_keeps_unproven_are_not_called_none():
    desk = Incident(3)
    for host in ("hv01", "hv02"):
        desk.cut(host)
    desk.decide(requests.Retire(hosts=["hv01"]))
    desk.roll_call()
    found = losses.of_the_retired(desk.world)
    assert (found.counts["vm"], found.may_be_lost, diff.diff(desk.world, "", 0).may_be_lost) == (0, 1, 1)
    desk.decide(requests.Retire(hosts=["hv02"]))
    desk.roll_call()
    found = losses.of_the_retired(desk.world)
    assert (found.counts["vm"], found.may_be_lost) == (2, 0)


@pytest.mark.parametrize("trouble", ["", "falls silent", "is retired", "was never heard"])
def test_a_customers_report_outlasts_the_hand_back(trouble):
    old = [guest("old", "hv00", "acme", "10.0.0.5", "disk"), guest("far", "hv02", "acme", "10.0.0.6")]
    desk = Incident(3, dark=["dark"] * (trouble == "was never heard"), backup=merged(*old))
    if trouble in ("falls silent", "is retired"):
        desk.tell("hv02", old[1])
        desk.roll_call()
        desk.cut("hv02")
    if trouble == "is retired":
        desk.decide(requests.Retire(hosts=["hv02"]))
    desk.roll_call()
    before = accounts(desk.world).accounts
    assert {each.id: each.change for each in before[0].changes}["old"] == ("unknown" if "never" in trouble else "gone")
    desk.hand_back()
    desk.work_until(lambda progress: progress.released)
    assert accounts(desk.world).accounts == before
    desk.finish()
    assert desk.state.stands_by and accounts(desk.world).accounts == before
    assert desk.read("vm", "old") == "unknown unconfirmed"


def test_a_dark_host_is_not_blamed_for_what_the_hand_back_blocks():
    desk = Incident(2)
    desk.cut("hv01")

    def held():
        return next(item.held for item in queue.queue(desk.world) if item.cause == "silent")

    before = held()
    desk.decide(requests.Close())
    assert before["open"] and held() == before
