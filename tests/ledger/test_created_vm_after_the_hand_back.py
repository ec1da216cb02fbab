"""The cloud's own control plane changes a VM that Rollcall built in an earlier incident."""

from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.core.rows import Rows
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from rollcall.agent.machines.network.southbound import Binding
from rollcall.model import requests
from rollcall.model.made_up import any_made_up
from rollcall.replica.queries import accounts, diff, explain
from rollcall.replica.rules import customers
from tests.handback.test_compare import findings
from tests.ledger.billing import listing
from tests.ledger.desk import rows
from tests.ledger.plain import PLACES, SUBNET, cloud, exported, fields, guest, listed, load, refusal, states, uuid
from tests.machines.samples import create_order
from tests.sim.truth import merged
from tests.standby.nights import Nights

VM, FIRST, SECOND = uuid(1), "10.0.0.5", "10.0.0.6"
TEMPLATE = "<domain><devices><interface><filterref filter='clean-traffic'/></interface></devices></domain>"


def created(ip_now=FIRST):
    order = create_order("a", VM, FIRST, network="front")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), None, template=fromstring(TEMPLATE))
    domain = parse(xml.replace(f'value="{FIRST}"', f'value="{ip_now}"'), "running")
    if list(domain.nics[0].pinned) != [ip_now]:
        raise RuntimeError(xml)
    return Describer("a", {"br0": "front"}).describe(domain, Surroundings()).tables


def test_it_has_the_address_that_its_filter_names_now():
    desk = cloud({}, a=created(SECOND))
    assert [ip for ip in (FIRST, SECOND) if desk.read("ip", ip, SUBNET) == "live"] == [SECOND]


def test_it_has_the_owner_that_a_later_backup_gives_it():
    desk = cloud(rows(vms=[{"vm": VM, "host": "a", "project": "buyer"}]), a=created())
    assert listing(desk.world)[VM].project == "buyer"


def test_its_new_address_is_in_the_backups_subnet():
    places = PLACES | rows(subnets=[{"subnet": "net-7", "network": "front", "cidr": "10.0.0.0/24"}])
    assert any_made_up(told := created(SECOND))
    assert cloud({}, places=places, a=told).read("ip", SECOND, "net-7") == "live"


def test_its_first_owner_is_told_nothing_more():
    desk = cloud(rows(vms=[{"vm": VM, "host": "a", "name": "bought", "project": "buyer"}]), a=created())
    assert [each.project for each in accounts.accounts(desk.world).accounts] == ["buyer"]
    assert [(each.project, each.name) for each in customers.touched(desk.world, created())] == [("buyer", "bought")]
    assert [row["project"] for row in exported(desk, "vms")] == ["buyer"]
    assert (states(desk, "vm", project="buyer"), states(desk, "vm", project="p")) == ({VM: "live"}, {})


def test_it_keeps_its_first_owner_until_a_backup_has_it():
    desk = cloud({}, a=created())
    assert [each.project for each in accounts.accounts(desk.world).accounts] == ["p"]
    assert listing(desk.world)[VM].project == "p"


def unfiltered(around=None):
    order = create_order("a", VM, FIRST, network="front")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), None).replace('"MiB">64', '"KiB">65536')
    return order, Describer("a", {"br0": "front"}).describe(parse(xml, "running"), around or Surroundings()).tables


def test_the_agent_still_finds_its_order_done():
    order, told = unfiltered()
    (here := Rows()).add(told)
    assert all(here.has_as_ordered(table, row) for table, found in order.items() for row in found)
    assert not here.has_as_ordered("vms", (*order["vms"][0][:3], "other", *order["vms"][0][4:]))


def renumbered_with_no_filter():
    order, told = unfiltered()
    return cloud(order | rows(ips=[{"subnet": SUBNET, "ip": SECOND, "port": order["ports"][0][0]}]), a=told)


def test_with_no_filter_the_address_that_a_later_backup_gives_it_is_not_released():
    (desk := renumbered_with_no_filter()).decide(requests.Release())
    assert refusal(desk, ip=SECOND) == "ip-taken"


def test_with_no_filter_its_first_address_is_no_longer_live():
    assert renumbered_with_no_filter().read("ip", FIRST, SUBNET) != "live"


def database(ip):
    order, _ = unfiltered()
    return order | rows(ips=[{"subnet": SUBNET, "ip": ip, "port": order["ports"][0][0]}])


def billed(desk):
    return [(each.ip, each.from_backup) for each in listing(desk.world)[VM].addresses]


@pytest.mark.parametrize("ip", [FIRST, SECOND])
def test_its_order_counts_only_until_a_backup_has_it_and_frees_nothing(ip):
    desk = cloud({}, a=unfiltered()[1])
    assert (states(desk, "ip"), billed(desk)) == ({FIRST: "live"}, [(FIRST, False)])
    desk.restart()
    load(desk, database(ip), name="later")
    desk.settle()
    desk.decide(requests.Release())
    desk.restart()
    assert (states(desk, "ip"), billed(desk)) == ({FIRST: "reserved", ip: "reserved"}, [(ip, True)])
    assert not diff.diff(desk.world, "", 10).differences
    assert refusal(desk, ip=FIRST) == "ip-taken"


@pytest.mark.parametrize(("pinned", "state"), [(True, "live"), (False, "reserved")])
def test_its_first_address_may_pass_to_another_vm(pinned, state):
    backup = merged(database(SECOND), listed(5, host="b"))
    desk = cloud(backup, a=unfiltered()[1], b=guest(5, "b", pinned=pinned))
    assert fields(desk, "ip", FIRST, SUBNET)["port"] == "port-5"
    assert [(row["port"], row["state"]) for row in exported(desk, "ips") if row["ip"] == FIRST] == [("port-5", state)]
    assert findings(desk, PLACES, backup) == {}


def standing_by(backup, a):
    desk = Nights(merged({"subnets": PLACES["subnets"]}, backup))
    desk.join("a", a)
    desk.join("b")
    desk.settle()
    desk.run(3)
    return desk


@pytest.mark.parametrize("store", [cloud, standing_by])
@pytest.mark.parametrize(
    ("on_record", "right", "wrong"), [("", FIRST, SECOND), (FIRST, FIRST, SECOND), (SECOND, SECOND, FIRST)]
)
def test_a_reload_must_give_it_the_address_that_the_store_has(store, on_record, right, wrong):
    desk = store(database(on_record) if on_record else {}, a=unfiltered()[1])
    site = merged(getattr(desk, "base", {}), PLACES)
    assert findings(desk, site, database(right)) == {}
    assert findings(desk, site, database(wrong))[f"ip {right}"] == "unknown"
    assert f"ip {right}" in findings(
        desk, site, database(right) | rows(ips=[{"subnet": SUBNET, "ip": right, "port": "x"}])
    )


@pytest.mark.parametrize("ip", [FIRST, SECOND])
def test_it_has_the_address_that_ovn_binds_now(ip):
    binding = Binding(network="front", addresses=[ip])
    desk = cloud(database(ip), a=unfiltered(Surroundings(bindings={database(ip)["ports"][0][0]: binding}))[1])
    assert states(desk, "ip") == {ip: "live"}


@pytest.mark.parametrize("restarts", [False, True])
def test_an_address_that_a_gone_vm_of_the_backup_had_is_on_its_own_port_for_every_reader(restarts):
    order, told = unfiltered()
    port, gone = order["ports"][0][0], listed(5, host="b")
    desk = cloud(gone, a=told)
    if restarts:
        desk.restart()
    assert (states(desk, "ip"), fields(desk, "ip", FIRST, SUBNET)["port"]) == ({FIRST: "live"}, port)
    assert [(row["port"], row["from_backup"]) for row in exported(desk, "ips")] == [(port, "")]
    assert (
        "backup"
        not in explain.explain(desk.world, requests.Ref(kind="ip", id=FIRST, within=SUBNET)).field_sources.values()
    )
    (change,) = (each for each in diff.diff(desk.world, "", 10).differences if each.kind == "ip")
    assert change.project == "p"
    assert (change.change, change.before, change.after) == ("changed", {"port": "port-5"}, {"port": port})
    assert billed(desk) == [(FIRST, False)]
    assert findings(desk, PLACES, order) == {}
    assert f"ip {FIRST}" in findings(desk, PLACES, order | {"ips": gone["ips"]})
