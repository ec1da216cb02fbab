"""Which source carries out an action."""

import json

import pytest

from rollcall.model.machine import ActionFailed
from tests.machines.samples import one


def script(document, mark):
    return {"type": "exec", "command": ["printf", "%s", json.dumps(document)], "act": ["touch", str(mark)]}


def test_an_action_goes_to_the_source_that_reports_the_thing(machine, tmp_path):
    both = machine(*(script({"vms": [{"vm": name}]}, tmp_path / name) for name in ("first", "second")))
    both.act("stop", {"vms": [row for row in both.scan().whole["vms"] if row[0] == "second"]})
    assert [path.name for path in tmp_path.iterdir()] == ["second"]


@pytest.mark.parametrize("creates", [True, False])
def test_only_the_source_that_creates_says_how_vms_are_made(machine, tmp_path, creates):
    sources = [script({"hosts": [{"starts": "last", "migrations": "overlap"}]}, tmp_path), script({}, tmp_path)]
    own = one(machine(*sources if creates else sources[::-1]).scan().whole, "hosts")
    assert ("starts" in own, "migrations" in own) == (creates, creates)


def test_a_hold_fails_if_nothing_can_hold_a_daemon_that_a_source_reports(machine, tmp_path):
    source = script({"legacy": ["site-compute"]}, tmp_path / "held")
    unable, able = machine(source), machine(source | {"actions": ["hold"]})
    unable.scan()
    with pytest.raises(ActionFailed, match="site-compute"):
        unable.act("hold", {})
    able.scan()
    able.act("hold", {})
    assert (tmp_path / "held").exists()
