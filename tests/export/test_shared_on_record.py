"""An address whose agent cannot see that it is shared. See journal/bugs/router-pair.md."""

import pytest

from rollcall.model import blocks, requests
from rollcall.replica.facts import entries
from rollcall.replica.queries import diff
from tests.export.test_truthful import SUBNET, VIP, cloud, holder, listed, table
from tests.ledger.desk import Desk, host_row, rows, vm
from tests.ledger.test_model import everything
from tests.sim.truth import merged

ON_RECORD = merged(holder("a", "hv1"), holder("b", "hv2"))
FOR_ANY_PORT = rows(ips=[{"subnet": "s", "ip": VIP, "shared": "true"}])


def router(name, host, unseen="shared sharers"):
    return holder(name, host, shared="false", unseen=unseen)


def answers(desk):
    exported = sorted((row["port"], row["state"], row["shared"]) for row in table(desk, "ips"))
    return everything(desk.world), exported, listed(desk, "ip"), diff.diff(desk.world, "", 100).totals


@pytest.mark.parametrize("silent", [[], ["hv2"], ["hv1", "hv2"]])
@pytest.mark.parametrize("backup", [ON_RECORD, FOR_ANY_PORT, merged(FOR_ANY_PORT, holder("a", "hv1"))])
def test_every_answer_is_as_if_the_agents_had_said_so(backup, silent):
    desks = [cloud(backup, hv1=each("a", "hv1"), hv2=each("b", "hv2")) for each in (holder, router)]
    for desk in desks:
        for host in silent:
            desk.cut(host)
        desk.restart()
    assert answers(desks[0]) == answers(desks[1])


@pytest.mark.parametrize("backup", [{}, holder("a", "hv1"), merged(router("a", "hv1"), router("b", "hv2"))])
def test_it_is_a_conflict_unless_the_backup_calls_each_port_a_sharer(backup):
    desk = cloud(backup, hv1=router("a", "hv1"), hv2=router("b", "hv2"))
    assert (desk.read("ip", VIP, "s"), listed(desk, "ip")) == ("unknown conflict", [VIP])


@pytest.mark.parametrize("unseen", ["", "shared"], ids=["a card's only address", "an earlier agent's"])
def test_a_row_with_no_port_speaks_only_for_claims_that_ask(unseen):
    desk = cloud(FOR_ANY_PORT, hv1=router("a", "hv1"), hv2=router("b", "hv2", unseen))
    assert desk.read("ip", VIP, "s") == "unknown conflict"


def test_many_addresses_of_two_ports_follow_a_backup_that_comes_late():
    def addresses(name, numbers, **cells):
        own = {"subnet": "s", "port": f"{name}-port", "host": "hv1"} | cells
        return merged(vm(name, "hv1"), rows(ips=[own | {"ip": f"10.0.0.{number}"} for number in numbers]))

    desk, held = Desk(), range(10, 110)
    desk.join("hv1", *(addresses(name, held, unseen="shared") for name in "ab"))
    for name, shared in (("first", held[::2]), ("second", held[::5])):
        desk.world.judge()
        desk.restart()
        backup = merged(
            rows(hosts=[host_row("hv1")], subnets=[SUBNET]), *(addresses(n, shared, shared="true") for n in "ab")
        )
        (part,) = blocks.encode(backup)
        order = requests.Rebuild(generation=desk.world.state.epoch.signed, backup=name, parts=1, replace=True)
        desk.commit(entries.Begin(name, "operator", order))
        desk.commit(entries.BackupPart(name, 0, part))
        desk.settle()
        everything(desk.world)
        assert [number for number in held if desk.read("ip", f"10.0.0.{number}", "s") == "live"] == list(shared)
