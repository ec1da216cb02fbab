"""See journal/bugs/second-machine-with-definitions.md."""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.facts.fleet.sessions import MAX_CLONES
from rollcall.replica.queries import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_parts_in_flight import IP, VOLUME
from tests.ledger.test_usurped_host import BINDING, FIRST, REBOOTED, REINSTALLED, SERVED, WEB
from tests.sim.truth import merged

SECOND = "other/7/other-board"
OTHERS = [SECOND, "kernel/8/board", "other/7/"]
THINGS = [
    ("hv1", WEB, ("vm", "web"), "absent"),
    ("st1", VOLUME, ("volume", "vol"), "absent"),
    ("sw1", SERVED | BINDING, ("ip", IP, "s"), "reserved"),
]


def start(desk, host, place, name=""):
    number = desk.connections[name or host] = 1000 + desk.world.state.index
    hello = agent.Hello(host, f"boot-{number}", 1, 100, 0, place)
    desk.send(gateway.Opened(number, hello, "serial"))


def report(desk, host, added=None, **more):
    """A source's first report describes its host."""
    own = {} if desk.source(host).last_report else rows(hosts=[host_row(host)])
    desk.report(host, merged(own, added or {}), **more)
    desk.restart()
    desk.roll_call()


def succeed(desk, host, place, added=None, **more):
    desk.cut(host)
    start(desk, host, place)
    desk.restart()
    report(desk, host, added, **more)


def first_machine(host, held, place=FIRST):
    desk = Desk(rows(hosts=[host_row(host)]))
    start(desk, host, place)
    report(desk, host, held)
    desk.settle()
    return desk


def retire(desk, host):
    (commands,) = (item.commands for item in queue.queue(desk.world) if item.cause == "clone")
    assert commands == [f"rollcall retire --host {host}"]
    desk.decide(requests.Retire(hosts=[host]))
    desk.roll_call()


@pytest.mark.parametrize("place", OTHERS)
@pytest.mark.parametrize("has_it_at_first", [False, True])
@pytest.mark.parametrize(("host", "held", "thing", "gone"), THINGS)
def test_what_the_first_machine_had_waits_for_the_operator(host, held, thing, gone, has_it_at_first, place):
    desk = first_machine(host, held)
    succeed(desk, host, place, held if has_it_at_first else {})
    if has_it_at_first:
        report(desk, host, removed={table: held[table] for table in held.keys() - {"subnets"}}, why="deleted")
    assert desk.read(*thing).startswith("unknown") and desk.read("scope", "cloud") != "complete"
    retire(desk, host)
    assert desk.read(*thing) == gone


def test_what_the_first_machine_may_have_gained_waits_too():
    desk = first_machine("hv1", {})
    succeed(desk, "hv1", SECOND)
    assert desk.read("vm", "newer") == "unknown unconfirmed"


def test_a_first_machine_that_only_said_hello_is_waited_for():
    desk = Desk(merged(rows(hosts=[host_row("hv1")]), WEB))
    start(desk, "hv1", FIRST)
    succeed(desk, "hv1", SECOND)
    desk.settle()
    assert desk.read("vm", "web") == "unknown unconfirmed"


@pytest.mark.parametrize(("host", "held", "thing", "gone"), THINGS[:2])
def test_the_same_run_of_the_kernel_needs_no_operator(host, held, thing, gone):
    desk = first_machine(host, held)
    succeed(desk, host, FIRST, removed=held)
    assert (desk.read(*thing), desk.read("scope", "cloud")) == (gone, "complete")


def offered(desk):
    return [command for item in queue.queue(desk.world) if item.cause == "displaced" for command in item.commands]


@pytest.mark.parametrize("turns_up", [False, True])
@pytest.mark.parametrize(("first", "then"), [(FIRST, REBOOTED), (FIRST, REINSTALLED), ("", SECOND)])
@pytest.mark.parametrize(("host", "held", "thing", "gone"), THINGS)
def test_what_a_new_run_of_the_kernel_lacks_is_held(host, held, thing, gone, first, then, turns_up):
    """It may be a perfect clone, while the first machine is cut off. The clone's own reboot proves nothing either."""
    desk, lost = first_machine(host, held, first), {table: held[table] for table in held.keys() - {"subnets"}}
    succeed(desk, host, then, removed=lost)
    succeed(desk, host, "third" + then[then.index("/") :])
    assert desk.read(*thing).startswith("unknown") and desk.read("scope", "cloud") != "complete"
    assert offered(desk) == [f"rollcall abandon {host}"]
    report(desk, host, lost) if turns_up else desk.decide(requests.Abandon(vm=host))
    desk.roll_call()
    assert (desk.read(*thing), offered(desk)) == ("live" if turns_up and gone == "absent" else gone, [])
    assert desk.read("scope", "cloud") == "complete"


def test_a_reboot_with_persistent_domains_needs_no_operator():
    desk = first_machine("hv1", WEB)
    succeed(desk, "hv1", REBOOTED, {"vms": vm("web", "hv1", "stopped")["vms"]}, removed={"vms": WEB["vms"]})
    assert (desk.read("vm", "web"), desk.read("scope", "cloud"), offered(desk)) == ("live", "complete", [])


@pytest.mark.parametrize(("exports", "commands"), [("volatile", []), ("", ["rollcall abandon st1"])])
def test_a_reboot_that_loses_exports_counts_only_if_they_prove_something(exports, commands):
    export = rows(exports=[{"volume": "vol", "host": "st1", "client": "st1"}])
    desk = first_machine("st1", rows(volumes=[{"volume": "vol", "host": "st1", "exports": exports}]) | export)
    succeed(desk, "st1", REBOOTED, removed=export)
    assert offered(desk) == commands


def test_one_command_covers_all_rebooted_hosts():
    desk = first_machine("hv1", WEB)
    start(desk, "hv2", FIRST)
    report(desk, "hv2", other := vm("db", "hv2"))
    for host, held in (("hv1", WEB), ("hv2", other)):
        succeed(desk, host, REBOOTED, removed=held)
    assert offered(desk) == ["rollcall abandon hv1 hv2"]
    assert "hv1, hv2: it came back without some VMs" in str(queue.queue(desk.world))


@pytest.mark.parametrize(("first", "then"), [(FIRST, SECOND), ("kernel/7/", "later/7/")])
def test_a_new_board_or_a_reboot_of_unknown_hardware_costs_one_command(first, then):
    desk = first_machine("hv1", WEB, first)
    succeed(desk, "hv1", then, WEB)
    succeed(desk, "hv1", then)
    retire(desk, "hv1")
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("live", "complete")
    report(desk, "hv1", removed=WEB, why="deleted")
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("absent", "complete")


def test_a_paused_machine_keeps_its_connection():
    desk = first_machine("hv1", WEB)
    desk.send(gateway.Quiet(desk.connections["hv1"], True))
    start(desk, "hv1", SECOND, "second")
    assert desk.source("second") is not desk.source("hv1")


def test_each_machine_returns_to_its_own_rows():
    desk = first_machine("hv1", WEB)
    succeed(desk, "hv1", SECOND, vm("db", "hv1"))
    succeed(desk, "hv1", REBOOTED)
    assert desk.read("vm", "db").startswith("unknown")
    retire(desk, "hv1")
    assert (desk.read("vm", "web"), desk.read("vm", "db")) == ("live", "absent")


def test_a_restart_of_the_second_machine_waits_for_its_own_last_process():
    desk = first_machine("hv1", WEB)
    succeed(desk, "hv1", SECOND)
    second = desk.source("hv1")
    start(desk, "hv1", SECOND, "again")
    desk.cut("hv1")
    assert desk.source("again") is second


@pytest.mark.parametrize("named_first", [False, True])
@pytest.mark.parametrize(("guests", "place"), [([], SECOND), (["db", "mail"], SECOND), (["db"], "third/9/")])
def test_only_a_second_machine_that_turns_up_under_its_own_name_needs_no_operator(guests, place, named_first):
    desk = first_machine("hv1", WEB)
    succeed(desk, "hv1", SECOND, merged(*(vm(name, "hv1") for name in guests)))
    desk.cut("hv1")
    for host in ("hv2", "hv1") if named_first else ("hv1", "hv2"):
        assert desk.read("scope", "cloud") != "complete"
        start(desk, host, FIRST if host == "hv1" else place)
        report(desk, host, merged(*(vm(name, host) for name in guests if host == "hv2")))
    found = desk.read("vm", "web"), desk.read("scope", "cloud")
    if place == SECOND:
        assert found == ("live", "complete")
    else:
        assert "complete" not in found and {desk.read("vm", name).split()[0] for name in ("web", "db")} == {"unknown"}


@pytest.mark.parametrize("place", [SECOND, "third/9/"])
def test_a_host_with_only_some_of_its_things_does_not_speak_for_it(place):
    desk = first_machine("hv1", WEB)
    succeed(desk, "hv1", SECOND, merged(vm("db", "hv1"), vm("mail", "hv1")))
    succeed(desk, "hv1", FIRST)
    start(desk, "hv2", place)
    report(desk, "hv2", vm("db", "hv2"))
    assert desk.read("vm", "mail").startswith("unknown")


def test_ever_more_machines_do_not_push_the_first_one_out():
    desk = first_machine("hv1", WEB)
    for number in range(2 * MAX_CLONES):
        succeed(desk, "hv1", f"kernel-{number}/7/")
    assert len(desk.world.topology.sources["hv1"]) == MAX_CLONES and desk.read("vm", "web").startswith("unknown")
    retire(desk, "hv1")
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("absent", "complete")


def test_a_journal_that_comes_along_with_the_disk_is_no_news():
    left = {"passed": WEB, "why": "migrated"}
    desk = first_machine("hv1", {})
    report(desk, "hv1", **left)
    desk.decide(requests.Abandon(vm="web"))
    succeed(desk, "hv1", SECOND, **left)
    retire(desk, "hv1")
    assert desk.read("vm", "web") == "absent"
