"""An order that comes before its backup has been read."""

from itertools import permutations
from random import Random

import pytest

from rollcall.model import blocks, requests
from rollcall.model.protocol import log
from rollcall.model.signed import Generation, sign
from rollcall.replica.columns import shelves
from rollcall.replica.control.follow import follow
from rollcall.replica.control.node import Node
from rollcall.replica.facts import entries
from rollcall.replica.ledger import prefetch
from tests.ledger.desk import KEY, Desk, host_row, merged, rows, vm
from tests.ledger.test_prefetch import ahead

EARLY = requests.BEING_READ + "1"
SUBNETS = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24"}])
BACKUP = merged(rows(hosts=[host_row("a")]), SUBNETS, vm("gone", "a", ip="10.0.0.5"))


def order_early(desk, id):
    signed = sign(Generation(100, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin(id, "operator", requests.Rebuild(generation=signed, backup=EARLY, parts=1)))


def reported():
    desk = Desk(order=False)
    order_early(desk, "early")
    desk.decide(requests.Roster(hosts=[host_row("a")]))
    desk.join("a", SUBNETS, vm("v", "a"))
    desk.run(2)
    return desk


def test_agents_report_but_nothing_is_proven_or_granted_until_the_backup_is_saved():
    desk = reported()
    assert (desk.read("vm", "v"), desk.read("vm", "gone")) == ("live", "unknown unconfirmed")
    assert desk.provision("early", ip="10.0.0.5").problem.code == "not-rebuilt"
    session = desk.source("a").session
    desk.order(BACKUP)
    desk.run(1)
    assert desk.source("a").session == session
    assert (desk.read("vm", "gone"), desk.read("ip", "10.0.0.5", "s")) == ("absent", "reserved")
    assert desk.provision("late", ip="10.0.0.6").outcome == "created"


def test_a_late_copy_of_the_early_order_drops_no_backup():
    desk = reported()
    desk.order(BACKUP)
    order_early(desk, "again")
    desk.run(1)
    assert desk.read("ip", "10.0.0.5", "s") == "reserved"


PARTS = [
    blocks.encode(part)[0] for part in (merged(rows(hosts=[host_row("a")]), SUBNETS), vm("gone", "a", ip="10.0.0.5"))
]
STRAY = blocks.encode(vm("stray", "a", ip="10.0.0.7"))[0]


def closing(desk, read_as=EARLY, parts=2):
    order = requests.Rebuild(generation=desk.world.state.epoch.signed, backup="b", parts=parts, read_as=read_as)
    return entries.Begin("closing", "operator", order)


def lead(desk):
    """Until a leader has proposed the last part, which is then committed."""
    node = Node(0, Random(0))
    node.world, node.status = desk.world, log.LogStatus(0, "leader", desk.world.state.term, 0, True, "")
    while desk.world.state.backup.missing:
        node.advance(0.5, 0)
        for proposal in node.to_log:
            if isinstance(entry := entries.decode(proposal.data)[1], entries.BackupPart):
                desk.commit(entry)
        node.to_log.clear()
    desk.run(1)


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("steps", list(permutations(range(3))))
def test_parts_may_come_before_and_after_the_order_that_counts_them(steps, restart):
    desk = reported()
    sent = [*(entries.BackupPart(EARLY, *part) for part in enumerate(PARTS)), closing(desk)]
    for step in steps:
        assert desk.read("vm", "gone") == "unknown unconfirmed" and desk.world.state.backup.missing
        desk.commit(entries.BackupPart("b", 2, b""))  # The leader's last part is void until its turn.
        desk.commit(sent[step])
        if restart:
            desk.restart()
        desk.run(1)
    assert desk.read("vm", "gone") == "unknown unconfirmed"
    lead(desk)
    assert (desk.read("vm", "gone"), desk.read("ip", "10.0.0.5", "s")) == ("absent", "reserved")
    assert (desk.world.state.backup.id, desk.world.state.backup.parts) == ("b", 2)


@pytest.mark.parametrize(("read_as", "number"), [("", 0), (requests.BEING_READ + "2", 0), (EARLY, 2)])
def test_the_parts_of_another_reading_are_dropped(read_as, number):
    desk = reported()
    desk.commit(entries.BackupPart(EARLY, number, STRAY))
    desk.commit(closing(desk, read_as))
    desk.commit(entries.BackupPart(EARLY, 1, STRAY))
    assert desk.world.state.backup.missing == {0, 1}
    for part in enumerate(PARTS):
        desk.commit(entries.BackupPart("b", *part))
    assert desk.world.backup.find("vms", ("gone",)) and not desk.world.backup.find("vms", ("stray",))


def test_a_part_beyond_the_count_leaves_no_row_although_it_was_indexed_ahead():
    desk = reported()
    early = [entries.BackupPart(EARLY, *part) for part in enumerate([*PARTS, STRAY])]
    for entry in (*early[:2], closing(desk)):
        desk.log_only(entry)
    for entry in ahead(desk, desk.judged(), early[2]):
        while not prefetch.is_ready(desk.world):
            pass
        follow(desk.world, entry)
    lead(desk)
    assert desk.world.backup.find("vms", ("gone",)) and not desk.world.backup.find("vms", ("stray",))


@pytest.mark.parametrize("guess", [1, 300_000, 2**39])
def test_a_wrong_guess_of_the_rows_changes_no_answer(guess, monkeypatch):
    for name, value in {"_FEWEST_FORESEEN": 1, "_MOST_FORESEEN": 400_000, "_MOST_ROOM": 4096}.items():
        monkeypatch.setattr(shelves, name, value)
    desk, guessed = Desk(order=False), {"ips": guess, "vms": 1, "other": 5}
    signed = sign(Generation(100, desk.world.state.store, 0), KEY)
    desk.commit(entries.Begin("", "", requests.Rebuild(generation=signed, backup=EARLY, parts=1, rows=guessed)))
    for part in enumerate(PARTS):
        desk.commit(entries.BackupPart(EARLY, *part))
    desk.commit(closing(desk))
    lead(desk)
    desk.decide(requests.Roster(hosts=[host_row("a")]))
    for first in (0, 100):
        reported = [vm(f"v{n}", "a", ip=f"10.0.0.{n + 10}") for n in range(first, first + 100)]
        desk.report("a", merged(*reported)) if first else desk.join("a", SUBNETS, *reported)
    desk.run(2)
    assert {desk.read("vm", f"v{n}") for n in range(200)} == {"live"}
    assert (desk.read("vm", "gone"), desk.read("ip", "10.0.0.5", "s")) == ("absent", "reserved")
