"""The store's state machine, between its log and its callers."""

from random import Random

from rollcall.core.ledger import entries
from rollcall.core.store.node import Node
from rollcall.protocol import log
from tests.ledger.desk import Desk, vm


def test_a_store_that_cannot_commit_stops_answering_before_its_agents_could_be_stale():
    desk = Desk()
    desk.join("a", vm("v", "a"))
    node, answers = Node(1, 3, Random(1)), {}
    node.on_log(log.LogStatus(1, "follower", 1, 0, True))
    node.on_log(log.Committed(desk.log))
    proposed = []
    for tick in range(200):  # Every disk hangs: read indexes still work, but nothing commits.
        now = tick / 10
        node.read(lambda ok, asked=now: answers.setdefault(asked, ok), now)
        node.advance(now, now)
        sent, node.to_log = node.to_log, []
        for message in sent:
            if isinstance(message, log.AskIndex):
                node.on_log(log.IndexIs(message.id, len(desk.log)))
            elif isinstance(message, log.Propose):
                proposed.append(message.data)
    assert all(ok for asked, ok in answers.items() if asked < 5)
    assert {ok for asked, ok in answers.items() if asked > 7} == {False}

    assert entries.decode(proposed[0])[1] == entries.Expire("g", 1)
    node.on_log(log.Committed([log.Entry(len(desk.log) + 1, 1, "data", proposed[0])]))
    node.advance(20, 20)
    assert answers[19.8] and not node.world.state.sources[1].reachable
