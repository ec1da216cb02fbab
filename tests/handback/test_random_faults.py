"""Seeded faults during a hand-back. Whatever happens, no changed host passes, and none stays released unwatched."""

from random import Random

import pytest

from rollcall.model import requests
from rollcall.replica.decide.planner import Planner
from tests.handback.incident import Incident
from tests.handback.test_batches import passed
from tests.ledger.desk import vm


def strike(desk, random, turn):
    """Returns the host that it changed, if any."""
    host = random.choice(desk.progress.batch or sorted(desk.daemons))
    fault = random.choice(["cut", "heal", "heal", "restart", "snapshot", "election", "deaf", "change", "", "", ""])
    if fault in ("cut", "restart") and host in desk.connections:
        desk.cut(host)
    if fault in ("heal", "restart"):
        for each in sorted(desk.daemons.keys() - desk.connections.keys()):
            desk.connect(each, boot=f"boot-{turn}")
    if fault == "snapshot":
        desk.restart()
    if fault == "election":
        desk._planner = Planner(random, desk.now)
    desk.deaf = {host} if fault == "deaf" else set()
    if fault == "change" and host in desk.connections and desk.source(host).session:
        desk.tell(host, vm(f"stray-{turn}", host))
        return host
    return None


@pytest.mark.parametrize("seed", range(12))
def test_every_released_host_has_passed_or_is_watched_or_held(seed):
    desk, random, stop = Incident(9), Random(seed), None
    desk.hand_back()
    for turn in range(60):
        before = desk.progress
        if strike(desk, random, turn) in before.batch:
            assert desk.progress.stop
        desk.work(random.choice([1, 1, 1, 2, 3, 45]))
        progress = desk.progress
        unwatched = desk.daemons.keys() - desk.held - {host for batch in passed(desk) for host in batch}
        assert unwatched <= set(progress.unheld if progress.stop else progress.batch)
        if (stop := progress.stop) and random.random() < 0.5:
            desk.release(despite=stop.index)
    desk.deaf = set()
    for host in sorted(desk.daemons.keys() - desk.connections.keys()):
        desk.connect(host, boot="last")
    for _ in range(3):
        stop = desk.finish().stop
        desk.decide(requests.Close(generation=desk.next_generation()))
        desk.work(3)
        desk.release(despite=stop.index if stop else 0)
    assert not (desk.finish().left or desk.held) and desk.state.stands_by
    assert sorted(host for batch in passed(desk) for host in batch) == sorted(desk.daemons)
