"""A standby forgets what the database has had its say on, and nothing that a rebuild would need."""

import gc
import io
import weakref
from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.rows import SubnetRow
from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Effects
from rollcall.replica.formats import snapshot
from rollcall.replica.ledger import resources
from tests import containers
from tests.ledger.desk import host_row, merged, rows, vm
from tests.ledger.plain import exported
from tests.standby.nights import SUBNET, Nights

WEB = vm("web", "a", ip="10.0.0.5")
VOLUME = rows(volumes=[{"volume": "data", "host": "b"}])


def cloud(*listed, on_a=None, on_b=None):
    desk = Nights(*listed)
    desk.join("a", on_a or {})
    desk.join("b", on_b or {})
    desk.roll_call()
    return desk


def ended(desk):
    return sum(map(len, desk.world.claims.notes.endings.values()))


@pytest.mark.parametrize("why", ["deleted", ""])
@pytest.mark.parametrize(("nights", "address"), [(1, "reserved"), (2, "absent")])
def test_what_came_and_went_is_gone_with_the_second_backup(why, nights, address):
    """The first may have been read before it was made."""
    desk = cloud()
    desk.report("a", WEB)
    desk.report("a", removed=WEB, why=why)
    desk.nights(nights)
    assert ended(desk) == (3 if nights == 1 else 0)
    desk.rebuild()
    assert desk.read("ip", "10.0.0.5", "s") == address


def test_a_backup_that_was_taken_long_before_it_came_settles_nothing():
    desk = cloud()
    taken_at = desk.now
    desk.report("a", passed=WEB, why="deleted")
    desk.nights(3, taken_at=taken_at)
    assert ended(desk) == 3


def test_a_shelved_vm_keeps_all_it_had_even_if_the_database_lists_only_the_vm():
    card = rows(
        ports=[{"port": "second", "host": "a", "vm": "web"}],
        ips=[{"subnet": "s", "ip": "10.0.0.6", "port": "second", "host": "a"}],
    )
    running, listed = merged(vm("web", "a", ip="10.0.0.5", volume="data"), card), {"vms": WEB["vms"]}
    desk = cloud(listed, on_a=running, on_b=VOLUME)
    desk.report("a", removed=running)
    desk.nights(5, listed)
    desk.rebuild()
    held = [("ip", "10.0.0.5", "s"), ("ip", "10.0.0.6", "s"), ("attachment", "web", "data")]
    assert [desk.read(*each) for each in held] == ["reserved"] * 3


def test_an_address_that_the_database_keeps_stays_reserved():
    desk = cloud(WEB, on_a=WEB)
    desk.report("a", removed=WEB, why="deleted")
    desk.nights(3, rows(ips=[{"subnet": "s", "ip": "10.0.0.5"}]))
    desk.rebuild()
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


def test_so_does_one_whose_port_is_still_there_and_shows_no_address():
    port = rows(ports=[{"port": "web-port", "host": "a", "vm": "web", "unseen": "ips"}])
    desk = cloud(on_a=WEB | port)
    desk.report("a", removed={"ips": WEB["ips"]})
    desk.nights(3)
    desk.rebuild()
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


def test_a_silent_host_keeps_its_vms_whatever_the_database_says():
    desk = cloud(WEB, on_a=WEB)
    desk.cut("a")
    desk.base = rows(hosts=[host_row("b")], subnets=[SUBNET])
    desk.nights(3)
    desk.rebuild()
    assert desk.read("vm", "web") == desk.read("ip", "10.0.0.5", "s") == "unknown unreachable"


def test_an_address_that_may_have_gone_to_a_silent_host_waits_for_its_answer():
    desk = cloud(on_a=WEB)
    desk.cut("b")
    desk.report("a", removed=WEB)
    desk.nights(3)
    assert desk.world.claims.find("ips", ("s", "10.0.0.5"))
    desk.connect("b")
    desk.report("b")
    desk.roll_call()
    desk.cut("b")
    desk.nights(1)
    assert ended(desk) == 0


def test_a_migration_that_never_ended_needs_the_operator():
    desk = cloud(WEB, on_a=WEB)
    desk.report("a", removed=WEB, why="migrated")
    desk.nights(3)
    assert desk.read("vm", "web") == "unknown moving"
    desk.decide(requests.Abandon(vm="web"))
    desk.nights(1)
    assert ended(desk) == 0 and not desk.state.operator.abandoned


def test_a_vm_that_turns_up_after_it_was_abandoned_can_be_shelved_later():
    running = vm("web", "a", volume="data")
    desk = cloud(running, on_a=running, on_b=VOLUME)
    desk.report("a", removed=running, why="migrated")
    desk.decide(requests.Abandon(vm="web"))
    desk.report("a", running)
    desk.nights(3, running)
    desk.report("a", removed=running)
    desk.rebuild()
    assert desk.read("attachment", "web", "data") == "reserved"


def test_a_retired_host_is_expected_again_once_the_database_puts_a_vm_there():
    desk = cloud(WEB, on_a=WEB)
    desk.cut("a")
    desk.decide(requests.Retire(hosts=["a"]))
    assert desk.read("host", "a") == "absent"
    desk.base["hosts"].pop(0)
    desk.nights(3)
    assert ended(desk) == 0 and "a" not in desk.world.topology.hosts
    desk.nights(1, vm("new", "a"))
    desk.rebuild()
    assert desk.read("vm", "new") == "unknown unconfirmed"


def test_a_subnet_that_was_taken_down_goes_with_its_gateway():
    small = rows(subnets=[{"subnet": "t", "network": "n", "cidr": "10.0.1.0/24", "gateway_ip": "10.0.1.1"}])
    desk = cloud(small, on_a=small)
    desk.report("a", removed=small)
    desk.nights(2)
    desk.rebuild()
    assert desk.world.topology.subnet_names() == ("s",) and desk.read("ip", "10.0.1.1", "s") == "absent"


def test_a_reach_that_an_agent_stated_long_ago_yields_to_the_backup():
    narrow = rows(subnets=[SUBNET | {"racks": "r1"}])
    desk = cloud(on_a=narrow)
    desk.report("a", removed=narrow)
    desk.nights(2, rows(hosts=[host_row("far", "r2")]))
    desk.rebuild()
    assert desk.read("ip", "10.0.0.9", "s") == "unknown unconfirmed"


@pytest.mark.parametrize("source", ["an agent", "the operator"])
@pytest.mark.parametrize(("cidr", "pools"), [("10.5.0.0/23", "10.5.0.2-10.5.0.99"), ("10.6.0.0/24", "")])
def test_so_does_a_range_although_its_pool_is_kept(source, cidr, pools):
    subnet, pool = {"subnet": "t", "network": "m", "cidr": "10.5.0.0/24"}, "10.5.0.2-10.5.0.99"
    served = rows(subnets=[subnet | {"allocation_pools": pool, "registrar": "a"}])
    desk = cloud(on_a=served if source == "an agent" else {})
    if source == "an agent":
        desk.report("a", removed=served)
    else:
        resources.record(desk.world, effects.SubnetAdded(SubnetRow._make(served["subnets"][0])._replace(registrar="")))
    desk.nights(3, rows(subnets=[subnet | {"cidr": cidr}]))
    desk.rebuild()
    for _ in range(2):
        (row,) = (each for each in exported(desk, "subnets") if each["subnet"] == "t")
        assert (row["cidr"], row["registrar"], row.get("allocation_pools", "")) == (cidr, "", pools)
        assert row["state"] == "reserved"
        desk.restart()


def test_a_replaced_backup_is_freed_without_the_garbage_collector():
    """The store freezes its objects, so a cycle would keep every night's columns for good."""
    desk = cloud(WEB, on_a=WEB)
    old = weakref.ref(desk.world.backup.columns)
    gc.disable()
    try:
        desk.nights(1)
        assert old() is None
    finally:
        gc.enable()


def churn(days, also=lambda name, host: {}):
    """Each day's snapshot size and containers, while VMs are replaced by ones with new ids and addresses."""
    random, desk, running = Random(1), cloud(), {}
    for day in range(days):
        for number in range(20 * day, 20 * day + 20):
            host, name = random.choice("ab"), f"vm-{number}"
            own = vm(name, host, ip=f"10.0.{number // 250}.{number % 250 + 1}", volume=name)
            running[name] = host, merged(own, rows(volumes=[{"volume": name, "host": host}]), also(name, host))
            desk.report(*running[name])
        while len(running) > 40:
            host, own = running.pop(random.choice(sorted(running)))
            desk.report(host, removed=own, why=random.choice(["deleted", ""]))
        desk.nights(1, *(own for _, own in running.values()))
        desk.world.claims.compact()
        desk.world.effects = Effects()
        assert len(containers.take_packed(desk.state.audit)) <= 1  # A night's backup is one decision.
        snapshot.write(desk.world, file := io.BytesIO())
        yield file.tell(), containers.sizes([desk.world, desk._planner])


@pytest.fixture
def small_bounds(monkeypatch):
    for bound in ("facts.audit.MAX_DECISIONS", "facts.facts.MAX_DECISION_TIMES", "ledger.decisions.MAX_DECIDED"):
        monkeypatch.setattr(f"rollcall.replica.{bound}", 10)
    monkeypatch.setattr("rollcall.replica.rules.cover.cover.PAIRS_PER_STEP", 100)
    for bound in ("KEPT_HOURS", "KEPT_DAYS"):
        monkeypatch.setattr(f"rollcall.replica.ledger.standby.{bound}", 3)


def test_weeks_of_churn_leave_every_container_and_the_snapshot_flat(small_bounds):
    sizes, samples = zip(*churn(60), strict=True)
    assert not containers.growing(samples)
    assert sizes[-1] < 1.05 * sizes[20]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/subnet-ids-are-kept.md")
def test_so_do_subnets_that_come_and_go(small_bounds):
    def own_subnet(name, host):
        subnet = {"subnet": name, "network": name, "cidr": "10.1.0.0/24"}
        return rows(subnets=[subnet], ips=[{"subnet": name, "ip": "10.1.0.2", "port": f"{name}-port", "host": host}])

    assert not containers.growing([sample for _, sample in churn(24, own_subnet)])


@pytest.mark.parametrize("heard", ["before the backup comes", "after it", "in the incident"])
def test_a_shelving_that_the_store_hears_of_late_may_be_older_than_the_backup(heard):
    running = vm("web", "a", volume="data")
    desk = cloud(running, on_a=running, on_b=VOLUME)
    desk.cut("a")

    def comes_back(when):
        if when == heard:
            desk.connect("a")
            desk.report("a", removed=running, why="deleted")

    desk.now += 3600
    taken_at = desk.now - 60
    comes_back("before the backup comes")
    desk.nights(1, vm("web", "", "stopped", volume="data"), taken_at=taken_at)
    comes_back("after it")
    desk.rebuild()
    comes_back("in the incident")
    desk.roll_call()
    assert desk.read("attachment", "web", "data") == "reserved"


@pytest.mark.parametrize("why", ["deleted", "migrated"])
def test_a_later_backup_with_the_very_same_rows_is_later_too(why):
    running = vm("web", "a", volume="data")
    desk = cloud(running, on_a=running, on_b=VOLUME)
    desk.roll_call()
    desk.report("a", removed=running, why=why)
    if why == "migrated":
        desk.decide(requests.Abandon(vm="web"))
    desk.nights(1, running)
    desk.rebuild()
    assert desk.read("attachment", "web", "data") == "reserved"
