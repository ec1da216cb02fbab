"""Recording a standby's course."""

from itertools import pairwise

import numpy as np

from rollcall.model.tables import Key
from rollcall.model.views import Sample
from rollcall.replica.columns.column import view
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.standby import Aside
from rollcall.replica.ledger import backup, hosts, resources

HOUR_S, DAY_S = 3600, 86_400
KEPT_HOURS, KEPT_DAYS = 168, 400  # Of each, the last sample.


def record(facts: Facts, effect: effects.OfStandby) -> None:
    """Records a decision of a standby, or the decision to become one."""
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
        case effects.AgedOut(retirements, subnets, gateways, restated):
            hosts.expect_again(facts, retirements)
            facts.topology.drop_former(subnets, gateways)
            facts.topology.restate_former(restated)
            facts.claims.redescribed.update(subnets, gateways)
            if subnets or restated:
                resources.outdate_subnets(facts)
                renaming.rejoin_subnets(facts)


def _unreported(facts: Facts, table: str) -> list[Key]:
    keys = view(facts.backup.columns.keys[table])
    rows = np.flatnonzero(~within(keys, view(facts.claims.columns.keys[table])))
    return facts.backup.columns.rows(table, rows, 2) if len(rows) else []


def _released(facts: Facts) -> dict[str, int]:
    """Of the backup's rows that no agent has reported."""
    operator, found = facts.state.operator, {}
    if operator.releases or operator.released:
        found["ips"] = sum(
            (subnet, ip) in operator.released
            or (subnet in operator.releases and ip not in operator.spared.get(subnet, ()))
            for subnet, ip in _unreported(facts, "ips")
        )
    if operator.released_attachments:
        found["attachments"] = len(operator.released_attachments.keys() & _unreported(facts, "attachments"))
    return found


def add_sample(facts: Facts, entry: entries.Sampled) -> None:
    """Keeps a new sample of this spell of standing by, and thins out the older ones."""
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
    """Ends the spell of standing by, and keeps what a late hand-back needs to resume it."""
    standby = facts.state.standby
    if standby.since:
        resources.outdate_subnets(facts)
        standby.interrupted = standby.since, standby.cut, standby.arrivals, standby.trial
    standby.since, standby.cut, standby.arrivals, standby.trial = 0, 0, [], None
    backup.give_up_next(facts)
