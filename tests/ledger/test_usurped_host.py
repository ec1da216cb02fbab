"""See journal/bugs/usurped-flight-never-ends.md and journal/bugs/usurper-ends-volumes.md.

These agents take over another machine's rows, as they do on a host that has no room for a further source.
"""

import pytest

from rollcall.model import requests
from rollcall.model.protocol import agent, gateway
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.queries import queue
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_lookalikes import replaced
from tests.ledger.test_parts_in_flight import IP, VOLUME, cloud
from tests.sim.truth import merged

FIRST, REBOOTED, REINSTALLED = "kernel/7/board", "later/7/board", "later/8/board"
OTHERS = ["other/7/other-board", "kernel/8/board"]
WEB = vm("web", "hv1", ip=IP)
SERVED = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw1"}])
BINDING = rows(ips=[{"subnet": "s", "ip": IP, "port": "web-port", "host": "sw1"}])


@pytest.fixture(autouse=True)
def no_room(monkeypatch):
    vacancy = sessions._vacancy
    monkeypatch.setattr(sessions, "_vacancy", lambda newcomer, silent, has_room: vacancy(newcomer, silent, False))


def first_machine_answers():
    desk = replaced(0)
    desk.cut("hv1")
    desk.connect("hv1")
    desk.report("hv1", vm("web", "hv1", ip=IP))
    desk.roll_call()
    return desk


def test_a_vm_that_turns_up_on_its_own_host_is_live():
    assert first_machine_answers().read("vm", "web") == "live"


def test_a_vm_that_turned_up_on_its_own_host_and_was_then_deleted_is_absent():
    desk = first_machine_answers()
    desk.report("hv1", removed=vm("web", "hv1", ip=IP), why="deleted")
    desk.roll_call()
    desk.roll_call()
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("absent", "complete")


def test_a_copy_of_a_paused_storage_agent_does_not_prove_its_volumes_gone():
    desk = cloud()
    desk.send(gateway.Quiet(desk.connections["st1"], True))
    desk.connections["st1"] = 1000
    desk.send(gateway.Opened(1000, agent.Hello("st1", "another boot", 1, 0, 0, "elsewhere"), "serial"))
    desk.report("st1", removed=VOLUME)
    desk.roll_call()
    assert desk.read("volume", "vol") != "absent"
    assert desk.read("scope", "cloud") != "complete"


def start(desk, host, place, name=""):
    """A new agent, in this place."""
    number = desk.connections[name or host] = 1000 + desk.world.state.index
    desk.send(gateway.Opened(number, agent.Hello(host, f"boot-{number}", 1, 100, 0, place), "serial"))


def succeed(desk, host, place, **report):
    desk.cut(host)
    start(desk, host, place)
    desk.restart()
    desk.report(host, **report)
    desk.restart()
    desk.roll_call()


def emptied(host, held, place):
    """The host's connection has ended, and an agent in this place reports nothing."""
    desk = Desk(rows(hosts=[host_row(host)]))
    start(desk, host, FIRST)
    desk.report(host, merged(rows(hosts=[host_row(host)]), held))
    desk.settle()
    succeed(desk, host, place, removed=held)
    return desk


@pytest.mark.parametrize("place", [*OTHERS, REBOOTED, REINSTALLED, "later/7/", ""])
def test_a_copy_of_a_disconnected_agent_does_not_prove_its_vms_gone(place):
    desk = emptied("hv1", WEB, place)
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown moving"
    desk.decide(requests.Abandon(vm="hv1"))
    assert desk.read("vm", "web") == "absent"


def test_the_same_run_of_the_kernel_needs_no_operator():
    assert emptied("hv1", WEB, FIRST).read("vm", "web") == "absent"
    assert emptied("st1", VOLUME, FIRST).read("volume", "vol") == "absent"


def test_the_first_machine_says_what_became_of_its_vm():
    desk = emptied("hv1", WEB, OTHERS[0])
    succeed(desk, "hv1", FIRST)
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("absent", "complete")
    desk = emptied("hv1", WEB, OTHERS[0])
    succeed(desk, "hv1", FIRST, passed=WEB, why="migrated")
    assert desk.read("vm", "web") == "unknown moving"


def test_the_copys_own_twin_does_not_speak_for_the_first_machine():
    desk = emptied("hv1", WEB, OTHERS[0])
    succeed(desk, "hv1", OTHERS[0], added=WEB)
    desk.report("hv1", removed=WEB, why="deleted")
    desk.roll_call()
    assert desk.read("vm", "web") == "unknown moving"


def test_the_first_machine_may_return_beside_the_copy():
    desk = emptied("hv1", WEB, OTHERS[0])
    start(desk, "hv1", FIRST, "first")
    challenge = desk.world.state.index
    for name in ("hv1", "first"):
        desk.say(name, agent.ChallengeReply(challenge))
    desk.report("first", merged(rows(hosts=[host_row("hv1")]), WEB))
    desk.cut("hv1")
    desk.decide(requests.Retire(hosts=["hv1"]))
    desk.roll_call()
    assert desk.read("vm", "web") == "live"
    desk.report("first", removed=WEB, why="deleted")
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"


@pytest.mark.parametrize("returns", [False, True])
@pytest.mark.parametrize(
    ("host", "held", "thing", "gone"),
    [("st1", VOLUME, ("volume", "vol"), "absent"), ("sw1", SERVED | BINDING, ("ip", IP, "s"), "reserved")],
)
def test_volumes_and_bindings_wait_for_the_first_machine_or_the_operator(host, held, thing, gone, returns):
    desk = emptied(host, held, OTHERS[0])
    assert desk.read(*thing) == "unknown unconfirmed"
    assert [f"rollcall abandon {host}"] in [item.commands for item in queue.queue(desk.world)]
    if returns:
        succeed(desk, host, FIRST)
    else:
        desk.decide(requests.Abandon(vm=host))
    assert desk.read(*thing) == gone


@pytest.mark.parametrize(("home", "reading"), [("1:5", "absent"), ("1:6", "unknown moving"), ("2:5", "unknown moving")])
def test_new_credentials_in_the_same_folder_are_the_same_machine(home, reading):
    desk = emptied("hv1", WEB, FIRST)
    succeed(desk, "hv1", f"{FIRST}/1:5", added=vm("db", "hv1"))
    succeed(desk, "hv1", f"kernel/8/board/{home}", removed=vm("db", "hv1"))
    assert desk.read("vm", "db") == reading


def test_the_second_machines_volume_is_in_doubt_until_it_reports_under_its_own_name():
    def own(host):
        return rows(volumes=[{"volume": "own", "host": host}])

    desk = emptied("st1", VOLUME, OTHERS[0])
    desk.report("st1", own("st1"))
    succeed(desk, "st1", FIRST, added=VOLUME, removed=own("st1"))
    assert desk.read("volume", "own") == "unknown unconfirmed"
    start(desk, "st2", OTHERS[0])
    desk.report("st2", merged(rows(hosts=[host_row("st2")]), own("st2")))
    desk.roll_call()
    assert (desk.read("volume", "own"), desk.read("volume", "never")) == ("live", "absent")
    assert not desk.world.state.map.displaced


def deleted_on_a_copy(*powers):
    """The VM runs on the first machine. The second shows it in these states, and then deletes it."""
    desk = emptied("hv1", WEB, FIRST)
    desk.report("hv1", WEB)
    last = rows(vms=[{"vm": "web", "host": "hv1", "vcpus": "2", "ram_mb": "1024", "power": "running"}])
    for place, power in enumerate(powers):
        now = {"vms": vm("web", "hv1", power)["vms"]}
        change = {"added": now, "removed": last} if now != last else {}
        if place:
            desk.report("hv1", **change)
        else:
            succeed(desk, "hv1", OTHERS[0], **change)
        last = now
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("live", "complete")
    desk.report("hv1", removed=WEB | last, why="deleted")
    desk.roll_call()
    return desk


@pytest.mark.parametrize("name", ["hv1", "web"])
def test_a_definition_deleted_on_a_copy_waits_for_the_operator(name):
    desk = deleted_on_a_copy("stopped")
    assert desk.read("vm", "web") == desk.read("ip", IP, "s") == "unknown moving"
    desk.decide(requests.Abandon(vm=name))
    assert desk.read("vm", "web") == "absent"


def test_a_definition_deleted_on_a_copy_waits_for_the_first_machine():
    desk = deleted_on_a_copy("stopped")
    succeed(desk, "hv1", FIRST, added=WEB)
    assert (desk.read("vm", "web"), desk.read("scope", "cloud")) == ("live", "complete")
    desk.report("hv1", removed=WEB, why="deleted")
    desk.roll_call()
    assert desk.read("vm", "web") == "absent"


def test_a_vm_that_was_started_again_on_a_new_board_needs_no_operator():
    assert deleted_on_a_copy("stopped", "running").read("vm", "web") == "absent"
