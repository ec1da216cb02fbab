"""Drift is what the backup should have known of. A day's churn is not."""

from rollcall.model import requests
from rollcall.model.standby import DriftQuery
from rollcall.replica.ledger import standby
from rollcall.replica.queries import readiness
from tests.ledger.desk import merged, rows, vm
from tests.standby.nights import SUBNET, Nights
from tests.standby.test_ageing import VOLUME, WEB, cloud

ROGUE = vm("rogue", "b", ip="10.0.0.7")
THE_ROGUE = [requests.DriftRef(cause="rogue", kind="vm", id="rogue")]


def drift(desk, standing="lasting"):
    return [f"{i.cause} {i.kind} {i.id}" for i in readiness.drift(desk.copy(), DriftQuery(standing=standing)).items]


def test_each_cause_is_one_line_for_a_whole_vm():
    stray = rows(volumes=[{"volume": "stray", "host": "b"}])
    card = rows(ports=[{"port": "extra", "host": "a", "vm": "web"}])
    listed = WEB, VOLUME, vm("lost", "a", ip="10.0.0.8"), vm("moved", "a", ip="10.0.0.9"), vm("twin", "b")
    on_b = merged(ROGUE, VOLUME, stray, vm("moved", "b", ip="10.0.0.9"), vm("twin", "b", ip="10.0.0.5"))
    desk = cloud(*listed, on_a=merged(WEB, card), on_b=on_b)
    desk.run(3)
    assert drift(desk) == ["duplicate ip 10.0.0.5"]
    desk.nights(1, *listed)
    assert drift(desk, "any") == drift(desk) == [
        "duplicate ip 10.0.0.5",
        "rogue port extra",
        "rogue vm rogue",
        "orphaned volume stray",
        "missing vm lost",
        "changed vm moved",
    ]  # fmt: skip


def test_churn_is_no_drift_even_if_it_came_while_the_database_was_being_read():
    desk = cloud(WEB, on_a=WEB)
    desk.nights(1, WEB)
    desk.report("a", removed=WEB, why="deleted")
    desk.report("b", ROGUE)
    desk.nights(1, WEB)
    assert (drift(desk), drift(desk, "recent")) == ([], ["rogue vm rogue", "missing vm web"])
    desk.nights(1, ROGUE)
    assert drift(desk, "any") == []


def test_a_rogue_that_keeps_changing_still_counts():
    desk = cloud()
    desk.report("b", ROGUE)
    desk.nights(2)
    desk.report("b", {"vms": vm("rogue", "b", "stopped")["vms"]}, {"vms": ROGUE["vms"]})
    assert drift(desk) == ["rogue vm rogue"]


def test_what_is_on_no_machine_by_design_is_no_drift():
    spare = rows(ports=[{"port": "detached"}], ips=[{"subnet": "s", "ip": "10.0.0.99"}])
    listed = vm("shelved", "", "stopped", ip="10.0.0.5", volume="data"), spare, VOLUME
    desk = cloud(*listed, on_b=VOLUME)
    desk.nights(2, *listed)
    assert drift(desk, "any") == []


def test_nor_is_what_a_dump_of_openstack_tells_in_another_way():
    """It has only the address of a DHCP server's port, one port for a shared address, and one id for a volume."""

    def address(ip, port, **more):
        return rows(ips=[{"subnet": "s", "ip": ip, "port": port, **more}])

    web = vm("web", "a", volume="data")
    listed = web, VOLUME, address("10.0.0.2", "dhcp"), address("10.0.0.3", "vip", shared="true")
    dhcp = merged(rows(ports=[{"port": "dhcp", "host": "b"}]), address("10.0.0.2", "dhcp", host="b"))
    alias = rows(attachments=[{"volume": "image", "vm": "web", "host": "a", "alias_of": "data"}])
    paired = address("10.0.0.3", "web-port", host="a", shared="true")
    desk = cloud(*listed, on_a=merged(web, alias, paired), on_b=merged(VOLUME, dhcp))
    assert drift(desk, "any") == []


def test_a_binding_that_outlasts_its_port_is_orphaned():
    bound = rows(
        subnets=[SUBNET | {"registrar": "sw"}],
        ips=[
            {"subnet": "s", "ip": ip, "port": port, "host": "sw"}
            for ip, port in (("10.0.0.5", "web-port"), ("10.0.0.6", "old"))
        ],
    )
    desk = cloud(WEB, on_a=WEB)
    desk.join("sw", bound)
    desk.nights(2, WEB)
    assert drift(desk) == ["orphaned ip 10.0.0.6"]


def test_a_silent_host_hides_no_drift_elsewhere_and_makes_none():
    listed = WEB, vm("unheard", "c"), vm("quiet", "b")
    desk = Nights(*listed, hosts="abc")
    desk.join("a")
    desk.join("b", ROGUE, vm("quiet", "b"))
    desk.roll_call()
    desk.cut("b")
    desk.nights(1, *listed)
    assert drift(desk, "any") == ["rogue vm rogue", "missing vm web"]


def test_a_difference_is_set_aside_with_a_reason_and_taken_back():
    desk = cloud(on_b=ROGUE)
    assert desk.decide(requests.SetAside(differences=THE_ROGUE)).code == "bad-input"
    desk.decide(requests.SetAside(differences=THE_ROGUE), why="the build server")
    desk.nights(4)
    desk.restart()
    (item,) = readiness.drift(desk.copy(), DriftQuery(standing="any")).items
    assert (item.standing, item.who, item.why) == ("aside", "operator", "the build server")
    desk.report("a", vm("rogue", "a"))
    desk.run(11)
    assert "duplicate vm rogue" in drift(desk) and "rogue vm rogue" not in drift(desk)
    desk.decide(requests.TakeBack(differences=THE_ROGUE))
    assert "rogue vm rogue" in drift(desk)


def test_one_that_was_mended_counts_if_it_comes_again():
    desk = cloud(on_b=ROGUE)
    desk.decide(requests.SetAside(differences=THE_ROGUE), why="being imported")
    desk.nights(3, ROGUE)
    desk.nights(1)
    assert drift(desk) == ["rogue vm rogue"]


def test_history_is_hourly_then_daily_and_survives_a_restart(monkeypatch):
    monkeypatch.setattr(standby, "KEPT_HOURS", 6)
    monkeypatch.setattr(standby, "KEPT_DAYS", 3)
    desk = cloud(on_b=ROGUE)
    desk.nights(1)
    desk.now = 10 * 86_400
    for _ in range(5 * 48 - 1):
        desk.now += 1800
        entry = desk.sample()
    desk.commit(entry)  # A repeat.
    desk.restart()
    samples = desk.state.standby.samples
    assert [each.at / 3600 - 240 for each in samples] == [71.5, 95.5, *(113.5 + hour for hour in range(7))]
    assert {each.drift["rogue"] for each in samples} == {1}
