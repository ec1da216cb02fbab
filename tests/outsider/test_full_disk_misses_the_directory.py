"""A replica whose disk was full during a change of members tells of the newcomers once it has room."""

import contextlib
import resource
import time

import psutil

from rollcall.client import Client
from rollcall.common.config import split_address
from tests.cli.test_real_cluster import Cluster
from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, setting_up


def limit_files(server, size):
    for process in (server, *server.children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):  # The store forks for some answers.
            process.rlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def test_a_client_hears_of_a_newcomer_from_a_replica_that_has_room_again(tmp_path):
    with Cluster(tmp_path) as cluster:
        first = cluster.site.replicas[0].api
        with setting_up():
            with cluster.client() as client:
                until(lambda: client.status(allow_stale=False).gateways == 3)
            limit_files(cluster.servers[0], resource.RLIM_INFINITY if CONTROL else 1)
            cluster.run(f"replicas add --host {split_address(first)[0]} --gateways 1")
            cluster.start(3)
            cluster.run("replicas wait")
            time.sleep(1)
            limit_files(cluster.servers[0], resource.RLIM_INFINITY)
            until(lambda: "4 of 4 working" in cluster.run("status"))
        with Client.from_file(cluster.site.client_config("read")) as client, client.only(first) as one:
            until(lambda: one.status() and one.directory.admitted, 10)
