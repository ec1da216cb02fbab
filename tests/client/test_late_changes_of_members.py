"""See journal/bugs/refused-removal-lands-later.md."""

from itertools import islice

import pytest

from rollcall.client import Client, calls
from rollcall.client.failover import Failover
from rollcall.client.replies import Failure, Reply
from rollcall.model.errors import Refused, Unavailable
from rollcall.replica.server import layout

REFUSAL = Reply(409, b"no")


@pytest.mark.parametrize("refusal_first", [True, False])
@pytest.mark.parametrize(
    ("other", "error"),
    [
        (Failure(TimeoutError(), sent=True), Unavailable),
        (Failure(OSError(), sent=False), Refused),
        (REFUSAL, Refused),
        (Reply(503, b'{"code": "uncertain", "message": "passed on"}'), Unavailable),
        (Reply(500, b"it broke"), Unavailable),
        (Reply(503, b'{"code": "no-quorum", "message": "rejoining"}'), Refused),
    ],
)
@pytest.mark.parametrize("call", [calls.change_members(zones={0: "a"}), calls.cancel("r")], ids=["members", "cancel"])
def test_a_change_counts_as_refused_only_if_no_copy_is_still_out(tmp_path, call, other, error, refusal_first):
    with Client.from_file(layout.init(tmp_path).client_config()) as client:
        failover = Failover(client, call, 0)
        sent = (failover.due(tenths / 10) for tenths in range(100))
        first, second = islice((server for server, what in filter(None, sent) if what is call), 2)  # Not the probes.
        results = [(first, other), (second, REFUSAL)]
        for server, result in reversed(results) if refusal_first else results:
            assert not failover.over(10)
            failover.record(server, call, result, 10)
        assert failover.over(10)
        with pytest.raises(error) as raised:
            failover.result()
        failover.close()
        assert (raised.value.code == "uncertain") == (error is Unavailable)
