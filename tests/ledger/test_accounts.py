"""What the operator is told of decisions and losses is whole, and says one thing."""

from rollcall.model import requests
from rollcall.replica.queries import diff, explain, losses, status
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.ledger.test_backup_follows import closing, reported
from tests.ledger.test_grounds import answer, approved, finish, start

SUBNET = rows(subnets=[{"subnet": "s", "network": "n", "cidr": "10.0.0.0/24", "registrar": "sw"}])


def decisions(desk):
    return [record.what for record in desk.state.audit.decisions]


def bound(*ips):
    return rows(ips=[{"subnet": "s", "ip": ip, "port": f"{port}-port", "host": "sw"} for ip, port in ips])


def leftovers(count):
    desk = Desk(merged(rows(hosts=[host_row("a"), host_row("sw")]), SUBNET))
    desk.join("a")
    desk.join("sw", SUBNET, bound(*((f"10.0.0.{n}", f"gone-{n}") for n in range(1, count + 1))))
    desk.settle()
    start(desk, approved(desk, requests.Goal(goal="leftovers")))
    return desk


def test_every_step_of_a_plan_is_in_the_audit_log():
    (record,) = [what for what in decisions(leftovers(62)) if what.startswith("Applied plan")]
    assert all(f"unbind 10.0.0.{n} on sw" in record for n in range(1, 63))


def test_so_is_where_a_plan_stopped():
    desk = leftovers(3)
    answer(desk)
    finish(desk, "sw")
    desk.cut("sw")
    desk.decide(requests.Retire(hosts=["sw"]))
    desk.run(1)
    (record,) = [what for what in decisions(desk) if " stopped. " in what]
    assert "Steps carried out: 1" in record


def test_so_is_every_host_that_was_written_off():
    hosts = [f"dark-{n}" for n in range(60)]
    desk = Desk(rows(hosts=[host_row(host) for host in hosts]))
    desk.decide(requests.Attest(hosts=hosts))
    assert set(decisions(desk)[-1].partition(": ")[2].split(", ")) == set(hosts)


def test_a_rebuild_that_began_before_its_backup_was_read_is_ordered_once():
    desk = reported()
    desk.commit(closing(desk))
    ordered, _, read = decisions(desk)
    assert ordered == "Ordered the rebuild in generation 100, with a backup that was still being read"
    assert read.startswith("Finished reading the backup")


def retired(*dark):
    """One address of the lost VM is still bound, and the other is not."""
    lost = merged(vm("lost", "old", ip="10.0.0.5"), rows(ips=[{"subnet": "s", "ip": "10.0.0.6", "port": "lost-port"}]))
    hosts = [host_row("a"), host_row("sw"), host_row("old", "r2"), *map(host_row, dark)]
    desk = Desk(merged(rows(hosts=hosts), SUBNET, lost))
    desk.join("a")
    desk.join("sw", SUBNET, bound(("10.0.0.5", "lost")))
    desk.settle()
    desk.decide(requests.Retire(racks=["r2"]))
    desk.run(1)
    desk.roll_call()
    return desk


def lost(desk):
    counts, totals = losses.losses(desk.world, losses.retired(desk.world)).counts, diff.diff(desk.world, "", 0).totals
    assert counts == {kind: by.get("lost", 0) for kind, by in totals.items()}
    return counts["vm"], counts["ip"]


def test_the_losses_and_the_changes_count_the_same():
    assert lost(retired()) == (1, 2)
    assert lost(retired("dark"))[0] == 0  # The VM may have moved there.


def test_a_retired_host_keeps_its_rack_and_its_fields_their_source():
    desk = retired()
    (old,) = [host for host in status.hosts(desk.world) if host.host == "old"]
    assert (old.status, old.kind, old.rack) == ("retired", "hypervisor", "r2")
    assert set(explain.explain(desk.world, requests.Ref(kind="host", id="old")).field_sources.values()) == {"backup"}
