"""A roster that a restore has put in doubt counts as none. See journal/bugs/suspended-roster-blocks-cabled-racks.md."""

import pytest

from rollcall.model import requests
from rollcall.model.signed import Generation, sign
from rollcall.replica.queries.status import needs_roster
from tests.ledger.desk import KEY, rows
from tests.ledger.test_eras import HOSTS, cloud, ending, wish
from tests.ledger.test_grants import come_back, decline, new_term


def restored(cabled, retired=()):
    desk = cloud([host for host in HOSTS if host["host"] not in retired])
    desk.report("sw", rows(links=[{"host": "sw", "peer": peer} for peer in cabled]))
    if retired:
        desk.decide(requests.Retire(hosts=list(retired)))
    hosts = list(desk.connections)
    new_term(desk, "cold")
    decline(desk, "b", "continuity", 100)
    desk.decide(requests.Epoch(generation=sign(Generation(200, desk.state.store, 0), KEY)))
    come_back(desk, *hosts)
    desk.run(12)
    assert desk.state.history.list_in_doubt
    return desk


@pytest.mark.parametrize(
    ("cabled", "retired", "granted"), [("ab", "", ["far", "flat"]), ("b", "", ["far"]), ("", "", []), ("b", "a", [])]
)
def test_whole_cables_still_account_for_a_rack_but_not_for_a_retirement(cabled, retired, granted):
    world = (desk := restored(cabled, list(retired))).world
    assert [name for name in ("far", "flat") if world.cover.reach(world.topology.subnet(name)).covered()] == granted
    assert needs_roster(world) == ("flat" not in granted)
    assert (ending(desk, wish(desk, vm="", subnet="flat")) == "created") == ("flat" in granted)
