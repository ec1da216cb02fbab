"""No clock, and no count of old disks, lets one restore undo a later one."""

import pytest

from rollcall.replica.log.begin_at import begin_at
from tests.log.fakes import FakeFolder
from tests.log.test_begin_at import saved_and_gone_on
from tests.log.test_given_up import waits_for_a_choice
from tests.log.test_recoveries import NOW


@pytest.mark.parametrize(
    ("later_s", "emptied", "returning", "waits"),
    [(3600, True, [2], False), (-3600, True, [2], True), (3600, True, [1, 2], True), (-3600, False, [1, 2], False)],
)
def test_a_disk_of_the_first_restore_does_not_undo_the_second(later_s, emptied, returning, waits):
    cluster, entry = saved_and_gone_on(3, 10**9)
    saved, at = cluster.states[entry.index] * 70, (entry.term, entry.index)

    def restore(now):
        for machine in cluster.machines:
            machine.kill()
            machine.folder = FakeFolder() if emptied else machine.folder.copy()
            storage = machine.open()
            begin_at(storage, storage.open(), "simulated", saved, at, b"restored", cluster.random, now)
        cluster.clock.run(5)
        cluster.forget_after(entry.index)
        for machine in cluster.machines:
            machine.start()
        assert cluster.clock.run(10, cluster.serving) and cluster.commit(cluster.machines[0])

    restore(NOW)
    old = [machine.folder for machine in cluster.machines]
    restore(NOW + later_s)
    stamp, index = cluster.machines[0].node.member.log.position
    for machine in cluster.machines:
        machine.kill()
    for number in returning:
        cluster.machines[number].folder = old[number]
    cluster.forget_after(entry.index)  # So that the loss fails the check below, and not the rig's own.
    for machine in cluster.machines:
        machine.start()
    if waits:
        waits_for_a_choice(cluster)
        cluster.machines[0].node.override(keep_own=True)
    assert cluster.clock.run(10, cluster.serving)
    assert [machine.node.member.log.stamp_at(index) for machine in cluster.machines] == [stamp] * 3
