"""A restore's rank rests on the clock, so an earlier restore can outrank it."""

import pytest

from rollcall.replica.log.begin_at import begin_at
from tests.log.fakes import FakeFolder
from tests.log.test_begin_at import saved_and_gone_on
from tests.log.test_recoveries import NOW
from tests.open_bugs import bug


class Undone(Exception):
    pass


@pytest.mark.parametrize("later_s", [3600, bug(-3600, "old-disk-undoes-restore", Undone)])
def test_a_disk_of_the_first_restore_does_not_undo_the_second(later_s):
    cluster, entry = saved_and_gone_on(3, 10**9)
    saved, at = cluster.states[entry.index] * 70, (entry.term, entry.index)

    def restore(now):
        for machine in cluster.machines:
            machine.kill()
            machine.folder = FakeFolder()
            storage = machine.open()
            begin_at(storage, storage.open(), "simulated", saved, at, b"restored", cluster.random, now)
        cluster.clock.run(5)
        cluster.forget_after(entry.index)
        for machine in cluster.machines:
            machine.start()
        assert cluster.clock.run(10, cluster.serving) and cluster.commit(cluster.machines[0])

    restore(NOW)
    old = cluster.machines[2].folder
    restore(NOW + later_s)
    stamp, index = cluster.machines[0].node.member.log.position
    for machine in cluster.machines:
        machine.kill()
    cluster.machines[2].folder = old
    cluster.forget_after(entry.index)  # So that the loss fails the check below, and not the rig's own.
    for machine in cluster.machines:
        machine.start()
    assert cluster.clock.run(10, cluster.serving)
    if cluster.machines[0].node.member.log.stamp_at(index) != stamp:
        raise Undone
