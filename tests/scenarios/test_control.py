"""Incidents from other systems in which the control plane itself was the danger: old, mistaken or overloaded."""

from collections import Counter
from itertools import pairwise
from unittest.mock import Mock

import msgspec
import pytest

from rollcall.agent.core import inventory, session
from rollcall.common.net.link import Link, frame
from rollcall.gateway.core import slots
from rollcall.model import blocks
from rollcall.model.protocol import agent as wire
from rollcall.replica.queries import status
from tests.sim.agents import OLD_MEMORY, Zombie
from tests.sim.chaos import command, roll_back
from tests.sim.estates import guest
from tests.sim.stage import acts, cloud
from tests.sim.truth import flat, vm_rows


def reasons(agent):
    return Counter(each.reason.partition(":")[0] for each in agent.judged)


def reported(sim):
    return sum(bool(source.last_report) for source in sim.world.state.fleet.sources.values())


def record_reports(sim, then):
    for agent in sim.agents.values():
        agent.intercept = lambda message, agent=agent: (
            (isinstance(message, wire.Report) and then(agent, message)) or message
        )


@pytest.mark.parametrize(("remembered", "decisions"), [(12, 0), (5000, 1)])
def test_kube_ovn_a_dark_host_returns_with_a_higher_epoch_and_is_fenced_with_no_repair_of_its_own(
    remembered, decisions
):
    """The agents remember 9 and the backup says 7. Above even the new generation, it takes one `epoch advance`."""
    sim = cloud([guest("v", "hv3")], dark=["hv3"])
    late = sim.agents["hv3"]
    late.kill()
    late.swap_disk(msgspec.structs.replace(OLD_MEMORY, generation=remembered))
    late.start()
    sim.rebuild().network.heal()
    sim.clock.run(8)
    for _ in range(decisions):
        assert sim.read("vm", "v") == "unknown unconfirmed"
        sim.operator.epoch(advance=True)
        sim.clock.run(3)
    generation = sim.world.state.epoch.generation
    assert generation > remembered and {agent.disk.generation for agent in sim.agents.values()} == {generation}
    assert (sim.read("vm", "v"), sim.read("scope", "cloud")) == ("live hv3", "complete")
    late.haunt(Zombie(sim, late, restored=False), 1)
    sim.clock.run(2)
    assert reasons(late) == {"older-generation": 2}


def test_ceph_a_second_rebuild_from_the_same_backup_fences_the_first():
    sim = cloud([guest("v", "hv1")], [guest("v", "hv1")])
    blank = [type(replica)(sim, replica.number, 3, replica.tuning).folder for replica in sim.replicas]
    sim.rebuild()
    agent, first = sim.agents["hv1"], sim.world.state
    made = sim.provision("between", host="hv1")
    position = agent.core.fence.memory.position
    roll_back(sim, blank, sim.clock.now, 0)
    sim.operator.ordered = False
    sim.rebuild().recover()
    second = sim.world.state
    assert second.store != first.store and second.epoch.generation > first.epoch.generation
    assert sim.read("ip", made.ip, "flat") == "live hv1"

    sent, agent.judged = [], []
    agent.intercept = lambda message: sent.append(message) or message
    line, order = agent.core.lines[0], wire.Order("o", "create", "x", vm_rows("x", "hv1"))
    agent.ends[0].other.send(wire.Command(line.session.number, first.epoch.generation, 99, position, order))
    agent.ends[0].other.send(wire.Welcome(line.attempt, 10**6, first.epoch.signed, 99, position.nonce, position, b""))
    sim.clock.run(0.1)
    assert reasons(agent) == {"older-generation": 1}
    assert [message.code for message in sent if isinstance(message, wire.Declined)] == ["older-generation"]


def test_a_hosters_controller_asks_to_delete_1200_live_vms_and_agents_refuse_each():
    sim = cloud([vm_rows(f"v{n}", f"hv{n % 3 + 1}", vcpus=0) for n in range(1200)])
    sim.thorough = False
    sim.rebuild()
    before = {host: box.rows() for host, box in sim.truth.boxes.items()}
    for agent in sim.agents.values():
        for row in agent.box.table("vms"):
            command(agent, wire.Order(f"bug-{row[0]}", "delete", row[0], {"vms": [row]}))
    sim.clock.run(5)
    assert sum(map(reasons, sim.agents.values()), Counter()) == {"not-approved": 1200}
    assert not acts(sim) and before == {host: box.rows() for host, box in sim.truth.boxes.items()}
    assert sum(record.count for record in sim.world.state.audit.refusals if record.kind == "refused-command") == 1200


def test_aws_under_several_times_its_capacity_finished_hosts_keep_rising_and_retries_do_not_pile_up(monkeypatch):
    """Each gateway can hold one report at a time, and the disks are slow, so the storm outlasts every timeout."""
    monkeypatch.setattr(session, "SLOT_BYTES", 0)
    monkeypatch.setattr(slots, "BUDGET_BYTES", 2)
    sim = cloud([guest(f"v{n}", f"hv{n}") for n in range(1, 91)], hypervisors=90)
    sim.thorough, sent = False, Counter()
    for replica in sim.replicas:
        replica.disk_seconds = 0.4
    record_reports(sim, lambda agent, report: sent.update([agent.host]))
    term = sim.world.state.term
    sim.operator.rebuild(sim.backup)
    sim.wait("the first report", lambda: reported(sim))
    finished = [0]
    while finished[-1] < len(sim.agents) and len(finished) < 40:
        sim.clock.run(wire.REDIAL_AFTER_S)
        finished.append(reported(sim))
    assert len(finished) > 5 and all(earlier < later for earlier, later in pairwise(finished))
    assert sent == dict.fromkeys(sim.agents, 1)
    assert sim.world.state.term == term


@pytest.mark.parametrize("replicas", [3, 5])
def test_kubernetes_a_store_killed_again_and_again_in_mid_storm_gets_no_saved_report_twice(replicas, monkeypatch):
    monkeypatch.setattr(session, "SLOT_BYTES", 0)
    monkeypatch.setattr(slots, "BUDGET_BYTES", 2)
    sim = cloud([guest(f"v{n}", f"hv{n}") for n in range(1, 31)], hypervisors=30, replicas=replicas)
    sim.thorough, resent, kills = False, [], 0

    def compare(agent, report):
        world = sim.world if any(replica.store for replica in sim.replicas) else None
        if world and (source := world.topology.agent(agent.host)) and report.session == source.session:
            resent.extend(flat(blocks.decode(report.added)) & flat(world.claims.rows_of(source)))

    record_reports(sim, compare)
    sim.operator.rebuild(sim.backup)
    while (saved := reported(sim)) < len(sim.agents) - 5:
        sim.wait("more reports", lambda saved=saved: reported(sim) >= saved + 3 and sim.leader(), step=0.002)
        kills, victims = kills + 1, sim.replicas if kills % 2 else [sim.leader()]
        for replica in victims:
            replica.kill(power_loss=True)
        for replica in victims:
            replica.start()
        for replica in sim.replicas:  # A health check answers from memory, with or without a quorum.
            node = replica.store.node
            node.world.judge()
            assert status.status(node.world, node.status, True, {}).stale
        sim.wait("the ledger", lambda saved=saved: reported(sim) >= saved + 3, step=0.002)
    sim.recover()
    assert kills >= 4 and not resent


@pytest.mark.parametrize("breaks_at", [wire.Offer, wire.Report, "the acknowledgement"])
def test_hdfs_a_large_report_that_breaks_off_proves_no_absence_and_its_retry_is_taken(breaks_at, monkeypatch):
    monkeypatch.setattr(inventory, "PREPARED_ROWS", 4)
    monkeypatch.setattr(session, "SLOT_BYTES", 100)
    vms = [guest(f"v{n}", "hv1", vcpus=0) for n in range(20)]
    sim = cloud(vms, vms)
    agent, broken = sim.agents["hv1"], []

    def break_off(message):
        saved_first = isinstance(breaks_at, str) and isinstance(message, wire.Report)
        if len(broken) == 3 or not (saved_first or type(message) is breaks_at):
            return message
        broken.append(message)
        if saved_first:
            agent.ends[0].send(message)
        agent.ends[0].close()
        agent.later(0, agent.hear, agent.ends[0], None)
        return None

    agent.intercept = break_off
    sim.rebuild().clock.run(5)  # Every state on the way is audited: none may say absent.
    assert len(broken) == 3
    assert all(sim.read("vm", f"v{n}") == "live hv1" for n in range(20))
    assert sim.read("scope", "cloud") == "complete"


def test_hdfs_no_part_of_a_report_gets_past_the_link_wherever_it_breaks_off():
    report = wire.Report(1, 1, b"", b"digest", added=[blocks.encode(vm_rows(f"v{n}", "hv1"))[0] for n in range(5)])
    data = bytes(frame(report))
    for size in range(len(data) + 1):
        heard = []
        link = Link(wire.FromAgent, len(data), lambda _, message, heard=heard: heard.append(message))
        link.connection_made(Mock())
        link.data_received(data[:size])
        link.connection_lost(None)
        assert heard == ([report] if size == len(data) else [])
