"""What a rebuild would give now. It has no rule of its own: it plays a recovery's routine steps, and then reads.

Unlike other queries it ruins its `World`, so it belongs in a forked child.
"""

from collections import Counter
from collections.abc import Collection

import numpy as np

from rollcall.model.rows import HostRow
from rollcall.model.standby import MOST_LISTED, Forecast
from rollcall.replica.columns.column import view
from rollcall.replica.decide import incidents
from rollcall.replica.decide.operator import subnets
from rollcall.replica.decide.operator.standby import need_standby
from rollcall.replica.decide.rulings import together
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.rows.chains import within
from rollcall.replica.facts.rows.reported import JUDGED
from rollcall.replica.ledger import rehearsal, rulings
from rollcall.replica.queries import census, lists, readings
from rollcall.replica.queries.likeness import Grounds
from rollcall.replica.queries.scopes import Scopes, awaiting_seal
from rollcall.replica.queries.status import needs_roster
from rollcall.replica.rules.cover import proving
from rollcall.replica.rules.world import World


def rehearse(world: World, declining: Collection[str] = ()) -> list[str]:
    """Returns the commands that it has played."""
    need_standby(world)
    steps = ["rollcall rebuild"] + ["rollcall plan hold"] * bool(world.cover.progress().unfenced)
    _play(world, Ruling(incidents.before_the_next(world)))
    rehearsal.rebuild(world, declining)
    proving.remember(world)
    if needs_roster(world):
        steps.append("rollcall roster confirm hosts.csv")
        rows = [HostRow(host.name, host.kind, host.rack) for host in world.topology.hosts.values()]
        _play(world, Ruling([effects.Listed(rows, observed=False), effects.RosterEnded(True, [], [])]))
    if subnets.seal_some(world, [subnet.name for subnet in awaiting_seal(world)], ruling := Ruling()):
        steps.append("rollcall seal --all")
        _play(world, ruling)
    return steps


def _play(world: World, ruling: Ruling) -> None:
    judged = together(world, [ruling])
    world.state.index += 1
    rulings.take(world, judged)
    world.answered_at, world.claims.changed = world.state.index, True
    proving.remember(world)


def forecast(world: World, key: str) -> Forecast:
    """`key` is the mark of the operator's."""
    declining, wrong_clocks = rehearsal.with_another_key(world, key), rehearsal.with_a_wrong_clock(world)
    steps, topology, states, deleted = rehearse(world, set(declining)), world.topology, {}, 0
    grounds = Grounds(world)
    for table in JUDGED:
        survey, counts = census.to_show(world, table, grounds), Counter[str]()
        found = lists.each_once(world, survey.census(np.flatnonzero(survey.label != census.NO_ENTRY), slice(None)))
        labels = np.bincount(found.label).tolist()
        for (state, _), count in zip(census.LABELS, labels, strict=False):
            counts[state] += count
        states[readings.KIND[table]] = dict(+counts)
        deleted += _seen_deleted(world, found) if table == "vms" else 0
    scopes = Scopes(world)
    wanted = [scopes.get(f"subnet:{name}") for name in topology.subnet_names() if not _is_taken_down(world, name)]
    blocked = [each for each in wanted if each.state == "blocked" or (each.state == "complete" and each.because)]
    silent = sorted(host for host in topology.hosts if not topology.answers(host))
    return Forecast(
        steps=steps,
        recovered=(live := states["vm"].get("live", 0)),
        vms=live + states["vm"].get("unknown", 0) - deleted,
        states=states,
        cloud=scopes.get("cloud").state,
        subnets=len(wanted),
        blocked=len(blocked),
        blocked_subnets=blocked[:MOST_LISTED],
        hosts=len(topology.hosts),
        silent=len(silent),
        silent_hosts=silent[:MOST_LISTED],
        declining=declining[:MOST_LISTED],
        wrong_clocks=wrong_clocks[:MOST_LISTED],
    )


def _seen_deleted(world: World, vms: census.Census) -> int:
    """They read `unknown` beside any silent hypervisor, but leave nothing to recover, unless a guest may be one."""
    shown, endings = vms.claim[vms.label >= census.UNCONFIRMED].tolist(), world.claims.notes.endings["vms"]
    deleted = np.array([number for number in shown if number in endings and endings[number].why == "deleted"], np.int64)
    return int((~within(view(world.claims.columns.keys["vms"])[deleted], world.lookalikes.keys("vms"))).sum())


def _is_taken_down(world: World, subnet: str) -> bool:
    known = world.state.map
    if subnet not in known.former_subnets or subnet in known.reported_subnets:
        return False
    return subnet not in known.backup_subnets or world.topology.answers(known.former_subnets[subnet].registrar)
