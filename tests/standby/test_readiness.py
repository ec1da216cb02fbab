"""Readiness foretells what the rebuild then gives."""

from collections import Counter
from random import Random

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.protocol import agent, gateway
from rollcall.model.standby import Bounds
from rollcall.replica.queries import forecast as foretelling
from rollcall.replica.queries import lists, outlook, readiness
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import host_row, merged, rows, vm
from tests.standby.nights import Nights
from tests.standby.test_ageing import WEB, cloud

RACKS = {f"h{number}": f"r{number // 2}" for number in range(6)} | {"sw": "r0"}


def ask(desk, daemons=False, **bounds):
    return readiness.readiness(desk.copy(), Bounds(daemons=daemons, **bounds), desk.now)


def results(desk, **bounds):
    found = ask(desk, **bounds)
    assert found.ready == all(check.result != "failed" for check in found.checks)
    return {check.name: check.result for check in found.checks if check.result != "ok"}


def a_cloud_with_troubles(random):
    """Three racks, each with a subnet of its own. One has a registrar, and one may have guests with no filter."""
    subnets = {
        f"r{n}": {"subnet": f"r{n}", "network": f"n{n}", "cidr": f"10.{n + 1}.0.0/24", "racks": f"r{n}"}
        for n in range(3)
    }
    subnets["r0"]["registrar"] = "sw"
    vms = []
    for number in range(30):
        host = f"h{random.randrange(6)}"
        ip = f"10.{int(RACKS[host][1]) + 1}.0.{random.randrange(1, 60)}"
        vms.append((host, vm(f"vm-{random.randrange(200)}-{number % 20}", host, ip=ip, subnet=RACKS[host])))
    hosts = rows(hosts=[host_row(*each) for each in RACKS.items()], subnets=subnets.values())
    desk = Nights(hosts, *(own for _, own in vms[:24]), hosts=())
    for host, rack in RACKS.items():
        if random.random() < 0.92:
            row = host_row(host, rack) | ({"unfiltered": "n2"} if host == "h5" and random.random() < 0.5 else {})
            bound = [(*ip[:3], "sw", *ip[4:]) for at, own in vms[4:] if RACKS[at] == "r0" for ip in own["ips"]]
            desk.connect(host)
            told = merged(
                rows(hosts=[row], subnets=[subnets[rack]]),
                {"ips": list({ip[:2]: ip for ip in bound}.values())} if host == "sw" else {},
                *(own for at, own in vms[4:] if at == host),
            )
            desk.report(host, told, legacy=["nova-compute"] * (random.random() < 0.2))
    desk.roll_call()
    for host, own in random.sample(vms[4:], 6):
        if host in desk.connections:
            desk.report(
                host, removed=own, why=random.choice(["deleted", "", "migrated"]), legacy=desk.source(host).legacy
            )
    for host in [host for host in desk.connections if random.random() < 0.08]:
        desk.cut(host)
    return desk


@pytest.mark.parametrize("seed", range(30))
def test_the_forecast_is_what_the_rebuild_then_gives(seed):
    desk = a_cloud_with_troubles(Random(seed))
    forecast = ask(desk).forecast
    desk.rebuild(confirm=False)
    if "rollcall roster confirm hosts.csv" in forecast.steps:
        desk.decide(requests.Roster(hosts=[host_row(*each) for each in RACKS.items()]))
    if "rollcall seal --all" in forecast.steps:
        desk.decide(requests.Seal())
    desk.run(2)
    listed = {kind: lists.listing(desk.world, requests.Filter(kind=kind)).readings for kind in forecast.states}
    assert forecast.states == {kind: Counter(each.state for each in own) for kind, own in listed.items()}
    assert forecast.cloud == Scopes(desk.world).get("cloud").state
    outcomes = {name: desk.provision(f"in-{name}", subnet=name, vcpus=1) for name in desk.world.topology.subnet_names()}
    refused = [f"subnet:{name}" for name, each in outcomes.items() if each.problem and each.problem.code != "no-room"]
    assert [each.scope for each in forecast.blocked_subnets] == refused


def test_each_check_fails_for_its_own_reason():
    desk = cloud(WEB, on_a=WEB, on_b=vm("other", "b"))
    assert results(desk) == {}
    desk.now += 27 * 3600
    assert results(desk) == {"backup": "failed"} and results(desk, max_age_hours=28) == {}
    desk.nights(1, WEB)
    assert results(desk) == {"drift": "warning", "hand-back": "warning"}
    desk.cut("b")
    assert results(desk) == {
        "recovered": "failed",
        "subnets": "failed",
        "agents": "warning",
        "drift": "warning",
        "hand-back": "warning",
    }
    assert "recovered" not in results(desk, min_percent=50)
    assert "waits for b" in ask(desk).checks[1].evidence[0]


def test_a_vm_that_was_seen_deleted_is_no_loss():
    desk = cloud(WEB, on_a=merged(WEB, vm("stays", "a")))
    desk.cut("b")
    desk.report("a", removed=WEB, why="deleted")
    forecast = ask(desk).forecast
    assert (forecast.states["vm"], forecast.share) == ({"live": 1, "unknown": 1}, 1)


def test_openstack_wants_a_recent_trial_that_verifies():
    desk = cloud()
    desk.nights(1, is_a_dump=True)
    assert results(desk) == {"repair": "failed"}
    desk.decide(requests.NoteTrial(verified=False, summary="2 records would differ"))
    assert results(desk) == {"repair": "failed"}
    desk.decide(requests.NoteTrial(verified=True, summary="it verifies"))
    assert results(desk) == {}
    desk.nights(9, is_a_dump=True)
    assert results(desk) == {"repair": "warning"}


def test_only_a_standby_is_asked_or_sampled():
    desk = cloud()
    late = readiness.sample(desk.copy(), desk.now)
    desk.rebuild()
    desk.commit(late)
    assert not desk.state.standby.samples
    with pytest.raises(Refused, match="does not stand by"):
        ask(desk)


@pytest.mark.parametrize(
    ("off_h", "generation", "obeys"), [(23, 0, True), (25, 0, False), (-25, 0, False), (25, 7, True)]
)
def test_an_agent_with_no_memory_needs_a_clock_within_a_day(off_h, generation, obeys):
    desk = cloud(WEB, on_a=WEB)
    desk.cut("b")
    desk.connections["b"] = 9999
    hello = agent.Hello("b", "boot-b", 9999, generation, 0, unix=int(desk.now + off_h * 3600))
    desk.send(gateway.Opened(9999, hello, "serial-b"))
    desk.report("b")
    desk.roll_call()
    assert (ask(desk).forecast.wrong_clocks, results(desk).get("agents")) == (
        ([], None) if obeys else (["b"], "failed")
    )


def described(desk, host, **about):
    desk.report(host, rows(hosts=[host_row(host) | about]), rows(hosts=[host_row(host)]))
    desk.roll_call()


def test_new_vms_need_a_disk():
    desk = cloud()
    described(desk, "a", creates_on="n", templates="linux")
    described(desk, "b", creates_on="n", templates="linux")
    assert results(desk) == {"provision": "failed"} and results(desk, provisions=False) == {}
    assert "no disk" in str(ask(desk).checks)
    desk.nights(1, is_a_dump=True)
    assert results(desk)["provision"] == "failed"
    desk = cloud()
    described(desk, "a", creates_on="n", templates="linux", disks_from="volumes")
    assert results(desk) == {}


@pytest.mark.parametrize("host", ["", "nfs", "a"])
def test_volumes_need_an_agent(host):
    desk = cloud(rows(volumes=[{"volume": "data", "host": host}]))
    for name in "ab":
        described(desk, name, omits="volumes")
    assert results(desk)["volumes"] == "failed"


def test_a_volume_that_was_deleted_from_storage_with_an_agent_fails_nothing():
    assert "volumes" not in results(cloud(rows(volumes=[{"volume": "data", "host": "b"}])))


@pytest.mark.parametrize("about", [{"rack": "another"}, {"unsure": "ports"}])
def test_the_hand_backs_comparison_is_rehearsed(about):
    desk = cloud()
    described(desk, "b", **about)
    assert results(desk)["hand-back"] == "failed" and "host b" in ask(desk).checks[-1].evidence[0]


def said(desk, name):
    return next(" ".join(check.evidence) for check in ask(desk).checks if check.name == name)


def test_each_template_that_is_missing_or_unusable_is_named():
    desk, able = cloud(), {"creates_on": "n", "disks_from": "volumes"}
    described(desk, "a", **able, templates="linux windows")
    described(desk, "b", **able, templates="linux")
    assert results(desk) == {"provision": "warning"} and "On b, the template windows is missing" in said(
        desk, "provision"
    )
    desk = cloud()
    for host in "ab":
        described(desk, host, **able, templates="linux", unusable_templates="linux", unusable_why="it is no XML")
    assert results(desk) == {"provision": "failed"} and "it is no XML" in said(desk, "provision")


@pytest.mark.parametrize("about", [{"unholdable": "panel"}, {"daemons_fault": "nothing would start panel again"}])
def test_a_daemon_that_would_stop_the_night_fails_it(about):
    desk = cloud()
    described(desk, "b", **about)
    assert results(desk)["daemons"] == "failed" and "panel" in said(desk, "daemons")


@pytest.mark.parametrize(
    ("known", "is_a_dump", "result"),
    [("", True, "failed"), ("", False, "warning"), ("a", True, "warning"), ("ab", True, None)],
)
def test_a_hypervisor_with_no_known_daemon_is_not_taken_to_have_none(known, is_a_dump, result):
    desk = cloud()
    desk.night(WEB, is_a_dump=is_a_dump)
    for host in known:
        desk.report(host, legacy=["panel"])
    assert results(desk, daemons=True).get("daemons") == result and "daemons" not in results(desk, daemons=False)


def test_an_agent_that_would_decline_fails_it_although_its_host_holds_nothing():
    desk = Nights(rows(hosts=[host_row("b")]), hosts="a")
    desk.join("a", {})
    desk.connections["b"] = 9999
    desk.send(gateway.Opened(9999, agent.Hello("b", "boot-b", 9999, 0, 0, key="theirs"), "serial-b"))
    desk.report("b")
    desk.roll_call()
    found = readiness.readiness(desk.copy(), Bounds(max_blocked=9), desk.now, "ours")
    (check,) = (each for each in found.checks if each.name == "agents")
    assert check.result == "failed" and "b. Each has another signing key" in check.evidence[0]


@pytest.mark.parametrize("seed", range(12))
def test_what_one_silent_host_would_close_is_what_it_then_closes(seed):
    desk = a_cloud_with_troubles(Random(seed))
    before = {each.scope for each in ask(desk).forecast.blocked_subnets}
    foretelling.rehearse(world := desk.copy())
    for host, count in (dict.fromkeys(desk.connections, 0) | outlook.closed_by_each(world)).items():
        desk = a_cloud_with_troubles(Random(seed))
        desk.cut(host)
        after = {each.scope for each in ask(desk).forecast.blocked_subnets}
        assert len(after - before) <= count <= len(after), host


def test_the_hand_backs_length_follows_its_batches():
    desk = cloud()
    assert not ask(desk).outlook.hand_back_s
    for host in "ab":
        desk.report(host, legacy=["panel-agent"])
    assert "about 22 min. Batches in a row: 2" in ask(desk).outlook.lines[1]
