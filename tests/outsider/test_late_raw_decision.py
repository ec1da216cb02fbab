"""A decision with no `after` whose bytes were long on their way does not undo a newer one."""

import contextlib
import time

import pytest

from rollcall.replica.api.server import CATCH_UP_S
from tests.outsider.cloud import ask, until
from tests.outsider.small_cloud import SUBNET, rebuilt, setting_up
from tests.outsider.test_expiry_ends_links import clocked

ATTEST, READMIT = ({"act": act, "hosts": ["b"]} for act in ("attest", "readmit"))


@contextlib.contextmanager
def with_a_silent_host(folder):
    with rebuilt(folder, {host: ("hypervisor", {}) for host in "ab"}, {"subnets": [SUBNET]}) as cloud:
        cloud.kill("b")
        until(lambda: cloud.get(0, "status")[1]["hosts"].get("covered") == 1)
        yield cloud


def last_word(cloud):
    return cloud.get(0, "audit", kind="decision")[1][-1]["why"]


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
