"""What a replica tells of the others."""

import pytest

from rollcall.model.protocol.log import Presence
from tests.log.fakes import FakeFolder
from tests.log.test_scenarios import recovers, restart, started


@pytest.mark.parametrize(("size", "spare"), [(3, 1), (5, 2)])
@pytest.mark.parametrize("fault", ["killed", "cut off"])
def test_every_survivor_names_a_lost_replica_until_it_is_back(size, spare, fault):
    cluster, (*others, lost) = started(size)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (), (), spare)}
    if fault == "killed":
        lost.kill()
    else:
        cluster.network.isolate(lost.number, range(size))
    cluster.clock.run(3)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (lost.number,), (), spare - 1)}
    cluster.network.heal()
    restart(lost)
    assert recovers(cluster)
    cluster.clock.run(0.5)
    assert {machine.store.status.presence for machine in others} == {Presence(size, (), (), spare)}


def test_a_replica_that_has_not_rejoined_is_no_spare():
    cluster, (a, b, c) = started(3)
    a.kill()
    restart(b, FakeFolder())
    cluster.clock.run(3)
    assert c.store.status.presence == Presence(3, (a.number,), (b.number,), 0)
