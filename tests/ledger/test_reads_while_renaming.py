"""See journal/bugs/renaming-takes-back-a-read.md."""

import asyncio
from types import SimpleNamespace

import pytest

from rollcall.model.errors import Unavailable
from rollcall.model.requests import Ref
from rollcall.replica.store import service
from tests.ledger.test_made_up_ids import cloud, guest, listed, load, uuid
from tests.sim.truth import merged


class Serving(service.StoreService):
    """It has a quorum, and its ledger moves on by `meanwhile` after each question to that."""

    def __init__(self, desk, meanwhile):
        self._node, self._meanwhile, self._asked = SimpleNamespace(world=desk.world), meanwhile, False

    async def _confirmed(self):
        if self._asked:
            self._meanwhile()
        self._asked = True
        return True


def being_renamed():
    numbers = range(1, 11)
    desk = cloud({}, **{f"h{n}": guest(n, f"h{n}") for n in numbers})
    assert desk.read("vm", uuid(10)) == "live"
    load(
        desk, merged(*(listed(n, f"vm-{n}", host=f"h{n}", uuid=uuid(n)) for n in numbers[:-1])), name="c", renamed=False
    )
    assert desk.state.backup.unrenamed
    return desk


def read(desk, meanwhile):
    return asyncio.run(Serving(desk, meanwhile).read_together([Ref(kind="vm", id=uuid(10))]))[0]


def test_a_read_waits_until_the_rows_have_their_ids(monkeypatch):
    monkeypatch.setattr(service, "RENAMING_S", float("inf"))
    desk = being_renamed()
    assert read(desk, lambda: desk.run(0.05)).state == "live"


def test_and_is_told_to_try_again_if_that_takes_long(monkeypatch):
    monkeypatch.setattr(service, "RENAMING_S", -1)
    with pytest.raises(Unavailable, match="backup's ids"):
        read(being_renamed(), lambda: None)
