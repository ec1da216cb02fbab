"""Incidents from other systems in which the records and the data plane disagreed."""

import pytest

from rollcall.backup import read_backup
from rollcall.model import blocks, requests
from rollcall.model.machine import Change
from tests.sim.estates import guest
from tests.sim.reader import Reader
from tests.sim.stage import acts, rebuilt, refusal, shift
from tests.sim.truth import placed, rows, vm_rows


def fill(sim, subnet):
    """Ask for any free address until there is none."""
    given = []
    while (answer := sim.provision(subnet=subnet, vcpus=1, ram_mb=1)).outcome == "created":
        given.append(answer.ip)
    assert answer.problem.code == "subnet-full"
    return given


def claims(sim, kind, id):
    explained = sim.ask(lambda reader: reader.describe(kind, id))
    return sorted((claim.source, claim.fields.get("vm", "")) for claim in explained.claims if claim.current)


def carry_out(sim, goal):
    sim.operator.plan(goal)
    sim.wait("the plan", lambda: [plan for plan in sim.reader().plans() if plan.state == "done"])
    sim.clock.run(2)


def test_calico_an_address_that_the_backup_gives_to_a_dead_port_stays_with_the_live_one():
    sim = rebuilt([guest("b", "hv2", "flat", "10.0.0.5")], [guest("a", "hv1", "flat", "10.0.0.5")])
    assert sim.read("ip", "10.0.0.5", "flat") == "live hv2"
    assert sim.ask(lambda reader: reader.read(("ips", ("flat", "10.0.0.5"))).fields["port"]) == "b-port"
    assert sim.read("port", "a-port") == "absent"
    sim.decide(sim.operator.release("flat"))
    assert refusal(sim, ip="10.0.0.5") == "ip-taken"
    given = fill(sim, "flat")
    assert len(set(given)) == 13 and "10.0.0.5" not in given


def test_kubernetes_a_vm_newer_than_the_backup_is_adopted_and_counts_before_anything_is_placed_beside_it():
    sim = rebuilt([guest("newer", "hv3", vcpus=7)], dark=["hv3"])
    request = sim.clients.provision(host="hv3", subnet="wide")
    sim.network.heal()
    answer = sim.wait("an answer", lambda: sim.clients.answers.get(request.request))
    assert answer.outcome == "refused"
    sim.recover()
    assert sim.read("vm", "newer") == "live hv3"
    assert refusal(sim, host="hv3", vcpus=2, ram_mb=1) == refusal(sim, host="hv3", vcpus=1, ram_mb=2048) == "no-room"


def test_nomad_with_an_empty_store_and_no_backup_everything_is_adopted_and_nothing_is_stopped():
    sim = rebuilt([guest(f"v{n}", f"hv{n}", "wide", f"10.0.0.{n}", f"v{n}") for n in (1, 2, 3)], backup=None)
    sim.clock.run(15)
    assert all(sim.read("vm", f"v{n}") == f"live hv{n}" for n in (1, 2, 3))
    assert sim.read("scope", "cloud") == "open"
    sim.decide(sim.operator.roster())
    assert not sim.ask(sim.recovery.discrepancies)
    assert not acts(sim) and not any(agent.judged for agent in sim.agents.values())


def test_contiv_no_request_gets_an_address_that_a_dark_rack_took_after_the_backup():
    hidden = [guest("a", "hv3", "wide", "10.0.0.7"), guest("b", "hv3", "flat", "10.0.0.7")]
    sim = rebuilt(hidden, dark=["hv3", "sw2"])
    assert refusal(sim, subnet="flat") == "subnet-blocked"
    given = fill(sim, "wide")
    assert len(set(given)) == 13 and "10.0.0.7" not in given


@pytest.mark.parametrize("probe", ["fails", "hangs", "empty"])
def test_opennebula_a_bad_probe_makes_its_vms_unknown_and_other_hosts_carry_on(probe):
    sim = rebuilt([guest("v", "hv1", "wide", "10.0.0.5"), guest("other", "hv2")])
    sim.agents["hv1"].probe = probe
    sim.clock.run(8)
    assert sim.read("vm", "v") == sim.read("ip", "10.0.0.5", "wide") == "unknown unreachable"
    assert refusal(sim, subnet="wide", ip="10.0.0.5") == "ip-taken"
    assert sim.read("vm", "other") == "live hv2"
    assert sim.provision(subnet="wide").host in ("hv2", "hv3")
    sim.recover()


@pytest.mark.parametrize("why", ["migrated", ""])
@pytest.mark.parametrize("late", ["hv1", "hv2"])
def test_cloudstack_gone_from_a_and_running_on_b_give_the_same_result_in_either_order(late, why):
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.5")])
    sim.agents[late].slow_s = 1.5
    shift(sim, "v", "hv1", "hv2", why)
    sim.clock.run(0.7)
    assert sim.read("vm", "v").startswith("unknown")
    sim.clock.run(4)  # Every state on the way is audited: none may say absent.
    assert sim.read("vm", "v") == sim.read("ip", "10.0.0.5", "flat") == "live hv2"


def test_cloudstack_b_is_read_before_the_move_and_a_after_it_and_the_vm_is_never_absent():
    vm = guest("v", "hv1")
    sim = rebuilt([vm], [vm], dark=["hv1"])
    sim.agents["hv1"].kill()
    sim.agents["hv2"].slow_s = 2.5
    shift(sim, "v", "hv1", "hv2", "")
    sim.agents["hv1"].lose_events()
    sim.network.heal()
    sim.agents["hv1"].start()
    sim.clock.run(1.5)
    assert (sim.read("host", "hv1"), sim.read("vm", "v")) == ("live hv1", "unknown unconfirmed")
    sim.clock.run(4)
    assert sim.read("vm", "v") == "live hv2"


@pytest.mark.parametrize(("dark", "reads"), [([], "live hv3"), (["hv3"], "unknown unconfirmed")])
def test_nova_the_backup_says_a_but_the_vm_runs_on_b_and_nothing_can_start_it_on_a(dark, reads):
    sim = rebuilt([guest("v", "hv3")], [guest("v", "hv1")], dark=dark)
    assert sim.read("vm", "v") == reads
    assert refusal(sim, "v", host="hv1", subnet="wide") == "vm-exists"
    assert not acts(sim)


def test_cloudstack_a_vm_on_two_hosts_keeps_both_claims_and_neither_is_stopped_without_approval():
    sim = rebuilt([guest("v", host, volume="v1") for host in ("hv1", "hv2")])
    sim.clock.run(30)
    assert sim.read("vm", "v") == sim.read("volume", "v1") == "unknown conflict"
    assert claims(sim, "vm", "v") == [("agent:hv1", "v"), ("agent:hv2", "v")]
    assert refusal(sim, volume="v1") == "volume-unknown"
    assert [item.cause for item in sim.ask(Reader.queue)] == ["conflict"]
    assert not acts(sim)
    carry_out(sim, requests.Goal(goal="resolve", ref=requests.Ref(kind="vm", id="v"), keep="hv2"))
    assert sim.read("vm", "v") == "live hv2"
    assert acts(sim) == {"stop": 1, "delete": 1, "unexport": 1}


def test_nova_the_backups_unfinished_deletes_and_evacuations_are_not_replayed_or_shown_as_pending(tmp_path):
    work = {"a": "deleting,", "b": "rebuilding,hv2"}
    lines = [f"{vm},hv1,running,kept,{task}\n" for vm, task in work.items()]
    (tmp_path / "vms.csv").write_text("".join(["vm,host,power,label,task_state,evacuate_to\n", *lines]))
    sim = rebuilt([guest(vm, "hv1") for vm in work], [blocks.decode(read_backup([tmp_path]).blocks)])
    sim.clock.run(30)
    assert not any(agent.judged for agent in sim.agents.values())
    assert not sim.reader().status().provisioning and not sim.reader().plans() and not sim.ask(Reader.queue)
    for vm in work:
        reading = sim.ask(lambda reader, vm=vm: reader.describe("vm", vm)).reading
        assert (reading.state, reading.fields["power"], reading.fields["label"]) == ("live", "running", "kept")
        assert not {"task_state", "evacuate_to"} & set(reading.fields)


def test_fleet_cloned_machines_are_flagged_and_neither_erases_the_other():
    sim = rebuilt([guest("first", "hv1")])
    sim.clone("hv1", vm_rows("second", "hv1"))
    sim.clock.run(15)
    assert sim.ask(Reader.hosts)["hv1"].status == "clone"
    for vm in ("first", "second"):
        assert (sim.read("vm", vm), claims(sim, "vm", vm)) == ("unknown conflict", [("agent:hv1", vm)])
    assert refusal(sim, host="hv1", subnet="wide") == "host-cloned"


@pytest.mark.parametrize("silently", [False, True])
def test_fleet_a_plain_restart_is_not_flagged(silently):
    sim = rebuilt([guest("v", "hv1")])
    sim.agents["hv1"].kill(silently)
    sim.agents["hv1"].start()
    sim.clock.run(8)  # Every state on the way is audited: none may have two sources.
    assert sim.ask(Reader.hosts)["hv1"].status == "covered"
    assert sim.read("vm", "v") == "live hv1"


@pytest.mark.parametrize("exported", [True, False])
def test_nova_a_volume_that_the_backup_calls_free_but_a_host_has_attached_is_refused(exported):
    sim = rebuilt([(guest if exported else vm_rows)("v", "hv1", volume="v1")], [guest("v", "hv1")])
    sim.decide(sim.operator.release())
    assert refusal(sim, volume="v1") == "volume-taken"
    assert not acts(sim)


def test_nova_two_vms_on_one_host_share_a_volume_and_detaching_one_leaves_the_others_export():
    sim = rebuilt([guest(vm, "hv1", volume="shared") for vm in ("a", "b")])
    assert (sim.read("volume", "shared"), sim.read("scope", "cloud")) == ("live st1", "complete")
    carry_out(sim, requests.Goal(goal="detach", ref=requests.Ref(kind="attachment", id="a", within="shared")))
    assert [sim.read("attachment", vm, "shared") for vm in ("a", "b")] == ["absent", "live hv1"]
    assert acts(sim) == {"detach": 1}
    assert [row[:3] for row in sim.truth.boxes["st1"].table("exports")] == [("shared", "st1", "hv1")]


def test_neutron_a_virtual_address_is_no_conflict_and_an_allowed_range_claims_nothing():
    vip = {"subnet": "wide", "ip": "10.0.0.5"}
    users = [vip | {"port": f"{vm}-port", "host": host, "shared": True} for vm, host in (("a", "hv1"), ("b", "hv2"))]
    owner = rows(ports=[{"port": "owner", "host": ""}], ips=[vip | {"port": "owner"}])
    router = rows(ports=[{"port": "router", "host": "hv3", "allowed_address_pairs": "0.0.0.0/1"}])
    binding = vip | {"port": "owner", "host": "sw1"}
    sim = rebuilt([guest("a", "hv1"), guest("b", "hv2"), rows(ips=[*users, binding]), router], [owner])
    assert sim.read("ip", "10.0.0.5", "wide").startswith("live")
    assert sim.read("scope", "subnet:wide") == "complete"
    for vm, host in (("a", "hv1"), ("b", "hv2")):
        box = sim.truth.boxes[host]
        sim.truth.change(box, Change(removed=box.vm(vm), why="deleted"), vm)
    sim.clock.run(3)
    sim.decide(sim.operator.release())
    assert sim.read("ip", "10.0.0.5", "wide") == "reserved sw1"
    assert set(fill(sim, "wide")) == {f"10.0.0.{n}" for n in range(1, 15)} - {"10.0.0.5"}


def test_neutron_two_networks_use_one_address_and_acting_on_one_leaves_the_other_alone():
    sim = rebuilt([guest("a", "hv1", "flat", "10.0.0.5"), guest("b", "hv1", "wide", "10.0.0.5")])
    assert sim.read("scope", "cloud") == "complete"
    carry_out(sim, requests.Goal(goal="delete", ref=requests.Ref(kind="vm", id="a")))
    sim.decide(sim.operator.release("flat"))
    assert sim.provision(subnet="flat", ip="10.0.0.5").outcome == "created"
    assert sim.read("ip", "10.0.0.5", "wide") == sim.read("vm", "b") == "live hv1"
    assert refusal(sim, subnet="wide", ip="10.0.0.5") == "ip-taken"


def test_cloudstack_a_stopped_vm_keeps_its_addresses_and_volumes():
    sim = rebuilt([guest("v", "hv1", "flat", "10.0.0.5", "v1")])
    box = sim.truth.boxes["hv1"]
    sim.truth.change(box, Change({"vms": box.table("vms")}, {"vms": placed(box.vm("v"), "hv1", "stopped")["vms"]}))
    sim.clock.run(3)
    sim.decide(sim.operator.release())
    assert sim.read("vm", "v") == sim.read("ip", "10.0.0.5", "flat") == sim.read("attachment", "v", "v1") == "live hv1"
    assert (refusal(sim, ip="10.0.0.5"), refusal(sim, volume="v1")) == ("ip-taken", "volume-taken")
