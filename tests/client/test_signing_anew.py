"""A new key signs only what most replicas list, and only the kinds of document that last."""

from types import SimpleNamespace

import pytest

from rollcall.client.signing_anew import signed_anew
from rollcall.model.errors import Unavailable
from rollcall.model.signed import Generation, Revocation, sign
from tests.agent.fakes import OPERATOR
from tests.agent.test_guards import STRANGER

OLD, NEW = (sign(Revocation(["a1"]), key) for key in (STRANGER, OPERATOR))


def client(*lists):
    def call_once(server, _):
        if lists[server] is None:
            raise Unavailable("it is down")
        return lists[server]

    return SimpleNamespace(config=SimpleNamespace(servers=range(len(lists))), call_once=call_once)


@pytest.mark.parametrize(
    ("lists", "signed"),
    [
        ([[OLD], [OLD], None], [NEW]),
        ([[OLD], [], []], []),
        ([[OLD, NEW], [OLD, NEW], [OLD]], []),
        ([[NEW], None, None], []),
        ([[sign(Generation(9, "theirs", 0), STRANGER)]] * 3, []),
    ],
    ids=["most", "one", "done already", "nothing due", "a generation"],
)
def test_what_is_signed(lists, signed):
    assert signed_anew(client(*lists), OPERATOR) == signed


@pytest.mark.parametrize("lists", [[[OLD], None, None], [[OLD], [], None], [[OLD], [OLD], [], None, None]])
def test_it_is_refused_while_too_few_answer(lists):
    with pytest.raises(Unavailable):
        signed_anew(client(*lists), OPERATOR)
