"""A replica that can speak but not hear is asked for a large entry, and nobody else is asked in its place."""

import contextlib
import os
import time
import uuid

from tests.outsider.cloud import Cloud, ask, until
from tests.outsider.test_bare_majority import count, rebuilt, report_through, volumes
from tests.outsider.test_partitions import wired

LOG_PORT = 2
PATIENCE_S = 30  # The manual allows an election, or 6 s for a hang. The stall lasts 60 s.


@contextlib.contextmanager
def setting_up():
    """So that a failure here does not pass for the bug."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error


def cut(wires, senders, deaf):
    for sender in senders:
        wires[sender, deaf, LOG_PORT].cut()
        if os.environ.get("ROLLCALL_CONTROL"):  # Cut both ways, the tests pass.
            wires[deaf, sender, LOG_PORT].cut()


def post(cloud, replica, route, body, timeout):
    with contextlib.closing(cloud.connect(replica, timeout=timeout)) as connection:
        return ask(connection, f"/v1/{route}", body)[0]


def provisions(cloud, replicas, era):
    wish = {"request": f"{era}-{uuid.uuid4()}", "vm": uuid.uuid4().hex, "vcpus": 1, "ram_mb": 1, "subnet": "s"}
    return any(post(cloud, number, "provision", wish, 3) == 200 for number in replicas)


def test_four_of_five_go_on_when_followers_cannot_dial_the_replica_that_proposes_a_report(tmp_path):
    with Cloud(tmp_path, 5) as cloud, wired(cloud) as wires:
        with setting_up():
            rebuilt(cloud)
            leader, era = cloud.leader(), cloud.read(0, "era")
            deaf, *followers = [(leader + step) % 5 for step in range(1, 5)]
            report_through(cloud, deaf)
            until(lambda: cloud.hosts_are("covered"))
            cut(wires, followers, deaf)
            time.sleep(3)
            until(lambda: provisions(cloud, [leader], era))  # The cut alone stops nothing.
            assert cloud.leader() == leader
        with cloud.editing("big") as tables:
            tables["volumes"] = volumes(0, 50)
        until(lambda: count(cloud, leader, 0) == 50 and provisions(cloud, [leader], era), PATIENCE_S)


def test_two_of_three_go_on_when_a_large_decision_is_sent_again_after_its_replica_went_deaf(tmp_path):
    with Cloud(tmp_path, 3) as cloud, wired(cloud) as wires:
        with setting_up():
            rebuilt(cloud)
            leader, era = cloud.leader(), cloud.read(0, "era")
            deaf, follower = (leader + 1) % 3, (leader + 2) % 3
            hosts = [cells | {"note": "x" * 8000} for cells in cloud.hosts]  # As large as a roster of 250 hosts.
            decision = {"id": "roster", "what": {"act": "roster", "hosts": hosts}}
            with contextlib.closing(cloud.connect(deaf)) as first:
                assert ask(first, "/v1/replica")[1]["serving"]
                cut(wires, [leader, follower], deaf)
                first.sock.settimeout(1.5)  # After which the Python client, too, asks another.
                assert ask(first, "/v1/decide", decision)[0] == 0
        until(
            lambda: post(cloud, leader, "decide", decision, 3) == 200 and provisions(cloud, [leader], era), PATIENCE_S
        )
