import sys
import uuid

import pytest

from rollcall.model.views import MAX_FOUND, Listing, Reading


@pytest.mark.parametrize("count", [MAX_FOUND - 1, MAX_FOUND])
def test_a_search_that_may_be_cut_says_so(cli, replicas, count):
    replicas.script(search=[Reading(kind="vm", id=f"v{number}", state="live") for number in range(count)])
    assert ("may be more" in cli("search web").err) == (count == MAX_FOUND)


@pytest.mark.parametrize("width", [80, 200])
def test_a_list_fits_its_terminal(cli, replicas, monkeypatch, width):
    fields = {"name": "web-1", "power": "running", "project": uuid.UUID(int=2).hex, "vcpus": "2", "flavor": "x" * 400}
    vm = Reading(kind="vm", id=str(uuid.UUID(int=1)), state="live", host="hv-1", fields=fields)
    replicas.script(listing=Listing(total=1, index=1, readings=[vm]))
    monkeypatch.setenv("COLUMNS", str(width))
    monkeypatch.setenv("NO_COLOR", "1")
    monkeypatch.setattr(sys.stdout, "isatty", lambda: True)
    ran = cli("list vm")
    heading, row = ran.out.splitlines()
    assert len(row) <= len(heading) + 1 <= width + 1 and row.split()[:6] == [
        "vm",
        vm.id,
        "live",
        "hv-1",
        "web-1",
        "running",
    ]
    assert ("PROJECT" in heading) == ("project" not in ran.err) == (width == 200)
    assert f"flavor={fields['flavor']}" in cli("list vm --wide").out
