"""Recording a standby's course."""

from itertools import pairwise

import numpy as np

from rollcall.model.views import Sample
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.standby import Aside
from rollcall.replica.ledger import backup, hosts, resources

HOUR_S, DAY_S = 3600, 86_400
KEPT_HOURS, KEPT_DAYS = 168, 400  # Of each, the last sample.


def record(facts: Facts, effect: effects.OfStandby) -> None:
    state, standby = facts.state, facts.state.standby
    match effect:
        case effects.StoodBy():
            standby.since, standby.released = state.index, _released(facts)
            hosts.forget_words(facts)
            resources.forget_words(facts)
        case effects.StandbyResumed() if standby.interrupted:
            standby.since, standby.cut, standby.arrivals, standby.trial = standby.interrupted
        case effects.PutAside(names, who, why):
            standby.aside |= {name: Aside(who, why, state.index) for name in names}
        case effects.TakenBack(names):
            for name in names:
                standby.aside.pop(name, None)
        case effects.Tried(trial):
            standby.trial = trial
        case effects.AgedOut(retirements, subnets, gateways):
            hosts.expect_again(facts, retirements)
            facts.topology.drop_former(subnets, gateways)
            facts.claims.redescribed.update(subnets, gateways)
            if subnets:
                renaming.rejoin_subnets(facts)


def _released(facts: Facts) -> dict[str, int]:
    operator, ips = facts.state.operator, 0
    if operator.releases and len(facts.backup.columns.keys["ips"]):
        subnets, places = facts.backup.columns.values("ips", 0)
        ips = int(np.array([name in operator.releases for name in subnets])[places].sum())
        ips -= sum(map(len, operator.spared.values()))
    ips += sum(subnet not in operator.releases for subnet, _ in operator.released)
    return {"ips": max(ips, 0), "attachments": len(operator.released_attachments)}


def add_sample(facts: Facts, entry: entries.Sampled) -> None:
    standby, sample = facts.state.standby, entry.sample
    if not 0 < standby.since <= sample.index or (standby.samples and sample.index <= standby.samples[-1].index):
        return
    gone = set(entry.gone)
    for name, aside in standby.aside.items():
        aside.seen = aside.seen if name in gone else max(aside.seen, sample.index)
    hourly = _last_of_each([*standby.samples, sample], HOUR_S)
    standby.samples = _last_of_each(hourly[:-KEPT_HOURS], DAY_S)[-KEPT_DAYS:] + hourly[-KEPT_HOURS:]


def _last_of_each(samples: list[Sample], period_s: int) -> list[Sample]:
    """In the log's order, so that a clock which jumps costs no others."""
    pairs = pairwise(samples)
    return [each for each, after in pairs if each.at // period_s != after.at // period_s] + samples[-1:]


def end(facts: Facts) -> None:
    standby = facts.state.standby
    if standby.since:
        standby.interrupted = standby.since, standby.cut, standby.arrivals, standby.trial
    standby.since, standby.cut, standby.arrivals, standby.trial = 0, 0, [], None
    backup.give_up_next(facts)
