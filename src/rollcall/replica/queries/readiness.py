"""What if the database were lost now? Each of these ruins its `World`: see `forecast`."""

import math

from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.model.standby import Bounds, Check, Drift, DriftQuery, Forecast, Readiness
from rollcall.model.views import Sample
from rollcall.replica.decide.operator.standby import need_standby
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet import versions
from rollcall.replica.queries import drift as differences
from rollcall.replica.queries import time_left, way_back
from rollcall.replica.queries.forecast import forecast, rehearse
from rollcall.replica.queries.outlook import foreseen_hand_back, outlook
from rollcall.replica.queries.status import host_view
from rollcall.replica.rules.verdicts import foreign
from rollcall.replica.rules.world import World

SHOWN = 10  # Lines of evidence.
TRIAL_LASTS_S = 8 * 86_400


def drift(world: World, wanted: DriftQuery) -> Drift:
    index = world.state.index
    rehearse(world)
    return differences.page(differences.find(world), wanted, index)


def sample(world: World, now: float, key: str = "") -> entries.Sampled:
    index, found, items = world.state.index, forecast(world, key), differences.find(world)
    counts = differences.page(items, DriftQuery(limit=0), index)
    figures = Sample(
        index=index,
        at=now,
        recovered=found.share,
        blocked=found.blocked,
        silent=found.silent,
        drift=counts.lasting,
        aside=counts.aside,
    )
    return entries.Sampled(figures, sorted(world.state.standby.aside.keys() - set(map(differences.name_of, items))))


def readiness(world: World, bounds: Bounds, now: float, key: str = "") -> Readiness:
    state = world.state
    need_standby(world)
    hand_back = foreseen_hand_back(world)  # Before the rehearsal has held the daemons.
    unknown = time_left.without_daemons(world) if bounds.daemons else ([], False)
    index, found = state.index, forecast(world, key)
    counts = differences.page(differences.find(world), DriftQuery(limit=0), index)
    age_s = max(now - state.backup.taken_at, 0) if state.backup.taken_at else None
    checks = [_recovered(found, bounds), _subnets(found, bounds), _agents(world, found), _backup(world, age_s, bounds)]
    checks += [_drift(counts), *_repair(world, now), way_back.volumes(world), way_back.daemons(world, *unknown)]
    checks += [way_back.provision(world)] if bounds.provisions else []
    checks.append(way_back.hand_back(world, counts))
    return Readiness(
        index=index,
        ready=all(check.result != "failed" for check in checks),
        checks=checks,
        forecast=found,
        backup_age_s=age_s,
        drift=counts.lasting,
        trial=state.standby.trial,
        outlook=outlook(world, hand_back),
    )


def _recovered(found: Forecast, bounds: Bounds) -> Check:
    detail = f"{math.floor(found.share * 10_000) / 100:g}% of VMs would read live: {found.recovered:,} of {found.vms:,}"
    is_enough = 100 * found.recovered >= bounds.min_percent * found.vms
    return Check(name="recovered", result="ok" if is_enough else "failed", detail=detail)


def _subnets(found: Forecast, bounds: Bounds) -> Check:
    has_failed = found.blocked > bounds.max_blocked or found.cloud == "blocked"
    return Check(
        name="subnets",
        result="failed" if has_failed else "warning" if found.blocked else "ok",
        detail=f"{found.blocked:,} of {found.subnets:,} would block, and the cloud would be {found.cloud}",
        evidence=[
            f"{each.because}." + f" It waits for {', '.join(each.waiting_for[:3])}." * bool(each.waiting_for)
            for each in found.blocked_subnets[:SHOWN]
        ],
    )


def _agents(world: World, found: Forecast) -> Check:
    """A silent host only blocks what it could hold. One whose agent would not obey has daemons that nothing holds."""
    views = (host_view(world, host) for host in found.silent_hosts if host not in found.declining)
    unable = {each.host: each.detail for each in views if each.status in ("declined", "clone")}
    unable |= dict.fromkeys(versions.turned_away(world.state), "its agent is of another version")
    agents = filter(None, map(world.topology.agent, world.topology.hosts))
    unable |= {
        each.host: f"it would take no commands: {each.unfit}"
        for each in agents
        if each.reachable and each.unfit not in ("", AWAITS_SIGNATURE)
    }
    advice = {
        "Each has another signing key, and would decline the rebuild. Enrol it again.": found.declining,
        "Each would not obey, as its clock is over a day off. Set it, and restart the agent.": found.wrong_clocks,
        "Mend each, or `rollcall retire` one that is gone for good.": sorted(
            {*found.silent_hosts} - {*found.declining, *unable}
        ),
    }
    refusing = {*found.declining, *found.wrong_clocks, *unable}
    silent = found.silent - len(refusing.intersection(found.silent_hosts))
    return Check(
        name="agents",
        result="failed" if refusing else "warning" if found.silent else "ok",
        detail=f"{silent:,} of {found.hosts:,} do not report"
        + f", and {len(refusing):,} would not obey" * bool(refusing),
        evidence=[f"{host}: {why}." for host, why in sorted(unable.items())[:SHOWN]]
        + [
            f"{', '.join(hosts[:SHOWN])}{', ...' * (len(hosts) > SHOWN)}. {text}"
            for text, hosts in advice.items()
            if hosts
        ],
    )


def _backup(world: World, age_s: float | None, bounds: Bounds) -> Check:
    if age_s is None:
        return Check(name="backup", result="failed", detail="none has been given to `rollcall standby`")
    if evidence := foreign.once_reported(world):
        return Check(name="backup", result="failed", detail="it seems to be of another cloud", evidence=evidence)
    is_fresh = age_s <= bounds.max_age_hours * 3600
    return Check(name="backup", result="ok" if is_fresh else "failed", detail=f"{age_s / 3600:,.1f} h old")


def _drift(counts: Drift) -> Check:
    lasting = ", ".join(f"{count:,} {cause}" for cause, count in counts.lasting.items() if count)
    return Check(name="drift", result="warning" if lasting else "ok", detail=lasting or "none")


def _repair(world: World, now: float) -> list[Check]:
    if not (trial := world.state.standby.trial):
        detail = "never tried: run `rollcall readiness --dump DUMP`, with --map unless it is OpenStack's"
        return [Check(name="repair", result="failed", detail=detail)] * world.state.backup.is_a_dump
    age_s = max(now - trial.at, 0)
    is_weak = trial.has_gaps or age_s > TRIAL_LASTS_S
    return [
        Check(
            name="repair",
            result="failed" if not trial.verified else "warning" if is_weak else "ok",
            detail=f"{trial.summary} ({age_s / 3600:,.1f} h ago)",
            evidence=trial.evidence,
        )
    ]
