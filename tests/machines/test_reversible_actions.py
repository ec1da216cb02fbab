"""A script gets `start` and the actions on links only if it asks, and they count as done only once a scan shows it."""

import json

import pytest

from rollcall.agent.core.outcomes import Attempt
from rollcall.agent.core.rows import Rows
from rollcall.drill.machine import effect
from rollcall.model.machine import UNCERTAIN, ActionFailed
from rollcall.model.protocol.agent import Order
from tests.machines.samples import one, rows
from tests.machines.test_exec import printing

GIVEN = {
    "start": rows("h1", vms=[{"vm": "v", "power": "stopped"}]),
    "link-down": rows("h1", ports=[{"port": "p", "vm": "v"}]),
    "link-up": rows("h1", ports=[{"port": "p", "vm": "v", "link_down": "true"}]),
}


@pytest.mark.parametrize("action", GIVEN)
def test_a_script_that_takes_any_other_action_for_a_removal_never_gets_one(machine, tmp_path, action):
    source = printing({}) | {"act": ["cp", "/dev/stdin", str(heard := tmp_path / "heard")], "timeout_s": 60}
    unaware, able = machine(source), machine(source | {"actions": [action]})
    assert action in one(unaware.scan().whole, "hosts")["cannot"].split()
    with pytest.raises(ActionFailed):
        unaware.act(action, GIVEN[action])
    assert not heard.exists()
    assert action not in one(able.scan().whole, "hosts")["cannot"].split()
    able.act(action, GIVEN[action])
    assert json.loads(heard.read_text())["action"] == action


def scanned(tables):
    (found := Rows()).add(tables)
    return found


@pytest.mark.parametrize("action", GIVEN)
def test_one_that_ends_well_and_does_not_show_is_uncertain(action):
    attempt = Attempt(Order("1", action, "x", GIVEN[action]), GIVEN[action])
    assert attempt.outcome(scanned(GIVEN[action])).reason.startswith(UNCERTAIN)
    assert attempt.outcome(scanned(effect(action, GIVEN[action]).added)).done
