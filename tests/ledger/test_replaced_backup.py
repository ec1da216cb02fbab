"""A release outlasts a change of backup, for the rows that it had freed and no others."""

from rollcall.model import blocks, requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.facts import entries
from rollcall.replica.queries import census
from tests.ledger.desk import KEY, host_row, rows
from tests.ledger.test_parts_in_flight import SUBNET, cloud
from tests.sim.truth import merged

HOSTS = rows(hosts=[host_row(name) for name in ("hv1", "hv2", "st1")])


def listing(*ports):
    return rows(ips=[{"subnet": "s", "ip": f"10.0.0.{n}", "port": port} for n, port in enumerate(ports, 10)])


def replace(desk, name, backup):
    parts, signed = blocks.encode(merged(SUBNET, HOSTS, backup)), sign(Generation(100, desk.world.state.store, 0), KEY)
    order = requests.Rebuild(generation=signed, backup=name, parts=len(parts), replace=True)
    desk.commit(entries.Begin(name, "operator", order))
    for number, part in enumerate(parts):
        desk.commit(entries.BackupPart(name, number, part))
    desk.restart()
    desk.roll_call()
    assert desk.world.state.backup.id == name


def states(desk):
    found = census.take(desk.world, "ips")
    listed = {found.key(desk.world, at)[1]: census.LABELS[label][0] for at, label in enumerate(found.label)}
    assert all(desk.read("ip", ip, "s") == state for ip, state in listed.items())
    return [listed[ip] for ip in sorted(listed)]


def test_only_new_rows_are_reserved():
    desk = cloud(backup=listing("a", "b"))
    desk.decide(requests.Release())
    assert states(desk) == ["absent", "absent"]
    replace(desk, "second", listing("a", "other", "c"))
    assert states(desk) == ["absent", "reserved", "reserved"]
    replace(desk, "empty", {})
    replace(desk, "third", listing("a", "b", "c"))
    assert states(desk) == ["absent", "absent", "reserved"]


def test_an_address_that_was_never_released_stays_reserved():
    desk = cloud(backup=listing("a", "b"))
    desk.decide(requests.Release(subnet="s", ips=["10.0.0.11"]))
    replace(desk, "second", listing("a", "b"))
    assert states(desk) == ["reserved", "absent"]
