"""A decision with no `after` whose bytes were long on their way does not undo a newer one."""

import contextlib
import threading
import time

import pytest

from rollcall.replica.api.server import CATCH_UP_S
from rollcall.replica.control.node import NO_QUORUM_S
from tests.outsider.cloud import ask, until
from tests.outsider.small_cloud import SUBNET, rebuilt, setting_up
from tests.outsider.test_expiry_ends_links import clocked

ATTEST, READMIT = ({"act": act, "hosts": ["b"]} for act in ("attest", "readmit"))


@contextlib.contextmanager
def with_a_silent_host(folder):
    with rebuilt(folder, {host: ("hypervisor", {}) for host in "ab"}, {"subnets": [SUBNET]}) as cloud:
        cloud.kill("b")
        until(lambda: cloud.read(0, "status")["hosts"].get("covered") == 1)
        yield cloud


def last_word(cloud):
    return cloud.read(0, "audit", kind="decision")[-1]["why"]


def decide(cloud, name, what, replica=1):
    until(lambda: cloud.post(replica, "decide", id=f"{name} {time.time()}", what=what, why=name)[0] == 200)


@pytest.mark.parametrize("connection_is", ["new", "used"])
def test_a_late_copy_is_shed_and_its_sender_may_ask_again(tmp_path, connection_is):
    with with_a_silent_host(tmp_path) as cloud:
        with contextlib.closing(cloud.connect(0)) as slow:
            with setting_up():
                slow.connect()
                assert connection_is == "new" or ask(slow, "/v1/status")[0] == 200
                time.sleep(2 * CATCH_UP_S)  # At least: its sender gives up, while a link holds the request.
                decide(cloud, "the second try", ATTEST)
                decide(cloud, "readmitted", READMIT)
            first_try = {"id": "first", "what": ATTEST, "why": "the first try"}
            status, _ = ask(slow, "/v1/decide", first_try)
            assert (status, last_word(cloud)) == (429, "readmitted")
            until(lambda: ask(slow, "/v1/decide", first_try)[0] == 200)
            assert last_word(cloud) == "the first try"
        assert not cloud.tracebacks()


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("elsewhere", [0, 1])
def test_so_is_one_that_was_countermanded_at_once(tmp_path, elsewhere, is_repeated):
    with with_a_silent_host(tmp_path) as cloud, contextlib.closing(cloud.connect(0)) as slow:
        with setting_up():
            decide(cloud, "at first", ATTEST)
            slow.connect()
            assert ask(slow, "/v1/status")[0] == 200
            if is_repeated:
                decide(cloud, "the second try", ATTEST, elsewhere)
            decide(cloud, "readmitted", READMIT, elsewhere)
        status, _ = ask(slow, "/v1/decide", {"id": "first", "what": ATTEST, "why": "the first try"})
        assert (status, last_word(cloud)) == (429, "readmitted")


def test_also_at_a_replica_whose_clock_is_behind(tmp_path):
    with clocked(tmp_path) as cloud, contextlib.closing(cloud.connect(0)) as slow:
        with setting_up():
            cloud.kill("b")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 1)
            cloud.set_clocks(-60, 1)
            decide(cloud, "at first", ATTEST)
            assert ask(slow, "/v1/status")[0] == 200
            decide(cloud, "readmitted", READMIT)
        status, _ = ask(slow, "/v1/decide", {"id": "first", "what": ATTEST, "why": "the first try"})
        assert (status, last_word(cloud)) == (429, "readmitted")


def follow_at_a_stopped_store(cloud):
    """A script decides at replica 1, and then at 0, whose store is stopped until after it has dialled. Gives the second
    status, or None if this machine was so slow that the lag passed what is allowed, whatever the answer."""
    store, began = cloud.parts(0, "rollcall-store")[0], time.monotonic()
    if cloud.get(0, "status")[1].get("stale") is not False:
        return None
    resuming = threading.Timer(0.2, store.resume)
    with contextlib.closing(cloud.connect(0)) as script:
        store.suspend()
        try:
            status, _ = cloud.post(1, "decide", id=f"first {began}", what=ATTEST, why="first")
        finally:
            resuming.start()
        script.connect()
        resuming.join()
        is_allowed = status == 200 and time.monotonic() - began < NO_QUORUM_S
        status, _ = ask(script, "/v1/decide", {"id": f"second {began}", "what": READMIT, "why": "second"})
    return status if is_allowed else None


def test_one_that_followed_another_passes_although_its_store_lags_and_a_clock_is_wrong(tmp_path):
    with clocked(tmp_path) as cloud:
        with setting_up():
            cloud.kill("b")
            until(lambda: cloud.get(0, "status")[1].get("hosts", {}).get("covered") == 1)
        for error_s in (0, -60, 60):
            cloud.set_clocks(error_s, 1)
            assert until(lambda: follow_at_a_stopped_store(cloud)) == 200
            assert last_word(cloud) == "second"
