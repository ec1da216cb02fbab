import pytest

from rollcall.model.views import MAX_FOUND, Reading


@pytest.mark.parametrize("count", [MAX_FOUND - 1, MAX_FOUND])
def test_a_search_that_may_be_cut_says_so(cli, replicas, count):
    replicas.script(search=[Reading(kind="vm", id=f"v{number}", state="live") for number in range(count)])
    assert ("may be more" in cli("search web").err) == (count == MAX_FOUND)
