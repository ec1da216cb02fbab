"""Each rule that carries a promise has an incident here, which passes with the rule and breaks a promise without."""

import pytest
from msgspec.structs import replace

from rollcall.model import requests
from rollcall.model.protocol import agent as wire
from rollcall.replica.facts.entries import CallRound
from rollcall.replica.log.core.waiting import OVERRIDE
from tests.log.fakes import FakeFolder
from tests.sim.agents import Zombie
from tests.sim.chaos import command, roll_back
from tests.sim.estates import guest
from tests.sim.mutations import MUTATIONS, without
from tests.sim.owed import Violation
from tests.sim.stage import acts, cloud, is_stopped, rebuilt, refusal, shift
from tests.sim.truth import rows, vm_rows

INCIDENTS = {}
ROLL_CALL = requests.RollCall()


def incident(rule, promise):
    def register(function):
        INCIDENTS[rule] = (function, promise)
        return function

    return register


@incident("baseline-after-grant", "freshness")
def a_vm_is_born_unnoticed_just_before_a_new_session():
    sim = rebuilt()
    agent = sim.agents["hv1"]
    agent.scan_s, agent.core.machine_changed = 0.5, lambda now: None
    sim.plane.create(guest("late", "hv1"))
    agent.ends[0].other.send(wire.Reset())
    sim.clock.run(2)
    assert sim.read("vm", "late") == "live hv1"


@incident("difference-names-its-base", "freshness")
def an_agent_is_told_that_the_store_holds_a_report_that_was_lost():
    """No fault of a machine or network does this. The rule is there for a fault in a gateway or an agent."""
    sim = rebuilt()
    agent, lost, misled = sim.agents["hv1"], [], []
    agent.intercept = lambda message: lost.append(message) if isinstance(message, wire.Report) else message
    sim.plane.create(guest("v", "hv1"))
    sim.wait("its report", lambda: lost)

    def hear(end, message, truly=agent.hear):
        if isinstance(message, wire.Welcome) and not misled:
            misled.append(message := replace(message, digest=lost[0].digest))
        truly(end, message)

    agent.intercept, agent.hear = lambda message: message, hear
    agent.ends[0].other.send(wire.Reset())
    sim.clock.run(3)
    assert misled and sim.read("vm", "v") == "live hv1"


@incident("only-a-whole-scan", "regression")
def a_probe_fails():
    sim = rebuilt([guest("v", "hv1")])
    sim.agents["hv1"].probe = "fails"
    sim.clock.run(3)
    assert sim.read("vm", "v") == "unknown unreachable"


@incident("gateway-lease", "progress")
def the_gateways_die_in_silence():
    sim = rebuilt([guest("v", "hv1")])
    for gateway in sim.gateways:
        gateway.kill(silently=True)
    sim.wait("its agents to be unreachable", lambda: sim.read("vm", "v") == "unknown unreachable", 10, step=0.5)


@incident("agent-lease", "lease")
def a_paused_agent_wakes_to_a_command_from_an_expired_gateway():
    sim = rebuilt()
    sim.clock.run(2)
    agent = sim.agents["st1"]
    agent.paused_until = sim.clock.now + 9
    command(agent, wire.Order("o", "export", "v1", rows(exports=[{"volume": "v1", "host": "st1", "client": "hv1"}])))
    for gateway in sim.gateways:
        gateway.paused_until = sim.clock.now + 12
    sim.clock.run(11)
    assert [each.reason for each in agent.judged] == ["no-lease"]


@incident("reads-honour-an-expiry", "freshness")
def every_disk_hangs_and_the_gateways_die():
    sim = rebuilt([guest("v", "hv1")])
    for replica in sim.replicas:
        replica.disk_seconds = 10**6
    sim.clock.run(4)
    assert sim.read("vm", "v") == "live hv1"
    for gateway in sim.gateways:
        gateway.kill(silently=True)
    sim.clock.run(7)
    no_read_says_live(sim, 10)


@incident("reads-honour-a-warning", "freshness")
def every_disk_hangs_and_a_vm_is_deleted():
    sim = rebuilt([guest("v", "hv1")])
    for replica in sim.replicas:
        replica.disk_seconds = 10**6
    sim.plane.delete("v", sim.agents["hv1"].box)
    sim.clock.run(7)
    no_read_says_live(sim, 10)


@incident("warnings-pass-the-bulk", "freshness")
def no_batch_gets_through_while_renewals_do():
    sim = rebuilt([guest("v", "hv1"), guest("w", "hv2")])
    sessions = {host: agent.core.lines[0].session for host, agent in sim.agents.items()}
    for replica in sim.replicas:
        replica.bulk_stalled_until = sim.clock.now + 20
    sim.plane.delete("v", sim.agents["hv1"].box)
    sim.clock.run(7)
    no_read_says_live(sim, 10)
    assert (sim.read("vm", "v"), sim.read("vm", "w")) == ("unknown unreachable", "live hv2")
    sim.clock.run(8)
    assert sim.read("vm", "v") == "absent"
    assert all(agent.core.lines[0].session is sessions[host] for host, agent in sim.agents.items())


def no_read_says_live(sim, seconds):
    """The simulator's own check of freshness excuses a log that commits nothing."""
    readings = []
    for _ in range(seconds * 2):
        sim.clients.look(lambda reader: readings.append(reader.get(requests.Ref(kind="vm", id="v"))))
        sim.clock.run(0.5)
    if any(reading.state == "live" for reading in readings):
        raise Violation("freshness", "a read vouches for a host whose news cannot be logged")


@incident("lease-needs-a-quorum", "lease")
def a_gateway_can_reach_only_a_leader_that_has_been_replaced():
    sim = rebuilt()
    old, gateway = sim.leader(), sim.gateways[0]
    others = [replica.name for replica in sim.replicas if replica is not old]
    sim.network.isolate(gateway.name, others)
    sim.wait("it to use the leader", lambda: gateway.uplinks and gateway.uplinks[0].other.owner is old.store)
    sim.clock.run(1.5)
    old.node.raft.leading.has_quorum = lambda: True  # Its clock is slow, say.
    sim.network.isolate(old.name, others)
    outlasts_its_expiry(sim, gateway)


@incident("lease-waits-for-the-feed", "lease")
def a_gateway_renews_after_its_expiry_while_no_store_can_tell_it():
    sim = rebuilt()
    gateway = sim.gateways[0]
    sim.clock.run(7)
    for replica in sim.replicas:
        replica.store_stalled_until = sim.clock.now + 10**6
    for replica in sim.replicas:  # As if the leader's clock had jumped, and it had ended every lease early.
        if leading := replica.node.raft.leading:
            for lease in leading.leases._held.values():
                lease.until = 0
    sim.clock.run(7)
    if gateway.core.uplink.lease_until > gateway.steady:
        raise Violation("lease", "a gateway holds a lease that the log has ended")


def outlasts_its_expiry(sim, gateway):
    name = gateway.core.uplink.id
    sim.wait("its expiry", lambda: name in sim.promises.answers.expired_gateways())
    if gateway.core.uplink.id == name and gateway.core.uplink.lease_until > gateway.steady:
        raise Violation("lease", "a gateway holds a lease that the log has ended")


@incident("renewals-advance-the-position", "continuity")
def an_idle_store_is_restored_from_a_copy_of_some_seconds_ago():
    sim = rebuilt()
    sim.clock.run(10)
    copy = ([replica.folder.copy() for replica in sim.replicas], sim.clock.now, sim.world.state.index)
    sim.clock.run(4)
    roll_back(sim, *copy)
    if sim.provision(host="hv1").outcome == "created":
        raise Violation("continuity", "an agent obeys a copy that is older than its last renewal")


@incident("apply-only-what-is-released", "linearizable")
def the_leader_holds_entries_back_for_two_stores_while_the_third_is_idle():
    sim = rebuilt()
    idle, *busy = sim.replicas
    for replica in busy:
        replica.store_stalled_until = sim.clock.now + 2
    for _ in range(18):
        idle.store.node.propose(CallRound(["hv1"]), idle.store.wall)
        sim.clock.run(0.1)
        sim.clients.look(lambda reader: None, idle.store)
    if sim.promises.acknowledged > sim.leader().node.member.released:
        raise Violation("linearizable", "a read has shown more than the next read's index would cover")
    sim.recover()


@incident("windows-overlap", "absence")
def b_is_read_before_a_move_and_a_after_it():
    sim = rebuilt([guest("v", "hv1")], dark=["hv1"])
    sim.agents["hv2"].slow_s = 2.5
    shift(sim, "v", "hv1", "hv2", "migrated")
    sim.agents["hv1"].kill()
    sim.agents["hv1"].lose_events()
    sim.network.heal()
    sim.agents["hv1"].start()
    sim.clock.run(2)  # Everyone has answered a call, but hv2's was earlier than hv1's baseline.
    assert sim.read("vm", "v") == "unknown unconfirmed"
    sim.recover()


@incident("everyone-reachable", "absence")
def a_vm_has_moved_to_a_dark_host_since_the_backup():
    sim = rebuilt([guest("v", "hv3")], [guest("v", "hv1")], dark=["hv3"])
    assert sim.read("vm", "v") == "unknown unconfirmed"


@incident("round-after-last-mention", "absence")
def a_vm_moves_and_its_old_host_cannot_say_why_it_left():
    sim = rebuilt([guest("v", "hv1")])
    sim.agents["hv2"].slow_s = 2
    shift(sim, "v", "hv1", "hv2", "")
    sim.clock.run(1)
    assert sim.read("vm", "v") == "unknown unconfirmed"
    sim.recover()


@incident("address-needs-proof", "double")
def a_dark_host_holds_an_address_that_no_record_names():
    sim = rebuilt([guest("v", "hv3", "flat", "10.0.0.2")], dark=["hv3"])
    assert refusal(sim, ip="10.0.0.2") == "subnet-blocked"


@incident("bind-first", "binding")
def a_sealed_subnet_has_a_registrar():
    sim = rebuilt()
    sim.decide(requests.Seal(subnets=["wide"]))
    assert sim.provision(subnet="wide").proof == "sealed"
    assert acts(sim) == {"bind": 1, "create": 1}


@incident("witnesses-first", "absence")
def a_slow_host_uses_an_address_that_its_registrar_never_held():
    sim = cloud([vm_rows("v", "hv3", "wide", "10.0.0.2")])
    sim.agents["hv3"].slow_s = 1
    sim.operator.rebuild(sim.backup)
    assert refusal(sim, subnet="wide", ip="10.0.0.2") == "ip-taken"


@incident("registrar-is-checked", "absence")
def two_hosts_bypass_the_registrar_and_one_is_dark():
    sim = rebuilt([vm_rows("v", "hv1", "wide", "10.0.0.2"), vm_rows("w", "hv3", "wide", "10.0.0.3")], dark=["hv3"])
    assert refusal(sim, subnet="wide", ip="10.0.0.3") == "subnet-blocked"


@incident("reach-is-checked", "absence")
def two_hosts_use_a_subnet_from_outside_its_reach_and_one_is_dark():
    sim = cloud([guest("v", "hv1", "near", "10.0.0.2"), guest("w", "hv2", "near", "10.0.0.3")], dark=["hv2"])
    sim.promises.owed.excused.add(
        hidden := ("ips", ("near", "10.0.0.3"))
    )  # A reach is believed until v contradicts it.
    sim.rebuild().promises.owed.excused.remove(hidden)
    assert refusal(sim, subnet="near", ip="10.0.0.3") == "subnet-blocked"


@incident("fsync-generation", "epoch")
def an_agents_disk_is_slow():
    sim = cloud()
    sim.agents["hv1"].disk_s = 1
    sim.rebuild()  # A process's first session has a second guard, so only a later generation shows this one's lack.
    sim.operator.epoch(advance=True)
    sim.clock.run(5)


@incident("finish-older-commands", "epoch")
def the_old_controllers_create_is_under_way_when_the_rebuild_begins():
    sim = cloud()
    agent = sim.agents["hv1"]
    agent.act_s = 4
    agent.haunt(Zombie(sim, agent, restored=False), 0.2)
    sim.wait("the create to begin", lambda: acts(sim))
    sim.rebuild().clock.run(4)
    assert sim.read("vm", agent.box.table("vms")[0][0]) == "live hv1"


@incident("continuity", "continuity")
def the_whole_store_is_restored_from_an_old_copy():
    sim = rebuilt()
    copy = ([replica.folder.copy() for replica in sim.replicas], sim.clock.now, sim.world.state.index)
    assert sim.provision(host="hv1").outcome == "created"
    roll_back(sim, *copy)
    assert is_stopped(sim, host="hv1")
    assert "rollcall epoch advance" in sim.provision().problem.next_step
    sim.recover()


@incident("approval", "approval")
def the_controller_deletes_without_asking():
    sim = rebuilt([guest("v", "hv1")])
    agent = sim.agents["hv1"]
    command(agent, wire.Order("o", "delete", "v", agent.box.vm("v")))
    sim.clock.run(1)
    assert [each.reason.partition(":")[0] for each in agent.judged] == ["not-approved"]


@incident("fsync-before-ack", "durability")
def every_disk_is_full_when_the_power_fails():
    sim = rebuilt()
    for replica in sim.replicas:
        replica.folder.full = True
    for _ in range(5):
        sim.operator.decide(ROLL_CALL)
    sim.clock.run(0.15)
    for replica in sim.replicas:
        replica.kill(power_loss=True)
    sim.recover()


@incident("majority", "durability")
def the_leader_is_cut_off_and_goes_on_taking_writes():
    sim = rebuilt()
    sim.network.isolate(sim.leader().name, range(3))
    for _ in range(12):
        sim.operator.decide(ROLL_CALL)
        sim.clock.run(0.3)
    sim.recover()


@incident("linearizable-reads", "linearizable")
def a_replica_that_is_cut_off_is_asked():
    sim = rebuilt()
    follower = next(replica for replica in sim.replicas if replica is not sim.leader())
    sim.network.isolate(follower.name, range(3))
    sim.decide(ROLL_CALL)
    answers = []
    sim.clients.look(answers.append, follower.store)
    sim.clock.run(3)
    assert not answers


@incident("rejoin", "durability")
def a_and_b_acknowledge_then_a_is_down_and_b_has_lost_its_disk():
    sim = rebuilt()
    a = sim.leader()
    b, c = (replica for replica in sim.replicas if replica is not a)
    copy = b.folder.copy()
    sim.network.isolate(c.name, range(3))
    sim.decide(requests.Seal(subnets=["flat"]))
    for folder in (copy, FakeFolder()):
        for replica in (a, b):
            if replica.node:
                replica.kill()
        sim.network.heal()
        b.folder = folder
        b.start()
        sim.clock.run(5)
        assert all(OVERRIDE in each.store.node.status.waiting_for for each in (b, c))
    sim.recover()
    assert "flat" in sim.world.state.operator.sealed


@incident("reservation-stays", "refusal")
def a_hypervisor_creates_the_vm_and_dies_before_it_can_say_so():
    sim = rebuilt()
    agent = sim.agents["hv1"]
    agent.intercept = lambda message: None if getattr(message, "outcomes", None) else message
    request = sim.clients.provision("v", host="hv1", subnet="wide", ip="10.0.0.9")
    sim.wait("the VM to exist", lambda: agent.box.vm("v"))
    agent.kill()
    sim.clock.run(20)
    assert request.request not in sim.clients.answers
    assert refusal(sim, subnet="wide", ip="10.0.0.9") == "ip-taken"
    agent.intercept = lambda message: message
    sim.recover()
    assert sim.clients.answers[request.request].outcome == "created"


@pytest.mark.parametrize("rule", MUTATIONS)
def test_the_promise_holds_with_the_rule(rule):
    INCIDENTS[rule][0]()


@pytest.mark.parametrize("rule", MUTATIONS)
def test_the_promise_breaks_without_the_rule(rule):
    play, promise = INCIDENTS[rule]
    with without(rule), pytest.raises(Violation) as caught:
        play()
    assert caught.value.promise == promise, caught.value
