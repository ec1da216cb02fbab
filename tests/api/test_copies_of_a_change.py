"""A replica says that a change of members was not made only if none of its copies may yet reach a leader."""

import asyncio
from unittest import mock

import pytest

from rollcall.model.errors import RollcallError
from rollcall.model.protocol import log
from rollcall.model.replicas import Members
from rollcall.model.requests import ChangeMembers
from rollcall.replica.api import members

NOBODY = Members(configuration=0, members=[], removed=[], waiting_for="")


class Log:
    """Once it has two copies, it refuses so many. If it is awake, it answers a mere look."""

    def __init__(self, membership, refuses, awake):
        self.membership, self.refuses, self.awake, self.copies = membership, refuses, awake, []

    def send(self, ask):
        if ask.change:
            self.copies.append(ask.id)
            for id in self.copies[: self.refuses] if len(self.copies) == 2 else ():
                self.membership._heard(self, log.MembersAre(id, NOBODY, "no room"))
        elif self.awake:
            self.membership._heard(self, log.MembersAre(ask.id, NOBODY))


@pytest.mark.parametrize(
    ("serving", "refuses", "awake", "code"),
    [
        (True, 2, True, "refused"),
        (True, 1, True, "uncertain"),
        (True, 0, True, "uncertain"),
        (False, 0, False, "uncertain"),
        (False, 0, True, "no-quorum"),
    ],
)
def test_what_the_replica_answers(monkeypatch, serving, refuses, awake, code):
    async def change():
        membership = members.Membership("", None)
        membership._heard(Log(membership, refuses, awake), log.LogStatus(0, "follower", 1, 1, serving, ""))
        await membership.change(ChangeMembers(zones={0: "east"}), "ada")

    monkeypatch.setattr(members, "keep_open", mock.AsyncMock())
    monkeypatch.setattr(members, "ASK_AGAIN_S", 0.001)
    with pytest.raises(RollcallError) as raised:
        asyncio.run(change())
    assert raised.value.code == code
