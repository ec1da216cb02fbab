"""A VM that nobody saw deleted is not absent while a binding or an export is still in place for it."""

import pytest

from rollcall.model import requests
from rollcall.replica.queries import plans, queue
from rollcall.replica.queries.scopes import Scopes
from tests.ledger.desk import merged, rows
from tests.ledger.racks import GONE, LIVE, PUT_AWAY, SUBNET, Racks, on
from tests.ledger.test_model import everything

TRACES = {
    "sw": rows(ips=[{"subnet": "s", "ip": "10.0.0.5", "port": "v-port", "host": "sw"}]),
    "st": rows(exports=[{"volume": "vol", "host": "st", "client": "b"}]),
}
UNKNOWN = ["unknown unconfirmed"] * 4


def estate(witness, held=None, backup=None):
    own = {"sw": rows(subnets=[SUBNET | {"registrar": "sw"}]), "st": rows(volumes=[{"volume": "vol", "host": "st"}])}
    own[witness] = merged(own[witness], TRACES[witness])
    return Racks(own | (held or {}), backup, hosts=["a", "b", "sw", "st"])


def before_the_order(witness):
    return estate(witness, backup=on("a"))


def with_no_cause(witness):
    return estate(witness, {"a": on("a")}).play("a? call")


def beside_a_deleted_copy(witness):
    return estate(witness, {"a": on("a"), "b": on("b")}).play("b! call a? call")


@pytest.fixture(params=[before_the_order, with_no_cause, beside_a_deleted_copy])
def left(request):
    return request.param


def items(racks):
    everything(racks.desk.world)  # Bulk answers agree with single ones.
    return {item.cause: item for item in queue.queue(racks.desk.world)}


@pytest.mark.parametrize("witness", TRACES)
def test_a_trace_keeps_a_vm_and_all_that_it_had_unknown(left, witness):
    racks = left(witness).play("trim")
    racks.desk.decide(requests.Release())
    assert racks.readings() == UNKNOWN
    assert [Scopes(racks.desk.world).get(name).state for name in ("cloud", "subnet:s")] == ["open", "open"]
    assert racks.desk.provision("new", ip="10.0.0.5").outcome == "refused"
    assert racks.desk.provision("other", volume="vol").outcome == "refused"
    found = items(racks)
    assert "leftovers" not in found and found["traces"].commands[-1] == "rollcall abandon v"
    assert racks.play("+b call").readings() == LIVE
    assert "traces" not in items(racks)


@pytest.mark.parametrize("witness", TRACES)
def test_the_queue_offers_a_plan_only_if_it_would_remove_a_trace(witness):
    racks, plan = with_no_cause(witness), "rollcall plan leftovers --out leftovers.json"
    assert plan in items(racks)["traces"].commands
    racks.kill(witness)
    assert not plans.leftovers(racks.desk.world, requests.Goal(goal="leftovers")).steps
    assert items(racks)["traces"].commands == ["rollcall explain vm v", "rollcall abandon v"]


@pytest.mark.parametrize("witness", TRACES)
def test_a_plan_that_removes_the_trace_ends_the_doubt(left, witness):
    racks = left(witness)
    (step,) = plans.leftovers(racks.desk.world, requests.Goal(goal="leftovers")).steps
    assert step.host == witness and "trace of VM v" in step.summary
    racks.change(witness, removed=step.rows)
    assert racks.play("call").readings() == (PUT_AWAY if left is before_the_order else GONE)
    assert Scopes(racks.desk.world).get("cloud").state == "complete"


@pytest.mark.parametrize("witness", TRACES)
def test_so_does_abandoning_the_vm(left, witness):
    racks = left(witness)
    assert "traces" in items(racks)
    racks.desk.decide(requests.Abandon(vm="v"))
    assert racks.play("call trim").readings() == GONE
    found = items(racks)
    assert "leftovers" in found and "traces" not in found


@pytest.mark.parametrize("witness", TRACES)
@pytest.mark.parametrize("story", ["a!", "+b a? b!"])
def test_a_vm_that_was_seen_deleted_is_absent_whatever_it_left(witness, story):
    racks = estate(witness, {"a": on("a")}, on("a")).play(f"{story} call call trim")
    assert racks.readings() == GONE
    assert "traces" not in items(racks)


def test_an_export_that_an_attachment_explains_is_no_trace():
    other = rows(vms=[{"vm": "w", "host": "b"}], attachments=[{"volume": "vol", "vm": "w", "host": "b"}])
    racks = estate("st", {"b": other}, on("a"))
    assert racks.readings() == GONE
    assert "traces" not in items(racks)


def test_retiring_a_host_writes_off_its_own_copy_only():
    racks = estate("sw", {"a": on("a"), "b": on("b")}).play("kill:b")
    racks.desk.decide(requests.Retire(hosts=["b"]))
    assert racks.play("a? call").readings() == UNKNOWN
    racks = estate("sw", {"b": on("b")}).play("kill:b")
    racks.desk.decide(requests.Retire(hosts=["b"]))
    assert racks.play("call").readings() == GONE


def test_no_plan_removes_a_trace_while_a_hypervisor_is_silent():
    racks = with_no_cause("sw").play("kill:b call")
    assert "traces" not in items(racks)
    assert not plans.leftovers(racks.desk.world, requests.Goal(goal="leftovers")).steps


@pytest.mark.parametrize("bound_in", ["s", "wide"])
@pytest.mark.parametrize(("bound", "doubted"), [("10.0.0.5", False), ("10.0.0.6", True)])
def test_a_vm_does_not_lack_an_address_that_is_bound_under_another_subnets_id(bound_in, bound, doubted):
    subnets = [SUBNET, {"subnet": "wide", "network": "n", "cidr": "10.0.0.0/23"}]
    binding = {"subnet": bound_in, "ip": bound, "port": "v-port", "host": "sw"}
    held = {
        "a": on("a"),
        "sw": rows(subnets=[each | {"registrar": "sw"} for each in subnets], ips=[binding]),
        "st": rows(volumes=[{"volume": "vol", "host": "st"}], exports=[{"volume": "vol", "host": "st", "client": "a"}]),
    }
    racks = Racks(held | {"b": on("b")}, hosts=["a", "b", "sw", "st"]).play("a? call")
    assert racks.readings()[0] == "live"
    assert ("traces" in items(racks)) == doubted


@pytest.mark.parametrize("witness", TRACES)
@pytest.mark.parametrize("story", ["+b=migrating-in b?", "a> +b b? +a"])
def test_an_end_that_is_told_again_does_not_undo_a_deletion_that_history_has_dropped(story, witness):
    racks = estate(witness, {"a": on("a")}).play(f"{story} call a! call call trim trim")
    assert not racks.desk.world.claims.find("vms", ("v",))
    assert racks.play("kill:b start:b call call").readings()[0] == "absent"
    assert racks.play("+b call b? call").readings() == UNKNOWN
