"""A backup of another cloud is refused with the evidence, and any backup can be replaced."""

import pytest

from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import queue
from rollcall.replica.rules.verdicts import foreign
from tests.ledger.desk import KEY, Desk, host_row, new_id, rows, vm
from tests.sim.truth import merged

OURS, THEIRS = ["a", "b", "c"], ["p", "q", "r"]


def backup(hosts, prefix="v"):
    return merged(rows(hosts=map(host_row, hosts)), *(vm(f"{prefix}{n}", hosts[0]) for n in range(20)))


def order(desk, name, tables, generation=100, **terms):
    """Returns the problem, if any."""
    parts, hosts = blocks.encode(tables), [row[0] for row in tables.get("hosts", ())]
    signed = sign(Generation(generation, desk.world.state.store, 0), KEY)
    terms = {"host_count": len(hosts), "host_sample": hosts} | terms
    wanted, id = requests.Rebuild(generation=signed, backup=name, parts=len(parts), **terms), f"order {len(desk.log)}"
    desk.commit(entries.Begin(id, "operator", wanted))
    for number, part in enumerate(parts):
        desk.commit(entries.BackupPart(name, number, part))
    return desk.world.state.operator.decided[id][1]


def connected():
    desk = Desk(order=False)
    for host in OURS:
        desk.connect(host)
    return desk


def rebuilt(tables):
    desk = Desk(order=False)
    assert not order(desk, "first", tables)
    for host in OURS:
        desk.join(host, *(vm(f"v{n}", host) for n in range(20) if host == "a"))
    desk.settle()
    return desk


def test_it_is_refused_before_anyone_is_fenced_if_it_lists_no_connected_host():
    desk = connected()
    problem = order(desk, "theirs", backup(THEIRS))
    assert problem.code == "foreign-backup" and "p, q, r" in problem.evidence[0] and "a, b, c" in problem.evidence[0]
    assert not desk.world.state.epoch.ordered and not desk.world.state.backup.id
    assert not order(desk, "ours", backup(["c", *THEIRS])) and desk.world.state.reports_count


@pytest.mark.parametrize("terms", [{"trust": True}, {"host_count": 1000}])
def test_the_operators_word_or_too_thin_a_sample_lets_it_in(terms):
    assert not order(connected(), "theirs", backup(THEIRS), **terms)


@pytest.mark.parametrize("hosts", [OURS, THEIRS])
def test_one_that_shows_only_in_the_reports_is_one_queue_item_until_it_is_replaced(hosts):
    desk = rebuilt(backup(hosts, "w"))
    (item,) = queue.queue(desk.world)
    assert item.commands[0] == "rollcall rebuild --replace-backup" and any("w0" in line for line in item.evidence)
    desk.decide(requests.AddSubnet(subnet="s", network="n", cidr="10.0.0.0/24"))
    assert (desk.provision("early").problem.code, desk.read("scope", "cloud")) == ("foreign-backup", "blocked")
    assert order(desk, "second", backup(OURS)).code == "other-backup"
    assert not order(desk, "second", backup(OURS), replace=True)
    desk.decide(requests.Roster())
    desk.restart()
    assert desk.read("scope", "rack:r1") == "complete" and not queue.queue(desk.world)
    assert not desk.world.backup.find("vms", ("w0",)) and desk.provision("later").outcome == "created"


def test_it_can_be_dropped_or_trusted():
    desk = rebuilt(backup(THEIRS, "w"))
    assert not order(desk, "", {}, trust=True) and not foreign.once_reported(desk.world)
    assert desk.world.state.backup.id == "first"
    assert not order(desk, "", {}, replace=True)
    assert not desk.world.state.backup.id and sorted(desk.world.topology.hosts) == OURS


def test_a_confirmed_list_keeps_its_hosts_when_the_backup_is_replaced():
    desk = rebuilt(backup([*OURS, "dark"]))
    desk.decide(requests.Roster())
    assert not order(desk, "second", backup(OURS), replace=True)
    assert "dark" in desk.world.cover.everyone().missing


def test_hosts_that_were_renamed_are_no_sign_while_the_vms_are_the_same():
    assert not foreign.once_reported(rebuilt(backup(THEIRS)).world)


def test_a_later_backup_with_a_higher_epoch_needs_a_higher_generation():
    desk = rebuilt(backup(OURS))
    assert order(desk, "second", backup(OURS), replace=True, backup_epoch=500).code == "older-generation"
    assert not order(desk, "second", backup(OURS), 501, replace=True, backup_epoch=500)
    assert (desk.world.state.epoch.generation, desk.world.state.backup.id) == (501, "second")


@pytest.mark.parametrize("is_ours", [True, False])
def test_a_backup_is_not_judged_while_the_reports_have_yet_to_take_its_ids(is_ours):
    uuids, desk = [new_id(str(number)) for number in range(foreign.FEWEST_VMS)], Desk(order=False)
    desk.order({}, observe=True)
    desk.join("a", rows(vms=[{"vm": uuid, "host": "a", "made_up": "vm"} for uuid in uuids]), made_up=True)
    listed = [{"vm": str(n), "host": "a", "uuid": uuid if is_ours else new_id(uuid)} for n, uuid in enumerate(uuids)]
    order = requests.Rebuild(generation=None, backup="b", parts=1)
    desk.commit(entries.Begin("with a backup", "operator", order))
    desk.log_only(entries.BackupPart("b", 0, *blocks.encode(rows(vms=listed))))
    assert desk.state.backup.unrenamed and not foreign.once_reported(desk.world)
    desk.run(1)
    assert not desk.state.backup.unrenamed and bool(foreign.once_reported(desk.world)) != is_ours
