"""Who may change each section of the state. `make lint` checks who may import what."""

import ast
from pathlib import Path

import pytest
from msgspec import Struct, structs

from rollcall import replica
from rollcall.replica.facts.state import State

OWNERS = {
    "epoch": ("ledger/order", "facts/fleet/sessions", "ledger/apply", "ledger/rehearsal"),
    "standby": ("ledger/standby", "ledger/backup"),
    "history": ("facts/history",),
    "backup": ("ledger/backup", "ledger/order", "facts/rows/renaming"),
    "fleet": (
        "facts/history/suspension",
        "facts/fleet",
        "facts/moves",
        "facts/rows/changes",
        "facts/rows/renaming",
        "ledger",
    ),
    "map": ("facts/fleet", "ledger/hosts", "ledger/resources", "ledger/reports"),
    "evidence": ("facts/history/losses", "ledger/handback", "ledger/order", "ledger/rulings"),
    "moves": ("facts/moves", "facts/rows/changes", "facts/rows/renaming"),
    "operator": ("facts/history/suspension", "ledger", "facts/fleet/sessions", "facts/rows/renaming"),
    "requests": ("facts/requests", "facts/history/eras", "ledger/jobs", "ledger/tasks"),
    "plans": ("ledger/plans",),
    "handback": ("ledger/handback",),
    "deeds": ("facts/state", "ledger/handback"),
    "news": ("facts/fleet/topology",),
    "audit": ("facts/audit", "facts/facts"),
}
CHANGING = {"add", "append", "clear", "discard", "extend", "insert", "pop", "popitem", "remove", "setdefault", "update"}


def changed(node):
    if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
        return node
    if isinstance(node, ast.Call) and getattr(node.func, "attr", "") in CHANGING:
        return node.func
    return node.args[0] if isinstance(node, ast.Call) and getattr(node.func, "id", "") == "remember" else None


def sections_written(source):
    """Through a path that names the section. It does not follow a local name."""
    found = set()
    for target in map(changed, ast.walk(ast.parse(source))):
        while isinstance(target, ast.Attribute | ast.Subscript):
            target = target.value
            name = getattr(target, "attr", "")
            if name == "map" or (name in OWNERS and ast.unparse(target.value).endswith("state")):
                found.add(name)
    return found


@pytest.mark.parametrize(
    ("source", "sections"),
    [
        ("world.state.epoch.generation += 1", {"epoch"}),
        ("del state.requests.jobs[vm]; topology.map.retired.pop(host)", {"requests", "map"}),
        ("remember(self._state.operator.decided, id, outcome, 10)", {"operator"}),
        ("jobs = state.requests.jobs.get(vm); world.backup.add(part)", set()),
    ],
)
def test_the_check_tells_a_change_from_a_read(source, sections):
    assert sections_written(source) == sections


def test_every_section_has_owners():
    assert OWNERS.keys() == {name for name, value in structs.asdict(State()).items() if isinstance(value, Struct)}


def test_only_its_owners_change_a_section():
    root = Path(replica.__file__).parent
    written = {str(file.relative_to(root)): sections_written(file.read_text()) for file in root.rglob("*.py")}
    assert [
        (file, each) for file, found in written.items() for each in found if not file.startswith(OWNERS[each])
    ] == []
