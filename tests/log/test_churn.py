"""Nothing in a replica's log grows while entries, reads and snapshots keep coming."""

import pytest

from tests import containers
from tests.log.simulation import Cluster


@pytest.mark.parametrize("seed", [1, 2])
def test_no_container_grows(seed):
    cluster = Cluster(3, seed, compact_every=30)
    assert cluster.clock.run(15, cluster.serving)
    samples = []
    for _ in range(600):
        machine = cluster.random.choice(cluster.machines)
        assert cluster.commit(machine)
        machine.store.read()
        parts = [(each.node, each.storage, each.folder.names()) for each in cluster.machines]
        samples.append(containers.sizes(parts))
    assert samples[-1]["[][].member.log._ends"] and samples[-1]["[][]._places.offsets"]
    assert not containers.growing(samples)
