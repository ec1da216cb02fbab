"""Off is not empty, and a proof of absence is remembered."""

import pytest

from rollcall.model import requests
from rollcall.model.errors import Refused
from rollcall.model.views import Decided, Problem
from rollcall.replica.queries import diff, explain, losses, plans, queue, readings
from rollcall.replica.rules.cover import proving
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.test_model import everything

PLAIN = {"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}
BOUND = PLAIN | {"registrar": "sw"}
IP = "10.0.0.5"
UNKNOWN = "unknown unconfirmed"


def binding(port="v-port", ip=IP):
    return rows(ips=[{"subnet": "s", "ip": ip, "port": port, "host": "sw"}])


def listed(name, host, **more):
    """A VM as the backup has it."""
    tables = vm(name, host, **more)
    return tables | {"ips": [(*row[:3], "", *row[4:]) for row in tables["ips"]]}


def cloud(backup=None, a=None, sw=None, st=None, dark=True, subnet=BOUND):
    """Rack r1 answers. Host `far`, in r2, has never answered if `dark`."""
    hosts = [*map(host_row, ("a", "b", "sw", "st")), host_row("far", "r2")]
    desk = Desk(merged(rows(hosts=hosts, subnets=[subnet]), backup or {}))
    desk.decide(requests.Roster(hosts=hosts))
    desk.join("a", a or {})
    desk.join("b")
    desk.join("st", st or {})
    desk.join("sw", rows(subnets=[subnet] if subnet is BOUND else []), sw or {})
    if not dark:
        desk.join("far", rack="r2")
    desk.settle()
    return desk


def act(desk, *decisions):
    for decision in decisions:
        desk.decide(decision)
        desk.roll_call()


def forget(desk):
    desk.roll_call()
    desk.forget(desk.world.state.index)


def address(desk, ip=IP):
    everything(desk.world)  # The bulk answers agree.
    return desk.read("ip", ip, "s")


def changes(desk, kind="vm"):
    everything(desk.world)
    return diff.diff(desk.world, "", 0).totals[kind]


def because(desk, kind, id, within=""):
    return explain.explain(desk.world, requests.Ref(kind=kind, id=id, within=within)).because


def leftovers(desk, **goal):
    return [step.resource for step in plans.leftovers(desk.world, requests.Goal(goal="leftovers", **goal)).steps]


def is_given_out(desk):
    return desk.provision("new", ip=IP, host="a").outcome == "created"


ATTEST, RETIRE = requests.Attest(hosts=["far"]), requests.Retire(hosts=["far"])


@pytest.mark.parametrize("attested", [False, True])
@pytest.mark.parametrize("subnet", [BOUND, PLAIN], ids=["registrar", "none"])
@pytest.mark.parametrize("host", ["far", "a"], ids=["there", "may-have-moved-there"])
def test_an_address_of_the_backup_is_not_released_while_a_host_in_its_reach_is_silent(host, subnet, attested):
    desk = cloud(listed("v", host, ip=IP), subnet=subnet)
    act(desk, *[ATTEST] * attested, requests.Release())
    assert desk.decide(requests.Release(subnet="s", ips=[IP])).code == "not-reserved"
    assert (address(desk), desk.read("vm", "v"), is_given_out(desk)) == (UNKNOWN, UNKNOWN, False)
    assert [changes(desk, kind) for kind in ("vm", "port", "ip")] == [{"unknown": 1}] * 3
    act(desk, RETIRE)
    assert (address(desk), desk.read("vm", "v")) == ("reserved", "absent")
    act(desk, requests.Release())
    assert is_given_out(desk)


@pytest.mark.parametrize("trimmed", [False, True])
@pytest.mark.parametrize("unbound_first", [False, True])
@pytest.mark.parametrize("why", ["", "detached", "deleted"])
def test_a_registrar_speaks_only_for_an_address_whose_port_was_seen_deleted(why, unbound_first, trimmed):
    desk = cloud(listed("v", "a", ip=IP), a=vm("v", "a", ip=IP), sw=binding())
    desk.report("sw", removed=binding())
    if unbound_first:
        desk.roll_call()
    desk.report("a", removed=vm("v", "a", ip=IP), why=why)
    act(desk, ATTEST)
    assert address(desk) == ("reserved" if why == "deleted" else UNKNOWN)
    act(desk, requests.Release())
    if trimmed:
        forget(desk)
    assert address(desk) == ("absent" if why == "deleted" else UNKNOWN)
    assert is_given_out(desk) == (why == "deleted")


@pytest.mark.parametrize("why", ["", "deleted"])
def test_a_release_spares_an_address_that_left_after_the_last_roll_call(why):
    desk = cloud(a=vm("v", "a", ip=IP), sw=binding(), dark=False)
    desk.report("sw", removed=binding())
    desk.report("a", removed=vm("v", "a", ip=IP), why=why)
    desk.roll_call("a", "sw")
    assert address(desk) == UNKNOWN
    act(desk, requests.Release())
    assert (address(desk), is_given_out(desk)) == ("reserved", False)
    act(desk, requests.Release())
    assert is_given_out(desk)


def test_a_binding_may_be_that_of_a_vm_born_on_an_attested_host_even_once_it_is_lost():
    desk = cloud(sw=binding("born"))
    act(desk, ATTEST)
    assert (address(desk), desk.read("port", "born"), leftovers(desk)) == (UNKNOWN, UNKNOWN, [])
    assert [item.cause for item in queue.queue(desk.world)] == ["silent"]
    desk.report("sw", removed=binding("born"))
    act(desk, requests.Release())
    forget(desk)
    assert (address(desk), is_given_out(desk)) == (UNKNOWN, False)


def test_a_deletion_does_not_account_for_another_port_or_for_a_copy_on_a_host_that_never_answered():
    other = "10.0.0.6"
    held = merged(vm("v", "a", ip=IP), vm("w", "a", ip=other))
    bound = merged(binding(), binding("w-port", other))
    desk = cloud(merged(listed("older", "b", ip=IP), listed("w", "far", ip=other)), a=held, sw=bound)
    desk.report("a", removed=held, why="deleted")
    desk.report("sw", removed=bound)
    desk.roll_call()
    assert (address(desk), address(desk, other)) == (UNKNOWN, UNKNOWN)


def test_a_reservation_with_no_port_is_on_no_host():
    kept = [{"subnet": "s", "ip": f"10.0.0.{n}", "port": "p" * (n > 6)} for n in range(5, 9)]
    desk = cloud(rows(ips=kept), sw=merged(binding("", "10.0.0.6"), binding("", "10.0.0.7")))
    assert [address(desk, row["ip"]) for row in kept] == ["reserved", "reserved", UNKNOWN, UNKNOWN]


def test_an_attachment_that_the_backup_puts_on_a_silent_host_keeps_its_volume():
    volumes = rows(volumes=[{"volume": name, "host": "st"} for name in ("d", "e")])
    desk = cloud(merged(listed("v", "far", volume="d"), listed("w", "a", volume="e"), volumes), st=volumes)
    everything(desk.world)
    assert (desk.read("attachment", "v", "d"), desk.read("attachment", "w", "e")) == (UNKNOWN, "reserved")
    assert [type(desk.decide(requests.ReleaseVolumes(volumes=[name]))) for name in "de"] == [Problem, Decided]
    assert desk.provision("one", volume="d").problem.code == "volume-taken"
    assert desk.provision("two", volume="e").outcome == "created"


def test_leftovers_are_filtered_by_host_before_the_plan_is_cut_short(monkeypatch):
    monkeypatch.setattr(plans, "MAX_STEPS", 2)
    volume = rows(volumes=[{"volume": "d", "host": "st"}], exports=[{"volume": "d", "host": "st", "client": "a"}])
    desk = cloud(sw=merged(*(binding(f"p{n}", f"10.0.0.{n}") for n in (2, 3, 4))), st=volume, dark=False)
    assert (leftovers(desk), leftovers(desk, hosts=["st"])) == (["10.0.0.2", "10.0.0.3"], ["d"])


def test_a_proof_of_absence_outlasts_an_unrelated_agent():
    desk = cloud(merged(listed("v", "a", ip=IP), listed("w", "a")), a=vm("w", "a"), dark=False)
    proven = desk.world.state.index
    desk.cut("far")
    desk.report("a", removed=vm("w", "a"), why="deleted")
    forget(desk)
    desk.restart()
    assert changes(desk) == changes(desk, "port") == {"gone": 1, "unknown": 1}
    found = [readings.read(desk.world, requests.Ref(kind="vm", id=name)) for name in "vw"]
    assert [(each.state, each.absent_index) for each in found] == [("unknown", proven), ("unknown", 0)]
    assert (address(desk), changes(desk, "ip")) == ("reserved", {"gone": 1})


def test_a_vm_that_a_trace_kept_unknown_was_never_proven_absent():
    desk = cloud(listed("v", "a", ip=IP), sw=binding(), dark=False)
    desk.cut("a")
    assert changes(desk) == changes(desk, "port") == {"unknown": 1}


def test_an_address_that_its_port_holds_on_an_unknown_network_is_not_offered():
    backup = merged(listed("v", "a", ip=IP), listed("deleted", "a", ip="10.0.0.6"))
    desk = cloud(backup, a=vm("v", "a", ip=IP, subnet="*"), subnet=PLAIN, dark=False)
    assert [item.title for item in queue.queue(desk.world)] == ["Reserved addresses that can be released: 1"]
    assert desk.decide(requests.Release(subnet="s", ips=[IP])).code == "still-held"
    act(desk, requests.Release())
    assert (address(desk), address(desk, "10.0.0.6")) == ("reserved", "absent")


def test_a_subnets_own_reach_gives_a_proof_while_another_rack_is_dark():
    near = PLAIN | {"racks": "r1"}
    desk = cloud(listed("v", "a", ip=IP), a=merged(vm("w", "a", ip="10.0.0.9"), rows(subnets=[near])), subnet=near)
    assert address(desk) == "reserved"
    desk.cut("b")
    assert (address(desk), changes(desk, "ip")) == (UNKNOWN, {"created": 1, "gone": 1})


def test_subnets_are_proven_a_few_at_each_entry(monkeypatch):
    monkeypatch.setattr(proving, "SUBNETS_PER_ENTRY", 2)
    near = [PLAIN | {"subnet": f"s{n}", "network": f"n{n}", "racks": "r1"} for n in range(4)]
    desk = cloud(a=rows(subnets=near))
    proven = [sorted(desk.world.proofs.subnets)]
    desk.roll_call()
    assert [*proven, sorted(desk.world.proofs.subnets)] == [["s0"], ["s0", "s1", "s2", "s3"]]


def test_a_proof_lapses_if_it_left_a_host_out():
    desk = cloud(listed("v", "a"), dark=False)
    desk.report("sw", rows(links=[{"host": "sw", "peer": "overlooked"}]))
    assert changes(desk) == {"unknown": 1}
    act(desk, requests.Attest(hosts=["overlooked"]))
    assert changes(desk) == {"unknown": 1}


def test_an_explanation_says_when_it_rests_on_the_operators_word():
    desk = cloud(listed("v", "a"), subnet=PLAIN)
    act(desk, ATTEST)
    assert "on an operator's word far is off" in because(desk, "ip", IP, "s")
    assert "only attested as off" in because(desk, "vm", "v")
    act(desk, RETIRE)
    assert "operator's word that far is gone for good" in because(desk, "vm", "v")


def test_what_an_unsure_vm_once_had_is_unknown_and_no_leftover():
    guest = {"vm": "v", "host": "a", "unsure": "port-ids attachments", "unsure_why": "A card has no id."}
    volume = rows(volumes=[{"volume": "d", "host": "st"}], exports=[{"volume": "d", "host": "st", "client": "a"}])
    backup = merged(listed("v", "a", ip=IP, volume="d"), listed("w", "a", ip="10.0.0.6"))
    desk = cloud(backup, a=rows(vms=[guest]), st=volume, dark=False)
    act(desk, requests.Release())
    assert {address(desk), desk.read("port", "v-port"), desk.read("attachment", "v", "d")} == {UNKNOWN}
    assert (address(desk, "10.0.0.6"), desk.read("port", "w-port")) == ("absent", "absent")
    assert (leftovers(desk), is_given_out(desk), desk.read("scope", "rack:r1")) == ([], False, "open")


def test_an_export_to_an_alias_is_in_use_and_waits_for_that_host():
    volume = rows(volumes=[{"volume": "d", "host": "st"}], exports=[{"volume": "d", "host": "st", "client": "c.lan"}])
    desk = cloud(listed("old", "a", volume="d"), st=volume, dark=False)
    desk.connect("c")
    desk.report("c", merged(rows(hosts=[host_row("c") | {"aliases": "c.lan"}]), vm("v", "c", volume="d")))
    desk.roll_call()
    assert (leftovers(desk), desk.read("attachment", "old", "d")) == ([], "absent")
    desk.cut("c")
    assert desk.read("attachment", "old", "d") == UNKNOWN


def test_no_plan_asks_of_a_host_what_it_cannot_do():
    desk = cloud(a=vm("v", "a", ip=IP), subnet=PLAIN, dark=False)
    desk.connect("c")
    desk.report("c", merged(rows(hosts=[host_row("c") | {"cannot": "unassign"}]), vm("w", "c", ip=IP)))
    ref = requests.Ref(kind="ip", id=IP, within="s")
    with pytest.raises(Refused) as refusal:
        plans.draft(desk.world, requests.Goal(goal="resolve", ref=ref, keep="v-port"))
    assert refusal.value.code == "cannot"
    assert plans.draft(desk.world, requests.Goal(goal="resolve", ref=ref, keep="w-port")).steps
    desk.run(11)
    (item,) = (item for item in queue.queue(desk.world) if item.cause == "conflict")
    offers = [" ".join(line.split()[7:-2]) for line in item.commands if "--keep" in line]
    assert offers == ["v-port --reversible", "w-port --reversible", "w-port"]


@pytest.mark.parametrize("heard", [False, True])
def test_what_retire_shows_is_then_lost_and_not_merely_gone(heard):
    backup = merged(listed("v", "far", ip=IP), listed("deleted", "a", ip="10.0.0.6"), listed("moved", "far"))
    desk = cloud(backup, a=vm("moved", "a"), subnet=PLAIN)
    if heard:
        desk.join("far", vm("v", "far", ip=IP), vm("born", "far"), vm("brief", "far"), rack="r2")
        desk.report("far", removed=vm("brief", "far"), why="deleted")
        desk.cut("far")
    shown = losses.losses(desk.world, losses.to_be_retired(desk.world, ["far"]), ["r1", "r2"])
    assert [each["vm"] for each in shown.vms] == ["born"] * heard + ["v"]
    assert (shown.racks, shown.unheard, shown.counts["port"], shown.counts["ip"]) == (["r2"], not heard, 1 + heard, 1)
    act(desk, RETIRE)
    forget(desk)
    assert (changes(desk), changes(desk, "ip")) == (
        {"changed": 1, "gone": 1, "lost": 1 + heard},
        {"gone": 1, "lost": 1},
    )
    assert losses.losses(desk.world, losses.retired(desk.world), ["r2"]) == shown
    lost = [d for d in diff.diff(desk.world, "", 9).differences[:4] if d.change == "lost"]
    hosts = {d.id: (d.before.get("host"), d.after.get("host")) for d in lost}
    assert hosts == ({"v": ("far", "far"), "born": (None, "far")} if heard else {"v": ("far", None)})


def test_the_backups_host_is_awaited_even_outside_the_reach():
    near = PLAIN | {"racks": "r1"}
    backup = merged(listed("v", "far", ip=IP), listed("deleted", "a", ip="10.0.0.6"))
    desk = cloud(backup, a=merged(vm("w", "a", ip="10.0.0.9"), rows(subnets=[near])), subnet=near)
    act(desk, requests.Release())
    assert (address(desk), address(desk, "10.0.0.6"), is_given_out(desk)) == (UNKNOWN, "absent", False)
    act(desk, RETIRE)
    assert address(desk) == "reserved"


def test_attesting_a_registrar_frees_none_of_its_reservations():
    far = PLAIN | {"registrar": "far"}
    desk = cloud(rows(ips=[{"subnet": "s", "ip": IP}]), subnet=far)
    act(desk, ATTEST, requests.Release())
    assert (address(desk), changes(desk, "ip")) == (UNKNOWN, {"unknown": 1})


def test_a_volume_that_is_attached_under_another_id_is_not_absent():
    attached = vm("v", "a") | rows(attachments=[{"volume": "d", "vm": "v", "host": "a", "backend_id": "image"}])
    desk = cloud(rows(volumes=[{"volume": name, "host": "st"} for name in "de"]), a=attached, dark=False)
    assert (desk.read("volume", "d"), changes(desk, "volume")) == (UNKNOWN, {"gone": 1, "unknown": 1})
