"""An override among replicas that missed a change of members stands. See journal/bugs/power-cut-undoes-override.md."""

import pytest

from rollcall.replica.log.core.messages import Configure
from tests.log.fakes import FakeFolder
from tests.log.members import change
from tests.log.test_begin_at import saved_and_gone_on
from tests.open_bugs import bug

CHANGES = {
    "grown": change(add=[3, 4]),
    "one moved": change(add=[3], remove=[2]),
    "both moved": change(add=[3, 4], remove=[1, 2]),
    "zoned": change(zones={0: "east"}),
}


def overridden(wanted):
    """Replicas 1 and 2 get their whole folders back from before the change, and go on alone."""
    cluster, _ = saved_and_gone_on(3, 10**9)
    for _ in range(2):
        cluster.new_machine()
    pair = cluster.machines[1:3]
    copies, before = [machine.folder.copy() for machine in pair], len(cluster.entries)
    assert cluster.settle(wanted)
    cluster.clock.run(2)
    cut_power(cluster)
    cluster.forget_after(before)
    for machine, copy in zip(pair, copies, strict=True):
        machine.folder, machine.outside = copy, FakeFolder()
        machine.start()
    cluster.clock.run(3)
    pair[0].node.override()
    assert cluster.clock.run(10, lambda: serve(pair)) and cluster.commit(pair[0])
    return cluster, pair


def cut_power(cluster):
    for machine in cluster.machines:
        machine.kill()
    cluster.clock.run(5)


def serve(machines):
    return all(machine.node and machine.node.member.has_quorum for machine in machines)


@pytest.mark.parametrize("order", ["03412", "12034", "10342"])
@pytest.mark.parametrize("pause_s", [0, 4])
@pytest.mark.parametrize("wanted", CHANGES)
def test_a_power_cut_does_not_undo_it(wanted, pause_s, order):
    cluster, pair = overridden(CHANGES[wanted])
    stamp, index = pair[0].node.member.log.position
    cut_power(cluster)
    for number in order:
        (machine := cluster.machines[int(number)]).start()
        if machine not in pair:
            machine.store.receive = lambda _: None  # The rig's stores know only one history.
        cluster.clock.run(pause_s)
    if not cluster.clock.run(10, lambda: serve(pair)):
        assert [machine.node.member.log.stamp_at(index) for machine in pair] == [stamp] * 2
        advice = pair[0].node.status().waiting_for
        assert "rollcall override" in advice
        pair[0].node.override(keep_own="--keep-this-history" in advice)
    cluster.clock.run(15)
    assert serve(pair) and [machine.node.member.log.stamp_at(index) for machine in pair] == [stamp] * 2


def test_a_later_change_that_only_an_empty_replica_knows_holds_up_no_cold_start():
    cluster, _ = saved_and_gone_on(5, 10**9)
    cut_power(cluster)
    for machine in cluster.machines[:4]:
        machine.start()
    cluster.clock.run(3)
    cluster.machines[0].node.override()
    assert cluster.clock.run(10, cluster.serving)
    cluster.machines[4].start()
    assert cluster.clock.run(10, lambda: serve(cluster.machines))
    cluster.ask(leader := cluster.leader(), CHANGES["zoned"])
    cluster.network.withheld = {(machine.number, Configure) for machine in cluster.machines}
    assert cluster.clock.run(5, lambda: leader.node.member.recorded > (0, 0))
    cut_power(cluster)
    cluster.network.withheld, leader.folder = set(), FakeFolder()
    for machine in cluster.machines:
        machine.start()
    assert cluster.clock.run(10, lambda: serve(cluster.machines))


@pytest.mark.parametrize("wanted", ["grown", bug("both moved", "power-cut-undoes-override")])
def test_those_that_missed_the_override_do_not_serve_by_themselves(wanted):
    cluster, pair = overridden(CHANGES[wanted])
    cut_power(cluster)
    for machine in (others := [machine for machine in cluster.machines if machine not in pair]):
        machine.start()
        machine.store.receive = lambda _: None
    assert not cluster.clock.run(10, lambda: serve(others))
