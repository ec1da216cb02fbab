"""A ledger of 0.3.0 kept no stays, so the migration works out from its rows which flights are open."""

import pytest
from msgspec import msgpack

from rollcall.model import requests
from rollcall.model.protocol import log
from rollcall.replica.facts import entries
from rollcall.replica.formats.conversion import Conversion
from rollcall_v04.v03.ledger import entries as released_entries
from rollcall_v04.v03.ledger.apply import apply
from rollcall_v04.v03.ledger.state import RULES
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.requests import Decision, Rebuild
from tests.formats.test_formats import agents_return, finish
from tests.ledger.desk import Desk, host_row, rows, vm


class Flat:
    """That version's state had no sections."""

    def __init__(self, state):
        self._state = state

    def __getattr__(self, name):
        return self if name in ("fleet", "epoch", "operator") else getattr(self._state, name)


class ReleasedDesk(Desk):
    """Writes the log of 0.3.0, and applies it to that version's ledger."""

    @property
    def state(self):
        return Flat(self.world.state)

    def _append(self, kind, data):
        if not self.log:
            self.world = World()
        self.log.append(log.Entry(len(self.log) + 1, 1, kind, data))
        apply(self.world, self.log[-1])

    def commit(self, entry):
        if isinstance(entry, entries.Begin):
            order = Rebuild(**{name: getattr(entry.order, name) for name in Rebuild.__struct_fields__})
            entry = released_entries.Begin(entry.id, entry.who, order, RULES)
        if isinstance(entry, entries.Decide):
            entry = released_entries.Decide(entry.who, Decision(id=entry.decision.id, what=entry.decision.what))
        self._append("data", released_entries.FORMAT + msgpack.encode((self.now, entry)))


def played(story, thing):
    """It starts on a. Steps are `+b` (it comes to b), `a>` (leaves by migration) and `b!` (is deleted)."""
    desk = ReleasedDesk(rows(hosts=map(host_row, "abc")), roster=False)
    for host in "abc":
        desk.join(host, thing(host) if host == "a" else {})
    desk.settle()
    for step in story.split():
        if step[0] == "+":
            desk.report(step[1], thing(step[1]))
        else:
            desk.report(step[0], removed=thing(step[0]), why={">": "migrated", "!": "deleted"}[step[1]])
        desk.roll_call()
    return desk


def migrated(old):
    conversion = Conversion()
    assert [entry.kind for entry in old.log if not conversion.takes_entry(entry)] == ["cold"]
    return finish(conversion)


THINGS = {
    "vm": lambda host: vm("v", host),
    "port": lambda host: rows(ports=[{"port": "v", "host": host}]),
}
STORIES = {
    "a>": "unknown moving",
    "a> +b b>": "unknown moving",
    "a> +b b> +a a>": "unknown moving",
    "a> +b": "live",
    "+b a>": "live",
    "a> +b b> +a": "live",
    "a> +b b!": "absent",
    "a> +b b> +c c!": "absent",
}


@pytest.mark.parametrize("kind", THINGS)
@pytest.mark.parametrize(("story", "expected"), STORIES.items())
def test_a_flight_is_open_after_the_upgrade_only_if_it_was_before(story, expected, kind):
    desk = agents_return(migrated(played(story, THINGS[kind])))
    desk.decide(requests.Roster())
    desk.roll_call()
    assert desk.read(kind, "v") == expected
    if expected == "unknown moving":  # An arrival ends it, as it would have before.
        desk.report("c", THINGS[kind]("c"))
        desk.report("c", removed=THINGS[kind]("c"), why="deleted")
        desk.roll_call()
        assert desk.read(kind, "v") == "absent"
