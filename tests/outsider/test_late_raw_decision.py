"""A decision with no `after` whose bytes were long on their way does not undo a newer one."""

import contextlib
import time

import pytest

from rollcall.replica.store.service import PROMPT_S
from tests.outsider.cloud import ask, until
from tests.outsider.small_cloud import SUBNET, rebuilt, setting_up

ATTEST, READMIT = ({"act": act, "hosts": ["b"]} for act in ("attest", "readmit"))


@pytest.mark.parametrize("connection_is", ["new", "used"])
def test_a_late_copy_is_shed_and_its_sender_may_ask_again(tmp_path, connection_is):
    with rebuilt(tmp_path, {host: ("hypervisor", {}) for host in "ab"}, {"subnets": [SUBNET]}) as cloud:

        def last_word():
            return cloud.get(0, "audit", kind="decision")[1][-1]["why"]

        def decide(name, what, replica=1):
            until(lambda: cloud.post(replica, "decide", id=f"{name} {time.time()}", what=what, why=name)[0] == 200)

        cloud.kill("b")
        until(lambda: cloud.get(0, "status")[1]["hosts"].get("covered") == 1)
        with contextlib.closing(cloud.connect(0)) as slow:
            with setting_up():
                slow.connect()
                assert connection_is == "new" or ask(slow, "/v1/status")[0] == 200
                time.sleep(2 * PROMPT_S)  # At least: its sender gives up, while a link holds the request.
                decide("the second try", ATTEST)
                decide("readmitted", READMIT)
            first_try = {"id": "first", "what": ATTEST, "why": "the first try"}
            status, _ = ask(slow, "/v1/decide", first_try)
            assert (status, last_word()) == (429, "readmitted")
            until(lambda: ask(slow, "/v1/decide", first_try)[0] == 200)
            assert last_word() == "the first try"
        assert not cloud.tracebacks()
