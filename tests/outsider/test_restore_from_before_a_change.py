"""After a restore on new machines, from copies that are older than a change of members, a newcomer is a member for
the site and its clients, and no member for the store. It can be removed all the same."""

import shutil

from rollcall.common.config import split_address
from tests.cli.test_real_cluster import Cluster
from tests.outsider.small_cloud import CONTROL, setting_up


def stop(cluster):
    while cluster.servers:
        server = cluster.servers.popitem()[1]
        server.terminate()
        server.wait()


def copy_store(cluster, numbers):
    stop(cluster)
    for number in numbers:
        data = cluster.site.server_config(number).parent / "data"
        shutil.copytree(data, cluster.folder / f"copy-{number}", ignore=shutil.ignore_patterns("*.sock"))
        cluster.start(number)
    cluster.run("replicas wait")


def test_a_replica_that_was_added_after_the_copy_can_be_removed_after_the_restore(tmp_path):
    with Cluster(tmp_path) as cluster:
        with setting_up():
            cluster.run("replicas wait")
            if not CONTROL:
                copy_store(cluster, range(3))
            cluster.run(f"replicas add --host {split_address(cluster.site.replicas[0].api)[0]} --gateways 1")
            cluster.start(3)
            cluster.run("replicas wait")
            if CONTROL:
                copy_store(cluster, range(4))
            stop(cluster)
            for number in range(4):
                shutil.rmtree(folder := cluster.site.server_config(number).parent)
                cluster.run(f"enroll replica {number} --out {folder} --gateways 1")
                if (copy := tmp_path / f"copy-{number}").exists():
                    copy.rename(folder / "data")
                cluster.start(number)
            cluster.run("replicas wait")
        cluster.run("replicas remove 3")
