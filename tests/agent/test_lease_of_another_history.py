"""A returning replica passes renewals on before its log has been compared. Its store may feed what was given up."""

import pytest

from rollcall.gateway.core.lease import Lease
from rollcall.model.protocol.agent import Position
from rollcall.model.protocol.gateway import Renewed


@pytest.mark.parametrize("nonce", [b"the leader's", b"given up"])
def test_a_renewal_counts_only_beside_a_feed_of_the_same_history(nonce):
    lease = Lease(0)
    lease.on_feed(Position(900, nonce))
    lease.on_sent(1, 1)
    lease.on_renewed(Renewed(1, Position(500, b"the leader's"), 400, False, 0), 1.1)
    lease.on_feed(Position(901, nonce))
    assert (lease.until > 1) == (nonce == b"the leader's")
