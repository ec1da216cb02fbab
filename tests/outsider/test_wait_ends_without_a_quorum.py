"""A leader that has lost its place, and has yet to notice, says that no change of members is under way."""

from tests.log.members import Cluster, change
from tests.outsider.small_cloud import CONTROL, setting_up


def test_wait_does_not_end_at_a_former_leader_while_a_replica_is_being_replaced():
    cluster = Cluster(5)
    with setting_up():
        assert cluster.clock.run(5, cluster.serving) and cluster.settle()
        former = cluster.leader()
        cluster.network.isolate(former.number, range(6))
        former.paused_until = cluster.clock.now + 5
        assert cluster.clock.run(4, lambda: cluster.leader() not in (None, former))
        cluster.new_machine().kill()
        asked = cluster.ask(cluster.leader(), change(add=[5], remove=[cluster.leader().number]))
        assert cluster.clock.run(1, lambda: asked in cluster.answers) and cluster.answers[asked].members.waiting_for
    cluster.clock.run(10 * CONTROL)  # By then it has noticed.
    waited = cluster.ask(former, change())  # As `rollcall replicas wait` does.
    cluster.clock.run(10)
    assert waited not in cluster.answers or cluster.answers[waited].members.waiting_for
