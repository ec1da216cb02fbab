"""A machine cannot know what the cloud sold, may sell, or has taken out of service."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.model import blocks, requests
from rollcall.replica.facts.rows import renaming
from rollcall.replica.queries import status
from tests.handback.compared import findings
from tests.ledger.desk import host_row, rows
from tests.ledger.plain import PLACES, card, cloud, exported, fields, guest, listed, refusal, uuid
from tests.machines.samples import DOMAIN

CEILING = 16_000


def defined(current):
    xml = DOMAIN.format(engine="qemu", name="i-1", vm=uuid(1), metadata="", devices=card(1))
    sizes = f"<memory>{CEILING * 1024}</memory><currentMemory>{current * 1024}</currentMemory>"
    head, _, tail = xml.partition("<memory")
    return parse(head + sizes + tail.partition("</memory>")[2], "running")


def ballooned(current, saved=None):
    (domain := defined(current)).add_next_boot(defined(saved or current))
    return Describer("a", {"br0": "front"}).describe(domain, Surroundings()).tables


@pytest.mark.parametrize("backup_first", [True, False])
@pytest.mark.parametrize(
    ("current", "on_record", "sold"),
    [(64, "64", 64), (64, "512", 512), (256, "64", 256), (64, "20000", 64), (64, "", 64), (CEILING, "64", CEILING)],
    ids=["as sold", "squeezed", "grown since", "above the ceiling", "not on record", "no balloon"],
)
def test_a_ballooned_vm_has_the_backups_size_if_that_lies_between_its_own_two(current, on_record, sold, backup_first):
    desk = cloud(listed(1, ram_mb=on_record), backup_first, a=(told := ballooned(current)))
    assert [row["ram_mb"] for row in exported(desk, "vms")] == [fields(desk, "vm", uuid(1))["ram_mb"]] == [str(sold)]
    assert status.host_view(desk.world, "a").free_ram_mb == 16384 - sold
    assert [host.free_ram_mb for host in status.hosts(desk.world) if host.host == "a"] == [16384 - sold]
    assert findings(desk, PLACES, listed(1, ram_mb=str(sold))) == {}
    assert blocks.decode(renaming.as_agent_has_them(desk.world, desk.source("a")))["vms"] == told["vms"]


@pytest.mark.parametrize(("current", "sold"), [(CEILING, "64"), (256, "256")], ids=["no driver", "grown"])
def test_its_definition_tells_the_size_of_a_guest_that_ignores_its_balloon(current, sold):
    assert fields(cloud({}, a=ballooned(current, saved=64)), "vm", uuid(1))["ram_mb"] == sold


@pytest.mark.parametrize(("on_record", "sold"), [("64", "64"), ("20000", str(CEILING))])
def test_one_with_neither_a_driver_nor_a_definition_may_have_been_sold_any_size_up_to_its_own(on_record, sold):
    (domain := defined(CEILING)).fields["max_ram_mb"] = str(CEILING)
    told = Describer("a", {"br0": "front"}).describe(domain, Surroundings()).tables
    assert fields(cloud(listed(1, ram_mb=on_record), a=told), "vm", uuid(1))["ram_mb"] == sold


def test_novas_domain_keeps_the_name_that_it_had_before_a_renaming():
    nova = '<nova:instance xmlns:nova="http://openstack.org/xmlns/libvirt/nova/1.1"><nova:name>old</nova:name></nova:instance>'
    told = {"vms": guest(1, "a", "", metadata=nova)["vms"]}
    names = [fields(cloud(backup, a=told), "vm", uuid(1))["name"] for backup in (listed(1, name="new"), {})]
    assert names == ["new", "old"]


def closed(**word):
    return cloud({}, places=PLACES | rows(hosts=[host_row("a") | word, host_row("b")]))


@pytest.mark.parametrize("word", ["true", "1", "Yes", "bad DIMM"])
def test_no_new_vm_goes_to_a_host_that_the_backup_has_disabled(word):
    desk = closed(disabled=word)
    assert {desk.provision(f"new-{n}", subnet="front-v4", vcpus=1).host for n in range(8)} == {"b"}
    assert refusal(desk, host="a") == refusal(desk, "held", host="a", reserve=True) == "host-disabled"
    assert {row["host"]: row["disabled"] for row in exported(desk, "hosts")} == {"a": word, "b": ""}


@pytest.mark.parametrize("word", ["", "false", "0", "No", "f"])
def test_other_words_leave_it_open(word):
    assert refusal(closed(disabled=word), host="a") == ""


def test_a_roster_may_open_or_close_it_and_one_that_says_nothing_does_neither():
    desk = closed(disabled="true")
    desk.decide(requests.Roster(hosts=[host_row("a"), host_row("b")]))
    assert refusal(desk, "one", host="a") == "host-disabled"
    desk.decide(requests.Roster(hosts=[host_row("a") | {"disabled": "false"}, host_row("b") | {"disabled": "true"}]))
    assert (refusal(desk, "two", host="a"), refusal(desk, "three", host="b")) == ("", "host-disabled")
