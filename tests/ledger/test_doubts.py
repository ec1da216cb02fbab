"""What passes for gone, and what still speaks against it. See `Racks.play`."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import queue
from rollcall.replica.queries.scopes import Scopes
from rollcall.replica.rules.verdicts import verdicts
from tests.ledger.desk import host_row, merged, rows
from tests.ledger.racks import GAP_S, GONE, LIVE, SUBNET, Racks, on
from tests.ledger.test_late_witnesses import VOLUME, readings
from tests.ledger.test_model import everything
from tests.ledger.test_traces import TRACES, UNKNOWN
from tests.traps.test_more_nights import Night

HOSTS = ["a", "b", "c", "sw", "st"]


def export(client):
    return rows(exports=[{"volume": "vol", "host": "st", "client": client}])


def estate(held=None, backup=None, volume=VOLUME, gap_s=0):
    own = {"sw": rows(subnets=[SUBNET | {"registrar": "sw"}]), "st": volume}
    return Racks(
        {host: merged(own.get(host, {}), (held or {}).get(host, {})) for host in HOSTS}, backup, HOSTS, gap_s=gap_s
    )


def retire(racks, host):
    if host in racks.agents:
        racks.kill(host)
    racks.desk.decide(requests.Retire(hosts=[host]))
    return racks.play("call")


def a_twin_is_deleted(client, **options):
    return estate({"a": on("a"), "st": export(client)}, **options).play("a> +b b! call")


def it_vanishes_and_a_twin_is_deleted(client, **options):
    return estate({"a": on("a"), "st": export(client)}, **options).play("a? +b b! call")


def a_copy_is_deleted_of_one_that_left_before_the_order(client, **options):
    racks = estate({"b": on("b"), "st": export(client)}, on("a"), **options)
    racks.journal = "none"
    return racks.play("kill:a start:a b! call")


def its_host_is_retired(client, **options):
    return retire(estate({"a": on("a"), "st": export(client)}, **options), "a")


def a_host_that_never_answered_is_retired(client, **options):
    return retire(estate({"st": export(client)}, merged(rows(hosts=[host_row("e")]), on("e")), **options), "e")


PRESUMED = pytest.mark.parametrize(
    "lay",
    [
        a_twin_is_deleted,
        it_vanishes_and_a_twin_is_deleted,
        a_copy_is_deleted_of_one_that_left_before_the_order,
        its_host_is_retired,
        a_host_that_never_answered_is_retired,
    ],
)


@PRESUMED
@pytest.mark.parametrize("client", ["a", "c"])
@pytest.mark.parametrize("arrives", [True, False])
def test_it_may_be_on_its_way_for_a_whole_gap_whatever_its_exports_show(lay, client, arrives):
    racks = lay(client, gap_s=GAP_S).play("trim")
    racks.desk.decide(requests.Release())
    assert {reading.split()[0] for reading in readings(racks)} == {"unknown"}
    assert Scopes(racks.desk.world).get("subnet:s").state == "open"
    assert readings(racks.play("+c call" if arrives else "wait")) == (LIVE if arrives else GONE)


@pytest.mark.parametrize("witness", TRACES)
def test_retiring_a_host_that_had_answered_without_a_vm_does_not_write_that_off(witness):
    assert readings(retire(estate({witness: TRACES[witness]}, on("a")), "a")) == UNKNOWN


@pytest.mark.parametrize("witness", TRACES)
@pytest.mark.parametrize("when", ["before the order", "before the copy is reported", "after that"])
def test_a_forgotten_copy_does_not_account_for_what_it_lacks(witness, when):
    copy = {"vms": on("c", "stopped")["vms"]}
    held = {witness: TRACES[witness], "c": copy} | ({} if when == "before the order" else {"a": on("a")})
    racks = estate(held, on("a"))
    if when == "before the copy is reported":
        racks.play("a? c=paused c=stopped")
    elif when == "after that":
        racks.play("a=paused a?")
    racks.play("call trim").desk.decide(requests.Release())
    assert readings(racks) == ["live", *UNKNOWN[1:]] and Scopes(racks.desk.world).get("cloud").state == "open"
    assert [item.commands[-1] for item in queue.queue(racks.desk.world)] == ["rollcall abandon v"]
    racks.desk.decide(requests.Abandon(vm="v"))
    assert readings(racks) == ["live", *GONE[1:]]


@pytest.mark.parametrize(
    ("story", "expected"), [("a> call trim", "unknown moving"), ("a? call", "unknown unconfirmed")]
)
def test_detaching_a_volume_from_a_copy_does_not_take_it_from_the_vm_that_left(story, expected):
    racks = estate({"a": on("a"), "c": on("c", "stopped"), "st": export("b")}).play(story)
    racks.change("c", removed={"attachments": on("c")["attachments"]}, why="detached")
    assert readings(racks.play("call trim")) == ["live", "live", expected, "live"]


def test_a_copy_that_has_everything_leaves_no_doubt():
    racks = estate({"a": on("a"), "c": on("c"), "st": export("a")}).play("a? call")
    assert readings(racks) == LIVE and Scopes(racks.desk.world).get("cloud").state == "complete"


@pytest.mark.parametrize("lapse", ["it never answered", "it falls silent"])
def test_the_address_of_a_vm_that_vanishes_waits_for_its_storage_node(lapse):
    desk = (night := Night("ipv4")).start(dark=["st"] * (lapse == "it never answered"), exported="")
    if "st" in desk.connections:
        night.cut("st")
    assert desk.read("scope", "subnet:s") == "complete"
    night.leaves("a", "")
    desk.roll_call()
    assert everything(desk.world)[0]["ips", ("s", night.ip)] == ("unknown", "unconfirmed")
    assert Scopes(desk.world).get("subnet:s").state == "open"
    assert [item.cause for item in queue.queue(desk.world)] == ["silent"]
    desk.connect("st")
    desk.report("st", night.volumes if lapse == "it never answered" else {})
    desk.roll_call()
    assert desk.read("ip", night.ip, "s") == "reserved" and Scopes(desk.world).get("subnet:s").state == "complete"


def _by_a_flight(racks):
    racks.play("a> call")
    return lambda: racks.desk.decide(requests.Abandon(vm="v"))


def _by_an_export(racks):
    racks.change("st", added=export("b"))
    racks.play("a? call")
    return lambda: racks.change("st", removed=export("b"))


def _by_a_silent_witness(racks):
    racks.play("kill:st a? call")
    return lambda: racks.play("start:st")


def _by_a_host_that_cannot_see_its_ports(racks):
    unsure = rows(vms=[{"vm": "v", "host": "a", "power": "running", "unsure": "ports"}])
    racks.change("a", removed={table: on("a")[table] for table in ("vms", "ports", "ips")}, added=unsure)
    racks.play("call")
    return lambda: racks.change("a", removed=merged(unsure, {"attachments": on("a")["attachments"]}), why="deleted")


@pytest.mark.parametrize(
    "hold", [_by_a_flight, _by_an_export, _by_a_silent_witness, _by_a_host_that_cannot_see_its_ports]
)
@pytest.mark.parametrize("again", [requests.Release(), requests.Release(subnet="s", ips=["10.0.0.5"])])
def test_a_release_does_not_free_later_what_was_held_at_the_time(hold, again):
    let_go = hold(racks := estate({"a": on("a")}))
    assert racks.desk.decide(requests.Release(subnet="s")).count == 1
    let_go()
    assert readings(racks.play("call call trim")) == GONE
    racks.desk.decide(again)
    assert racks.readings()[3] == "absent"


def test_nor_what_the_backup_puts_on_a_host_that_answers_only_afterwards():
    racks = estate({"a": on("a")}, merged(rows(hosts=[host_row("e")]), on("e"))).play("a! call")
    assert racks.desk.decide(requests.Release(subnet="s")).count == 1
    racks.desk.join("e")
    assert readings(racks.play("call")) == GONE
    racks.desk.decide(requests.Release(subnet="s"))
    assert readings(racks)[3] == "absent"


def test_an_attachment_that_left_by_migration_waits_for_everyone_once_a_latecomer_has_its_export():
    shared = rows(volumes=[{"volume": "vol", "host": "st", "multiattach": "true"}])
    racks = estate({"a": on("a"), "st": export("b")}, volume=shared).play("kill:c a>#m1 +b#m1 b! call")
    assert readings(racks)[2] == "unknown unconfirmed"
    racks.change(
        "b", added=rows(vms=[{"vm": "w", "host": "b"}], attachments=[{"volume": "vol", "vm": "w", "host": "b"}])
    )
    assert readings(racks.play("call"))[2] == "unknown unconfirmed"
    assert readings(racks.play("start:c call"))[2] == "absent"


def test_a_reading_does_not_go_back_to_the_backup_once_history_is_trimmed():
    racks = estate({"a": on("a")}, on("a")).play("a> +b b! call")
    racks.desk.decide(requests.Release())
    world = racks.play("call call trim kill:c kill:sw").desk.world
    names = {"vms": ("v",), "ports": ("v-port",), "ips": ("s", "10.0.0.5"), "attachments": ("vol", "v")}
    shown = [verdicts.judge(world, table, key).shown for table, key in names.items()]
    assert [[claim.source.host for claim in claims] for claims in shown] == [["b"]] * 4
    assert len(world.claims.find("vms", ("v",))) == 1


def test_nor_does_a_vm_get_the_backups_ports_back():
    port = rows(ports=[{"port": "newer", "host": "b", "vm": "v"}])
    racks = estate({"b": merged({"vms": on("b")["vms"]}, port), "sw": TRACES["sw"]}, on("a"))
    racks.change("b", removed=port, why="detached")
    assert readings(racks.play("call")) == readings(racks.play("call trim")) == ["live", *GONE[1:]]
