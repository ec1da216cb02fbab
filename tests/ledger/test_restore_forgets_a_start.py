"""A start ends uncertain, and the store then starts cold. tests/sim/test_pending_steps.py has the real agent."""

import pytest

from rollcall.agent.core.pending import for_report
from rollcall.model.machine import UNCERTAIN
from rollcall.model.pending import Pending, of_step
from rollcall.model.protocol import agent
from rollcall.model.signed import Approval, contents
from tests.ledger import plain
from tests.ledger.desk import vm
from tests.ledger.test_grants import advance, come_back, decline, new_term
from tests.ledger.test_grounds import answer, approved, refusal, start
from tests.ledger.test_remedies import STOPPED, starting
from tests.ledger.test_second_thoughts import cloud


def two_copies():
    return cloud(a=STOPPED, b=vm("v", "b", "stopped", volume="d"))


def power_cut(desk, _):
    new_term(desk, "cold")
    come_back(desk, "a", "b", "st", "sw")
    advance(desk)
    return desk


def restore(_, told):
    new_term(desk := two_copies(), "cold")
    come_back(desk, "b", "st", "sw")
    decline(desk, "a", "continuity", 100)
    advance(desk)
    desk.report("a", pending=told)
    return desk


def new_store(_, told):
    (desk := two_copies()).report("a", pending=told)
    return desk


@pytest.mark.parametrize("fault", [power_cut, restore, new_store])
def test_no_rival_is_started_while_the_first_start_may_yet_take_effect(fault):
    start(desk := two_copies(), file := approved(desk, starting()))
    answer(desk)
    desk.report("a", outcomes=[agent.Outcome(desk.source("a").tasks[0].order.id, False, f"{UNCERTAIN}slow")])
    desk = fault(desk, for_report(of_step(contents(file.approvals[0], Approval))))
    desk.settle()
    desk.restart()
    assert refusal(desk, starting("v", "b")) == "may-be-in-use" and approved(desk, starting()).plan.steps


@pytest.mark.parametrize("backup_first", [True, False])
def test_it_follows_its_vm_to_the_backups_id(backup_first):
    copies, backup = (
        {host: plain.guest(1, host, power="stopped") for host in "ab"},
        plain.listed(1, "v", uuid=plain.uuid(1)),
    )
    desk = plain.cloud(backup if backup_first else {}, **copies)
    desk.report("a", pending=for_report([Pending("start", "vms", copies["a"]["vms"][0])]), made_up=True)
    plain.load(desk, backup, name="later")
    desk.report("a", made_up=True)
    desk.settle()
    assert refusal(desk, starting("v", "b")) == "may-be-in-use" and approved(desk, starting()).plan.steps
