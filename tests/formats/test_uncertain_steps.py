"""0.4.0 kept an uncertain step with its plan."""

import msgspec
import pytest

from rollcall.model.signed import Approval, sign
from rollcall.replica.formats import from_4
from rollcall_v04.ledger.state import Run
from rollcall_v04.model.views import Progress
from tests.formats.test_spellings_and_words import released, upgraded
from tests.ledger.desk import KEY, vm


@pytest.mark.parametrize(("name", "pending"), [("v", [("delete", "v")]), ("gone", [])])
def test_it_is_its_hosts_after_the_upgrade_unless_it_is_over(name, pending, monkeypatch):
    step = sign(Approval("p", 0, "a", "boot", "delete", name, {"vms": vm(name, "a")["vms"]}, 100, 0), KEY)
    run = Run(Progress(plan="p", state="failed", done=0, steps=1), [], uncertain=[step], uncertain_since=1)
    migrate = from_4._migrate_state

    def with_the_run(state):
        state["runs"]["p"] = msgspec.msgpack.decode(msgspec.msgpack.encode(run))
        migrate(state)

    monkeypatch.setattr(from_4, "_migrate_state", with_the_run)
    (old := released()).report("a", vm("v", "a"))
    assert [(each.action, each.row[0]) for each in upgraded(old).source("a").pending] == pending
