import pytest

from rollcall.model.views import Decided
from tests.api.scripted import status


@pytest.mark.parametrize("changes", [{"phase": "empty"}, {"phase": "rebuilding", "backup_missing": [3]}])
def test_a_call_that_nobody_would_answer_is_refused(replicas, cli, changes):
    replicas.script(status=status(settled=False, **changes), decide=Decided(index=1, summary="Called"))
    ran = cli("call --timeout 0.3")
    assert (ran.code, "rollcall rebuild" in ran.err) == (3, True)
