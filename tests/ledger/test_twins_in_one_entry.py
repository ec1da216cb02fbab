"""Two hosts' rows for one VM may come in one entry. Every release shows the later of them."""

from rollcall.model.requests import Ref
from rollcall.replica.queries import readings
from tests.ledger.desk import Desk, host_row, rows, vm


def test_the_later_twin_is_shown_once_its_host_has_answered_a_call(monkeypatch):
    desk, items = Desk(rows(hosts=[host_row("a"), host_row("b")])), []
    desk.join("a")
    desk.join("b")
    with monkeypatch.context() as patch:
        patch.setattr(desk, "send", items.append)
        desk.report("a", vm("v", "a"))
        desk.report("b", vm("v", "b"))
    desk.send(*items)
    desk.settle()
    reading = readings.read(desk.world, Ref(kind="vm", id="v"))
    assert (reading.reason, reading.host) == ("conflict", "b")
