"""Time that nobody watched, and changes that a script lists again. The clock and the script's output are the test's."""

import json
import time

import pytest

from rollcall.agent.core.inventory import Inventory
from rollcall.agent.machines import script
from rollcall.model import blocks
from rollcall.model.machine import Blind

GAP_S = 60
DISK = {"attachments": [{"volume": "d", "vm": "web"}]}


def guest(name):
    port = {"port": f"{name}-port"}
    return {"vms": [{"vm": name}], "ports": [port | {"vm": name}], "ips": [port | {"subnet": "s", "ip": "10.0.0.5"}]}


WEB = guest("web") | DISK


class Host:
    """Its script lists `none` of its changes, each `once`, or all that are `journal_s` old or less."""

    def __init__(self, machine, lists, journal_s=600, age=lambda seconds: seconds):
        self.now, self.scan_s, self.act_s, self.fails = 1000.0, 0.05, 0.0, False
        self.tables, self._events, self._read = {table: [] for table in WEB}, [], 0
        self._open, self._lists, self._journal_s, self._age = machine, lists, journal_s, age

    def start(self):
        self.machine = self._open(
            {"type": "exec", "command": ["scan"], "act": ["act"], "gap_s": GAP_S, "timeout_s": 30}
        )
        self.inventory = Inventory()
        self.poll()

    def run(self, command, *_):
        if command == ["act"]:
            self.now += self.act_s
            return b""
        document = dict(self.tables)
        if self._lists == "once":
            document["changes"] = [event for _, event in self._events[self._read :]]
        elif self._lists == "journal":
            recent = [(self.now - at, event) for at, event in self._events if self.now - at <= self._journal_s]
            document["changes"] = [event | {"age_s": self._age(seconds)} for seconds, event in recent]
            document["journal_s"] = self._journal_s
        self._read, self.now = len(self._events), self.now + self.scan_s
        return b"" if self.fails else json.dumps(document).encode()

    def add(self, rows):
        self.tables = {table: found + rows.get(table, []) for table, found in self.tables.items()}

    def drop(self, rows):
        self.tables = {
            table: [r for r in found if r not in rows.get(table, ())] for table, found in self.tables.items()
        }

    def log(self, rows, why):
        self.now += 0.1
        self._events.append((self.now, {"remove": rows, "why": why}))

    def remove(self, rows, why=""):
        self.drop(rows)
        self.log(rows, why)

    def poll(self, times=1):
        """The causes of the changes that the agent took for news."""
        told = []
        for _ in range(times):
            while not self.machine.stale():
                self.now += 1
            self.inventory.apply(scan := self.machine.scan(), self.now)
            told += [change.why for change in scan.changes]
        return told

    def causes(self, table, since):
        return {each.why for each in self.inventory.since(since).departures if blocks.decode(each.blocks).get(table)}

    @property
    def holding(self):
        told = self.inventory.holds.told
        return "unsure" if told.is_unsure else " ".join({hold.id for hold in told.holds})


STYLES = {
    "no changes": {"lists": "none"},
    "each once": {"lists": "once"},
    "a journal": {"lists": "journal"},
    "in whole seconds": {"lists": "journal", "age": int},
    "in whole minutes": {"lists": "journal", "age": lambda seconds: seconds // 60 * 60},
    "with no ages": {"lists": "journal", "age": lambda _: 0},
}
JOURNALS = [name for name, style in STYLES.items() if style["lists"] == "journal"]


@pytest.fixture
def watched(machine, monkeypatch):
    def make(style, **more):
        host = Host(machine, **STYLES[style] | more)
        monkeypatch.setattr(time, "monotonic", lambda: host.now)
        monkeypatch.setattr(script, "run", host.run)
        host.start()
        host.poll(25)
        assert not host.holding
        return host

    return make


def an_action(host, seconds):
    host.act_s = seconds
    host.machine.act("stop", {})


def a_pause(host, seconds):
    host.now += seconds


def a_pause_in_a_scan(host, seconds):
    usual_s, host.scan_s = host.scan_s, seconds
    host.poll()
    host.scan_s = usual_s


def failed_scans(host, seconds):
    host.fails = True
    for _ in range(seconds):
        host.now += 1
        with pytest.raises(Blind):
            host.machine.scan()
    host.fails = host.inventory.is_watching = False


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("seconds", [12, 100, 1000])
@pytest.mark.parametrize("has_left_before", [False, True])
@pytest.mark.parametrize("stretch", [an_action, a_pause, a_pause_in_a_scan, failed_scans])
def test_a_visit_that_no_scan_saw_is_held_or_doubted_for_a_whole_gap(watched, stretch, has_left_before, seconds, style):
    host = watched(style)
    if has_left_before:
        host.add(WEB)
        host.poll()
        host.remove(WEB, "migrated")
        host.poll(25)
        assert not host.holding
    stretch(host, min(seconds, 100) if stretch is failed_scans else seconds)
    host.log(WEB, "migrated")
    left = host.now
    while host.now < left + GAP_S - 4:
        host.poll()
        assert host.holding
    host.poll(25)
    assert not host.holding


@pytest.mark.parametrize("style", JOURNALS)
@pytest.mark.parametrize("stretch", [an_action, a_pause, a_pause_in_a_scan])
def test_a_journal_that_covers_the_stretch_keeps_its_host_sure(watched, stretch, style):
    stretch(host := watched(style, journal_s=40), 20)
    host.poll()
    assert not host.holding


@pytest.mark.parametrize("scan_s", [0.05, 4, 27])
def test_a_host_stays_sure_through_short_actions_and_its_usual_scans(watched, scan_s):
    host = watched("no changes")
    host.scan_s = scan_s
    host.poll(30)
    an_action(host, 5)
    host.poll()
    assert not host.holding


@pytest.mark.parametrize("style", ["each once", *JOURNALS])
@pytest.mark.parametrize("why", ["", "migrated", "deleted"])
def test_each_departure_is_told_once(watched, why, style):
    host = watched(style)
    for _ in range(3):
        host.add(WEB)
        assert host.poll(2) == []
        host.remove(WEB, why)
        assert host.poll(5) == [why]
    host.add(guest("heir"))
    assert host.poll(250) == []


@pytest.mark.parametrize("style", ["each once", *JOURNALS])
@pytest.mark.parametrize("polls", [0, 1, 5])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("freed", "why"), [(DISK, "detached"), (WEB, "deleted")])
def test_an_old_cause_frees_nothing_that_has_come_back(watched, freed, why, restarts, polls, style):
    host = watched(style)
    host.add(WEB)
    host.poll()
    version = host.inventory.version
    host.remove(freed, why)
    host.poll(polls // 2)
    host.add(freed)
    host.poll(polls)
    host.remove(WEB)
    host.start() if restarts else host.poll()
    assert host.causes("attachments", 0 if restarts else version) <= {""} and host.holding


@pytest.mark.parametrize("why", ["migrated", "deleted"])
def test_a_cause_is_not_lost_if_the_journal_is_a_run_ahead_of_the_tables(watched, why):
    host = watched("a journal")
    host.add(WEB)
    host.poll()
    host.log(WEB, why)
    host.poll()
    version = host.inventory.version
    host.drop(WEB)
    host.poll()
    assert host.causes("vms", version) == {why}


def test_an_entry_that_may_be_new_or_old_lengthens_the_hold_and_is_no_new_step(watched):
    host = watched("each once")
    host.log(WEB, "migrated")
    assert host.poll() == ["migrated"]
    host.log(WEB, "migrated")
    assert host.poll() == [] and host.inventory.holds.due_at == host.now + GAP_S


def test_each_source_adds_its_timeout_to_the_deadline(machine):
    sources = [{"type": "exec", "command": ["true", name], "timeout_s": 4} for name in "ab"]
    assert machine(*sources).deadline_s == 8


@pytest.mark.parametrize("style", STYLES)
def test_a_failed_scan_leaves_a_doubt_only_if_it_may_have_used_up_changes(watched, style):
    failed_scans(host := watched(style, journal_s=40), 2)
    host.poll()
    assert host.holding == ("unsure" if style == "each once" else "")


@pytest.mark.parametrize(("seconds", "holding"), [(30, ""), (50, "unsure")])
def test_a_journal_covers_failed_scans_for_as_long_as_it_goes_back(watched, seconds, holding):
    failed_scans(host := watched("a journal", journal_s=40), seconds)
    host.poll()
    assert host.holding == holding


def test_a_failed_scan_ends_no_earlier_doubt(watched):
    (host := watched("no changes")).start()
    failed_scans(host, 1)
    host.poll()
    assert host.holding == "unsure"


@pytest.mark.parametrize(("scripts", "tells"), [(["once"], True), (["bare"], False), (["once", "bare"], False)])
def test_a_storage_node_says_whether_all_its_sources_tell_changes(machine, scripts, tells):
    outputs = {
        "once": '{"volumes": [{"volume": "a"}], "changes": []}',
        "bare": '{"volumes": [{"volume": "b"}], "hosts": [{"polled": ""}]}',
    }
    sources = ({"type": "exec", "command": ["echo", outputs[name]]} for name in scripts)
    (row,) = machine(*sources, kind="storage").scan().whole["hosts"]
    assert ("polled" not in row[-1]) == tells


def test_a_node_that_begins_to_print_changes_has_not_told_the_earlier_ones(machine, tmp_path):
    node, lost = machine({"type": "exec", "command": ["cat", str(tmp_path / "out")]}, kind="storage"), []
    for more in ("", ', "changes": []', ', "changes": []'):
        (tmp_path / "out").write_text(f'{{"volumes": [{{"volume": "a"}}]{more}}}')
        lost.append(node.scan().lost_events)
    assert lost == [False, True, False]


@pytest.mark.parametrize(("journal_s", "told"), [(0, None), (1e-6, 1e-6), (3600, None)])
def test_a_node_says_if_its_journal_is_short_of_the_previous_scan(machine, journal_s, told):
    output = f'{{"volumes": [{{"volume": "a"}}], "changes": [], "journal_s": {journal_s}}}'
    node = machine({"type": "exec", "command": ["echo", output]}, kind="storage")
    assert [node.scan().journal_s for _ in range(2)] == [None, told]
