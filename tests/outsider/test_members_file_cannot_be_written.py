"""Replicas that cannot write to `credentials` go on serving when a change of members is asked for."""

import errno

from tests.log.members import Cluster, change
from tests.outsider.small_cloud import CONTROL, setting_up


def read_only(*_):
    raise OSError(errno.EROFS, "Read-only file system")


def test_adding_a_replica_does_not_stop_a_store_whose_followers_have_read_only_credentials():
    cluster = Cluster(3)
    with setting_up():
        assert cluster.clock.run(5, cluster.serving)
    leader = cluster.leader()
    for machine in [] if CONTROL else [each for each in cluster.machines if each is not leader]:
        machine.outside.write = read_only
    cluster.new_machine()
    cluster.settle(change(add=[3]), seconds=5)  # It may be done, refused or left waiting.
    assert cluster.commit(leader, 5)
