"""Commands against a client that fails when a test says so."""

import pytest

from rollcall.cli import changes, decisions, volumes
from rollcall.cli.common import Exit, exit_code
from rollcall.model.errors import Forbidden, Refused, RollcallError, Unavailable
from rollcall.model.views import Decided

MANY = [f"v{number}" for number in range(501)]
COMMANDS = {
    "abandon": (decisions, lambda: decisions.abandon(["a", "b"])),
    "volume kind": (volumes, lambda: volumes.kind("single", MANY)),
    "volume release": (volumes, lambda: volumes.release(MANY)),
}


class Scripted:
    def __init__(self, *answers):
        self.answers = list(answers)

    def answer(self, *_, **__):
        if isinstance(answer := self.answers.pop(0), Exception):
            raise answer
        return answer

    decide = status = changes = answer


@pytest.mark.parametrize("name", COMMANDS)
@pytest.mark.parametrize(("done", "code"), [(0, Exit.REFUSED), (1, Exit.FAILED)])
def test_a_command_is_refused_only_if_it_has_changed_nothing(monkeypatch, name, done, code):
    module, run = COMMANDS[name]
    client = Scripted(*[Decided(index=1, summary="Done", count=1)] * done, Refused("No.", code="not-moving"))
    monkeypatch.setattr(module, "connect", lambda _: client)
    with pytest.raises(RollcallError) as failure:
        run()
    assert (exit_code(failure.value), failure.value.code) == (code, "not-moving")


@pytest.mark.parametrize(("follow", "ends_with"), [(True, Forbidden), (False, Unavailable)])
def test_following_may_begin_in_an_outage(monkeypatch, follow, ends_with):
    monkeypatch.setattr(changes, "connect", lambda _: Scripted(Unavailable("No quorum."), Forbidden("Revoked.")))
    with pytest.raises(ends_with):
        changes.changes(follow=follow)
