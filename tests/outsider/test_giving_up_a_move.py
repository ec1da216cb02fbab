"""To give up on the newcomer of a `replace` does not remove the sound replica that it was to replace."""

from tests.log.members import Cluster, change
from tests.outsider.small_cloud import CONTROL, setting_up


def test_a_replica_keeps_its_vote_if_its_successor_never_comes():
    cluster = Cluster(5)
    with setting_up():
        assert cluster.clock.run(5, cluster.serving)
        cluster.new_machine().kill()
        assert not cluster.settle(change(add=[5], remove=[] if CONTROL else [4]), seconds=2)
    cluster.settle(change(remove=[5]), seconds=5)  # A refusal would do too.
    assert cluster.in_force.voters == {0, 1, 2, 3, 4}
