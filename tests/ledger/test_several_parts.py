"""A request for several ports and volumes gets all of them or none."""

import msgspec
import pytest
from msgspec.structs import replace

from rollcall.model.errors import BadInput
from rollcall.model.ids import mac_for
from rollcall.model.machine import UNCERTAIN
from rollcall.model.protocol import agent
from rollcall.model.request_ids import canonical, check, port_for, vm_for
from rollcall.model.requests import Port, Provision
from rollcall.replica.decide.provision import placement
from rollcall.replica.facts.requests import terms
from rollcall.replica.queries import provisions
from tests.ledger.desk import Desk, effects_in, host_row, rows, vm
from tests.ledger.test_grants import come_back, new_term, obey, said, sent
from tests.sim.truth import merged

SUBNETS = rows(
    subnets=[
        {"subnet": "s", "network": "front", "cidr": "10.0.0.0/24", "registrar": "sw"},
        {"subnet": "t", "network": "back", "cidr": "10.1.0.0/24"},
        {"subnet": "far", "network": "far", "cidr": "10.2.0.0/24", "racks": "r2"},
        {"subnet": "tiny", "network": "tiny", "cidr": "10.3.0.0/29"},
    ]
)
HOSTS = {"a": "r1", "b": "r2", "sw": "r1", "st": "r1"}
BACK = Port(subnet="t", ip="10.1.0.9")


def cloud():
    desk = Desk(rows(hosts=[host_row(*each) for each in HOSTS.items()]))
    owners = {"v": "acme", "w": "acme", "bolts": "bolt"}
    volumes = rows(volumes=[{"volume": name, "host": "st", "project": owners[name]} for name in owners])
    for host, rack in HOSTS.items():
        desk.join(host, volumes if host == "st" else SUBNETS, rack=rack)
    desk.settle()
    return desk


def test_either_way_to_give_one_port_has_the_ids_that_it_always_had():
    short = Provision(request="r", vcpus=1, ram_mb=1, subnet="s", ip="10.0.0.1", volume="v")
    listed = Provision(request="r", vcpus=1, ram_mb=1, ports=(Port(subnet="s", ip="10.0.0.1"),), volumes=("v",))
    assert canonical(listed) == short
    assert (vm_for(listed), port_for(short), terms.digest(short).hex()) == (
        "7046c8af-2759-8ca1-9335-70fa2b72cfd1",
        "33ba3b0c-2759-8b5b-8335-70fa2b7ed9e8",
        "fe25033644c596caa40d9b0dac534e2a",
    )


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"ip": "10.0.0.1", "ports": [{"subnet": "s"}]},
        {"subnet": "s", "ip": "fd00::1", "ports": [{"subnet": "t", "ip": "FD00:0::1"}]},
        {"subnet": "s", "volume": "v", "volumes": ["v"]},
        {"subnet": "s", "ports": [{"subnet": "s"}] * 16},
        {"subnet": "s", "template": "../etc/passwd"},
        {"subnet": "s", "template": "<domain/>"},
        {"subnet": "s", "image": "debian\n"},
        {"subnet": "s", "payload": "x" * 16_385},
    ],
)
def test_a_malformed_request_is_bad_input(fields):
    with pytest.raises((BadInput, msgspec.ValidationError)):
        check(msgspec.convert({"vcpus": 1, "ram_mb": 1} | fields, Provision))


def test_a_vm_gets_every_part_on_a_host_that_all_its_subnets_reach():
    desk = cloud()
    request = desk.ask("web", ports=(Port(subnet="s"), Port(subnet="far")), volume="v", volumes=("w",))
    desk.run(2)
    desk.restart()
    made = provisions.answer(desk.world, request)
    assert (made.outcome, made.host, made.ip) == ("created", "b", made.ports[0].ip)
    assert [port.proof for port in made.ports] == ["registrar", "registrar", "roll-call"]
    assert len({cell for port in made.ports for cell in (port.port, port.ip, port.mac)}) == 9
    assert {desk.read("ip", port.ip, port.subnet) for port in made.ports} == {"live"}
    assert {desk.read("attachment", made.vm, volume) for volume in "vw"} == {"live"}
    assert [len(desk.world.claims.bindings_to(port.port)) for port in made.ports] == [1, 1, 0]


@pytest.mark.parametrize(
    ("more", "code"),
    [
        ({"ports": (BACK,)}, "ip-taken"),
        ({"ports": (Port(subnet="none"),)}, "subnet-unknown"),
        ({"ports": (Port(subnet="far"),), "host": "a"}, "host-out-of-reach"),
        ({"volumes": ("w",)}, "volume-taken"),
        ({"volumes": ("bolts",)}, "volume-of-other-project"),
    ],
)
def test_one_part_that_cannot_be_had_refuses_all(more, code):
    desk = cloud()
    desk.report("a", vm("old", "a", ip=BACK.ip, subnet="t", volume="w"))
    assert desk.provision("web", ip="10.0.0.9", volume="v", **more).problem.code == code
    assert desk.provision("next", ip="10.0.0.9", volume="v").outcome == "created"


@pytest.mark.parametrize("taken", [{"ip": BACK.ip, "subnet": "t"}, {"volume": "w"}])
def test_a_later_part_that_is_taken_on_the_way_stops_the_create(taken):
    desk = cloud()
    request = desk.ask("web", ports=(BACK,), volume="v", volumes=("w",))
    binding = sent(desk, "sw")
    desk.report("b", vm("rogue", "b", **taken))
    obey(desk, "sw", binding)
    desk.run(2)
    assert said(desk, request).startswith("refused")


def test_news_of_a_later_address_voids_the_grant():
    desk = cloud()
    request = desk.ask("web", ports=(BACK,), host="a")
    desk.roll_call()
    planned = desk._planner.plan(desk.world, desk.now)
    assert effects_in(planned)
    desk.report("b", vm("rogue", "b", ip=BACK.ip, subnet="t"))
    desk.commit(planned[0])
    assert not desk.state.requests.jobs[request.vm].orders


def test_only_the_address_that_a_registrar_refuses_is_chosen_anew():
    desk = cloud()
    request = desk.ask("web", ports=(Port(subnet="s"),))
    obey(desk, "sw", first := sent(desk, "sw"))
    desk.report("sw", outcomes=[agent.Outcome((second := sent(desk, "sw")).id, False, "taken")])
    desk.run(2)
    ips = [port.ip for port in provisions.answer(desk.world, request).ports]
    assert ips[0] == first.resource and ips[1] not in (first.resource, second.resource)


def test_ports_of_one_subnet_fill_it_although_each_search_takes_several_looks(monkeypatch):
    monkeypatch.setattr(placement, "_SWEEP_STEP", 1)
    desk, tiny = cloud(), (Port(subnet="tiny"),)
    desk.report("a", merged(*(vm(f"old{n}", "a", ip=f"10.3.0.{n}", subnet="tiny") for n in (2, 4, 5))))
    assert desk.provision("large", subnet="tiny", ports=tiny * 3).problem.code == "subnet-full"
    assert sorted(port.ip[-1] for port in desk.provision("web", subnet="tiny", ports=tiny * 2).ports) == list("136")


@pytest.mark.parametrize("cold_start", [False, True])
@pytest.mark.parametrize("table", ["ips", "attachments"])
def test_a_vm_that_lacks_a_later_part_is_not_made_until_it_has_that(table, cold_start):
    desk = cloud()
    request = desk.ask("web", subnet="tiny", ports=(BACK,), volume="v", volumes=("w",), host="a")
    for _ in "vw":
        obey(desk, "st", sent(desk, "st"))
    order = sent(desk, "a")
    broke_off = agent.Outcome(order.id, False, f"{UNCERTAIN}it broke off")
    desk.report("a", order.rows | {table: order.rows[table][:1]}, outcomes=[broke_off])
    if cold_start:
        new_term(desk, "cold")
        come_back(desk, *HOSTS)
    desk.run(8)
    assert provisions.answer(desk.world, request).outcome == "uncertain"
    assert desk.provision("rival", subnet="t", ip=BACK.ip).problem.code == "ip-taken"
    desk.report("a", {table: order.rows[table][1:]})
    desk.run(1)
    assert provisions.answer(desk.world, request).ports[1].ip == BACK.ip


def test_a_host_that_has_the_template_and_the_image_is_preferred():
    desk, stock = cloud(), {"a": {"templates": "linux"}, "b": {"templates": "bsd linux", "images": "debian"}}
    for host, has in stock.items():
        row = host_row(host, HOSTS[host])
        desk.report(host, rows(hosts=[row | has | {"creates_on": "*"}]), rows(hosts=[row]))
    assert {desk.provision(f"web{n}", template="linux", image="debian").host for n in range(6)} == {"b"}


def test_another_payload_is_another_request():
    desk = cloud()
    request = desk.ask("web", payload="one")
    with pytest.raises(BadInput, match="other terms"):
        provisions.answer(desk.world, replace(request, payload="two"))


def test_a_card_has_the_mac_that_ovn_binds_to_its_port():
    desk = cloud()
    desk.ask("web", subnet="t", host="a")
    ((port, *_, mac, _),) = sent(desk, "a").rows["ports"]
    assert mac == mac_for(port) and mac.replace(":", "") == f"02{port[-10:]}"
