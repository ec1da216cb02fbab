"""A multi-attach volume with no owner is the project's to which it was promised first."""

import pytest

from rollcall.replica.queries import provisions
from tests.ledger.desk import rows
from tests.ledger.test_reservations import cancel, reserve, told
from tests.ledger.test_several_parts import cloud


def with_shared_volume():
    (desk := cloud()).report("st", rows(volumes=[{"volume": "shared", "host": "st", "multiattach": "true"}]))
    desk.roll_call()
    return desk


def test_a_reserved_one_goes_to_no_other_project_until_the_cancel():
    first = reserve(desk := with_shared_volume(), volume="shared", volume_project="acme")
    rival = desk.provision("rival", volume="shared", project="bolt")
    assert rival.problem and rival.problem.code == "volume-of-other-project"
    assert told(desk, first) == "reserved" and cancel(desk, first) == "cancelled"
    assert desk.provision("later", volume="shared", volume_project="bolt").outcome == "created"


@pytest.mark.parametrize("project", ["acme", ""])
def test_its_own_project_may_share_it(project):
    first = reserve(desk := with_shared_volume(), volume="shared", volume_project="acme")
    made = desk.provision("second", volume="shared", project=project)
    assert [claim.row.project for claim in desk.world.claims.current("vms", (made.vm,))] == ["acme"]
    assert told(desk, first) == "reserved"


@pytest.mark.parametrize("reserves", [(False, False), (True, False), (False, True), (True, True)])
def test_of_two_projects_that_ask_at_once_one_is_refused(reserves):
    desk = with_shared_volume()
    terms = zip(("acme", "bolt"), "ab", reserves, strict=True)
    asked = [desk.ask(name, volume="shared", volume_project=name, host=host, reserve=how) for name, host, how in terms]
    desk.run(15)
    assert [provisions.answer(desk.world, each).outcome for each in asked].count("refused") == 1
