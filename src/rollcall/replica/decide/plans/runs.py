"""Carrying out approved plans, a stretch at a time.

A stretch is one step, or with `side_by_side` as many like steps as all touch different things. It begins when every
earlier step is done. A step that removes a duplicate or a leftover is sent only on fresh `grounds`.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import groupby, islice, takewhile
from typing import NamedTuple

from msgspec.structs import replace

from rollcall.model.signed import ON_DAEMONS, Approval, contents, is_on_a_warrant
from rollcall.model.tables import COLUMNS, Key, row_key
from rollcall.replica.decide.plans import last_calls, migrations
from rollcall.replica.decide.plans.last_calls import LastCall
from rollcall.replica.facts import clock, effects, news
from rollcall.replica.facts.effects import Ruling
from rollcall.replica.facts.fleet import pending
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.plans import Run
from rollcall.replica.facts.rows.claim import last_mention
from rollcall.replica.rules import customers
from rollcall.replica.rules.grants import starts
from rollcall.replica.rules.grants.grounds import Grounds, needs_proof
from rollcall.replica.rules.verdicts import verdicts
from rollcall.replica.rules.verdicts.whereabouts import HOST_COLUMN
from rollcall.replica.rules.world import World

MAX_UNDER_WAY = 64  # So fewer than this can still take effect once a failure is known.
MAX_HOLDS_UNDER_WAY = 1024  # A hold touches no guest, and the whole recovery waits for the last.
MAX_ON_A_HOST = 8  # An agent acts on one at a time. More in hand spare it the wait for a commit between them.
_OVERLAPPING = ("unbind", "unexport", "hold", "unhold")  # These take nothing from a guest's own host.


class _Late(NamedTuple):
    host: str
    is_silent: bool


def advance(world: World, run: Run, call: LastCall) -> list[Ruling]:
    """What is to be done now. Each step has a ruling of its own, so that news of one holds up no other."""
    progress, ruling = run.progress, Ruling()
    if not run.under_way and (progress.problem or progress.done == progress.steps):
        last = migrations.confirm(world, run, call, _done_or_unheard(run)) or _end(world, run)
        return [last] if last.effects else []
    is_new = not (progress.done or run.under_way or run.waiting)
    if not (run.under_way or run.waiting):
        run, call.index = replace(run, waiting=_next_stretch(run), carried_out=[]), 0
        ruling.effects.append(effects.StretchBegan(progress.plan, run.waiting))
    if recalls := _recall(world, run, call.checked):
        ruling.effects += recalls
    else:
        call.checked = world.state.index
        last_calls.watch(world, call, _keepers(run), ruling)
    sent = [] if progress.problem or recalls else _send(world, run, call, ruling, is_new)
    return [ruling, *sent] if ruling.effects else sent


def _send(world: World, run: Run, call: LastCall, ruling: Ruling, is_new: bool) -> list[Ruling]:
    """If the plan `is_new`, the operator hears at once of a host that was gone beforehand."""
    state, grounds, sent = world.state, Grounds(world, run.step(0)), []
    for place in _turns(run):
        if is_on_a_warrant(run.step(place)):
            sent.append(Ruling([effects.WarrantStepTaken(run.progress.plan, place)]))
            continue
        found = _prove(world, run, call, grounds, place, ruling)
        if isinstance(found, Source):
            call.waits_since, call.watched_at = None, clock.now(state)
            subjects = customers.touched(world, (step := _as_named_now(world, run.step(place))).rows)
            sent.append(_guarded(world, step, effects.StepSent(run.progress.plan, place, found.id, subjects)))
            continue
        if sent:  # They go first, as if this step had not been looked at yet.
            break
        if isinstance(found, _Late):
            call.waits_since = clock.now(state) if call.waits_since is None else call.waits_since
            hopeless = is_new and found.is_silent and not last_calls.is_pausing(world, found.host)
            if not hopeless and clock.now(state) <= call.waits_since + last_calls.PATIENCE_S:
                break
            found = f"it needs an answer from {found.host}, and got none"
        fate = "was sent, but no outcome came" if place in run.unheard else "was not sent"
        fate = "may have run before the store was restored" if _may_have_run(world, run) else fate
        ruling.effects.append(effects.PlanLapsed(run.progress.plan, f"Step {place + 1} {fate}: {found}."))
        break
    return sent


def _as_named_now(world: World, step: Approval) -> Approval:
    return replace(step, rows=pending.renamed(world, step.rows), kept=pending.renamed(world, step.kept))


def _guarded(world: World, step: Approval, effect: effects.StepSent) -> Ruling:
    at_stake = starts.at_stake(world, step.rows) if step.action == "start" else ()
    names = sorted({*news.names_in(step.rows), *news.names_in(step.kept), *at_stake})
    return Ruling([effect], names, news.presence(world, [step.host]), racks=None if needs_proof(step) else [])


def _recall(world: World, run: Run, since: int) -> list[effects.SessionEnded]:
    """A step may wait long at an agent that is busy or paused. If that has gone quiet, or the step's grounds no longer
    hold, a new session drops what it has not begun. Those steps are then proven again."""
    ended = []
    is_news = world.state.fleet.changed_index > since or len(run.under_way) == 1
    grounds = Grounds(world, run.step(0), is_sent=True)

    def is_stale(source: Source, step: Approval) -> bool:
        if source.quiet:
            return True
        respondents = grounds.respondents(step := _as_named_now(world, step))
        return bool((step.kept and respondents.windows.missing) or grounds.objection(step, respondents, repeated=True))

    for host in dict.fromkeys(run.under_way.values()):
        for source in world.topology.sources.get(host, ()):
            own = (task for task in source.tasks if task.plan == run.progress.plan and task.session == source.session)
            steps = (contents(task.order.approval, Approval) for task in own if task.order.approval)
            if (is_news or source.quiet) and any(needs_proof(step) and is_stale(source, step) for step in steps):
                ended.append(effects.SessionEnded(source.id, source.session))
    return ended


def _keepers(run: Run) -> Iterator[str]:
    """The hosts of the sides that are to stay, for the steps under way."""
    for place in run.under_way:
        for table, rows in run.step(place).kept.items():
            yield from (row[HOST_COLUMN[table]] for row in rows if len(row) > HOST_COLUMN.get(table, len(row)))


def _turns(run: Run) -> Iterator[int]:
    """The steps that there is room for."""
    sent = Counter(run.under_way.values())
    are_holds = any(run.step(lane[0]).action == "hold" for lane in islice(run.waiting.values(), 1))
    most = MAX_HOLDS_UNDER_WAY if are_holds else MAX_UNDER_WAY
    lanes = islice(run.waiting.items(), most)
    places = (place for host, lane in lanes for place in islice(reversed(lane), max(MAX_ON_A_HOST - sent[host], 0)))
    return islice(places, max(most - len(run.under_way), 0))


def _next_stretch(run: Run) -> dict[str, list[int]]:
    start = run.progress.done
    first = run.step(start)
    end = run.progress.steps if run.side_by_side and first.action in _OVERLAPPING else start + 1
    lanes: dict[str, list[int]] = {}
    touched: set[Key] = set()
    for place in range(start, end):
        step = run.step(place)
        keys = {row_key(table, row) for table in ("ips", "exports") for row in step.rows.get(table, ())}
        keys = keys or {(step.host,)}
        if step.action != first.action or keys & touched:
            break
        touched |= keys
        lanes.setdefault(step.host, []).append(place)
    return {host: places[::-1] for host, places in lanes.items()}


def _prove(
    world: World, run: Run, call: LastCall, grounds: Grounds, place: int, ruling: Ruling
) -> Source | _Late | str:
    """Where to send the step, or whom it waits for, or why it lapses."""
    step = _as_named_now(world, run.step(place))
    source = next((each for each in world.topology.sources.get(step.host, ()) if each.boot == step.boot), None)
    if not source or (source.reachable and not source.obeys):
        return f"the agent on {step.host} restarted, or takes no commands"
    if not source.reachable:
        call.index = 0
        return _Late(step.host, True)
    if len(world.topology.sources[step.host]) > 1 and step.action not in ON_DAEMONS:
        return f"two machines report as {step.host}"
    if place not in run.unheard and _has_changed_back(world, step, source) and not _follows_its_stop(run, place):
        return f"what it would {step.action} has changed since the draft"
    if step.action == "hold" and place not in run.unheard and (vm := migrations.may_lead(world, source)):
        return f"VM {vm} is migrating, and holding a daemon that leads that could leave it paused; hold again later"
    if not needs_proof(step):
        return source
    if not world.state.reports_count:
        return verdicts.why_not_counting(world)
    respondents, shared = grounds.respondents(step), run.side_by_side and step.action in _OVERLAPPING
    if call.outwaited and source.round >= call.index > 0:  # Their answers have grown old meanwhile.
        call.index, call.outwaited, call.lagged = 0, False, place
    host = grounds.busy_host(step) or last_calls.awaited(world, call, respondents, ruling, everyone=shared)
    lags = bool(step.kept) and not shared and last_calls.lags(world, call, source, place, ruling)
    if host:
        return _Late(host, host in respondents.windows.missing + respondents.windows.attested)
    may_be_over, call.outwaited = place in run.unheard or _follows_its_unassign(run, place), lags
    return grounds.objection(step, respondents, repeated=may_be_over) or (_Late(step.host, False) if lags else source)


def _has_changed_back(world: World, step: Approval, source: Source) -> bool:
    """Its agent compares only the present rows with the approved ones."""
    for table in step.rows.keys() & {"vms", "ports", "attachments"}:
        for row in (row for row in step.rows[table] if len(row) > len(COLUMNS[table])):
            own = [each for each in world.claims.find(table, row[:1]) if each.source is source and each.row == row]
            if last_mention(own) > step.drafted > 0 and not all(each.ending for each in own):
                return True
    return False


def _earlier(run: Run, place: int) -> Iterator[Approval]:
    """The steps just before this one that are about the same resource."""
    resource = run.step(place).resource
    return takewhile(lambda each: each.resource == resource, map(run.step, reversed(range(place))))


def _follows_its_stop(run: Run, place: int) -> bool:
    """So this plan has changed the VM itself."""
    return any((each.action, each.host) == ("stop", run.step(place).host) for each in _earlier(run, place))


def _follows_its_unassign(run: Run, place: int) -> bool:
    """It unbinds a port from which this plan has taken the address, under another subnet than the kept side's.
    Only that claim may have shown that the two are on one network, so no conflict need be left."""
    step = run.step(place)
    subnets = {row[0] for row in step.kept.get("ips", ())}
    bindings = {row[:3] for row in step.rows.get("ips", ()) if row[0] not in subnets}
    earlier = _earlier(run, place) if step.action == "unbind" and subnets else ()
    own = (each for each in earlier if each.action == "unassign")
    return bool(bindings) and any(row[:3] in bindings for each in own for row in each.rows.get("ips", ()))


def _done(run: Run) -> set[int]:
    return {*range(run.progress.done - len(run.carried_out)), *run.carried_out}


def _done_or_unheard(run: Run) -> Iterator[int]:
    yield from sorted({*_done(run), *run.unheard})


def _may_have_run(world: World, run: Run) -> set[int]:
    """The steps that are left, if the store may be a copy from before it sent them.

    An agent that has reported since the cold start, in the plan's generation, knows of no later history.
    """
    state = world.state
    if run.began >= state.history.cold and not state.history.rolled_back:
        return set()

    def vouches(step: Approval) -> bool:
        last = (source := world.topology.agent(step.host)) and source.last_report
        return bool(last and last.log_index > state.history.cold and last.generation == step.generation)

    left = sorted(set(range(run.progress.steps)) - _done(run))
    is_sure = not state.history.rolled_back and all(
        vouches(run.step(at)) for at in (left if run.side_by_side else left[:1])
    )
    return set() if is_sure else set(left)


def _end(world: World, run: Run) -> Ruling:
    """The plan's record in the audit log lists every step, so a failure needs another, of those not carried out."""
    plan, problem = run.progress.plan, run.progress.problem
    if not problem:
        return Ruling([effects.PlanEnded(plan, None)])
    done, unsure = _done(run), {*run.unheard, *_may_have_run(world, run)}
    lists = {"Steps carried out": done if run.side_by_side else set(), "Steps that may have been carried out": unsure}
    evidence = [f"{label}: {_ranges(places)}." for label, places in lists.items() if places]
    what = f"Plan {plan[:16]} stopped. Steps carried out: {_ranges(done) or 'none'}"
    what += f". Steps that may have been: {_ranges(unsure)}" if unsure else ""
    record = effects.Audited("decision", "store", what, problem.message)
    return Ruling([effects.PlanEnded(plan, replace(problem, evidence=evidence)), record])


def _ranges(places: set[int]) -> str:
    numbers = [place + 1 for place in sorted(places)]
    groups = ([n for _, n in group] for _, group in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0]))
    return ", ".join(f"{group[0]}-{group[-1]}" if group[1:] else str(group[0]) for group in groups)
