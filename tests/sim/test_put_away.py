"""The volume of a backup's VM that no machine has stays kept, and the simulator notices if it does not."""

from unittest.mock import patch

import pytest

from rollcall.replica.rules.verdicts import put_away
from tests.sim.estates import guest
from tests.sim.owed import Violation
from tests.sim.stage import rebuilt, refusal


def ask_for_it():
    return refusal(rebuilt(backup=[guest("shelved", "hv1", volume="v1")]), volume="v1")


def test_it_is_refused():
    assert ask_for_it() == "volume-taken"


def test_a_store_that_gives_it_out_breaks_a_promise():
    with (
        patch.object(put_away, "keeps", lambda *_: False),
        pytest.raises(Violation, match="nobody saw shelved deleted"),
    ):
        ask_for_it()
