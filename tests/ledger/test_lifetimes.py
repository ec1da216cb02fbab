"""How long each stored fact lasts. See journal/what-ends-with-an-incident.md."""

from copy import deepcopy

import pytest
from msgspec import Struct, structs

from rollcall.model import requests
from rollcall.model.rows import HostRow
from rollcall.replica.facts.deeds import Record
from rollcall.replica.facts.operator import Release
from rollcall.replica.facts.proofs import NO_PROOF
from rollcall.replica.facts.standby import Aside
from rollcall.replica.facts.state import State
from tests.standby.test_cycle import Cycle

# Each with a value that it may have. Whatever ends with a generation ends with an incident too.
GENERATION = {
    "operator.sealed": {"s": 1},
    "evidence.untrusted_registrars": {"s": "why"},
    "evidence.untrusted_reaches": {"s": "why"},
}
INCIDENT = {
    "operator.roster": True,
    "operator.attested": {"gone": True},
    "operator.releases": {"s": Release(1, NO_PROOF)},
    "operator.released": {("s", "10.0.0.9"): 1},
    "operator.spared": {"s": {"10.0.0.9"}},
    "operator.unheard_at_release": {"gone": 1},
    "operator.listed_since": {("s", "10.0.0.9", "p"): 1},
    "operator.released_attachments": {("v", "web"): 1},
    "operator.volume_kinds": {"v": "multi"},
    "operator.assigned": {"item": ("ana", "a note")},
    "map.roster_hosts": {"hv00": HostRow("hv00")},
    "map.pulled_before_roster": {"hv00": []},
    "map.retired": {"gone": 1},
    "map.retired_racks": {"r9": 1},
    "standby.aside": {("rogue", "vm", "web", ""): Aside("ana", "why", 1)},
    "handback.released": {"gone"},
    "handback.acted": 1,
    "deeds.present": Record(dropped=1),
}
OTHERS = {
    "an incident's own course, which its start and its end set": {
        "epoch": "signed generation has_settled",
        "standby": "since cut arrivals trial interrupted released",
        "evidence": "proved",
        "handback": "closed closed_at is_late heard release",
    },
    "until its work is done, which no later incident carries on": {
        "operator": "chores pending",
        "requests": "jobs due open_terms",
        "plans": "running",
    },
    "until a report or a backup outdates it": {
        "operator": "abandoned abandoned_ports",
        "requests": "reservations noted to_note given unreported",
        "handback": "owed left scripted control_plane warrants stamps",
        "map": "reported_hosts backup_hosts named_hosts retired_uncabled reported_subnets former_subnets added_subnets "
        "backup_subnets usage backup_holders unsure_vms displaced stand_ins former_gateways observed_hosts "
        "outdated_subnets",
    },
    "for good, since it only records or forbids": {
        "epoch": "ordered last_generation highest_generation secret revoked revocations first_generation "
        "strangers_generation",
        "standby": "samples",
        "evidence": "lost given_up",
        "operator": "once_attested barred written_off decided decided_terms spoken spoken_floor leaps "
        "noted handed_back_at",
        "requests": "created refused created_terms refused_terms spent_ids broken",
        "plans": "runs trimmed",
        "map": "excused",
        "deeds": "last",
    },
}
# These follow the log's eras, the backup and the reports, whatever the incident.
WHOLE_SECTIONS = {"history", "backup", "fleet", "moves", "audit", "news"}


def test_each_field_says_how_long_it_lasts():
    sections = {name: each for name, each in structs.asdict(State()).items() if isinstance(each, Struct)}
    stored = [f"{n}.{field}" for n in sections.keys() - WHOLE_SECTIONS for field in sections[n].__struct_fields__]
    others = [f"{n}.{field}" for each in OTHERS.values() for n, fields in each.items() for field in fields.split()]
    assert sorted(stored) == sorted([*GENERATION, *INCIDENT, *others])


@pytest.mark.parametrize("name", GENERATION | INCIDENT)
def test_it_ends_then(name):
    desk, (section, field) = Cycle(hypervisors=2), name.split(".")
    setattr(getattr(desk.state, section), field, deepcopy((GENERATION | INCIDENT)[name]))
    if name in GENERATION:
        desk.decide(requests.Epoch(generation=desk.next_generation()))
    else:
        desk.hand_back()
        desk.finish()
        desk.begin(generation=desk.next_generation())
    assert desk.state.in_incident
    assert getattr(getattr(desk.state, section), field) == getattr(getattr(State(), section), field)
