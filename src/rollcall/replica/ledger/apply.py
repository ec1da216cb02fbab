"""Applying the log, entry by entry."""

from functools import partial

from rollcall.model.protocol import gateway, leases, log, notes
from rollcall.model.protocol.agent import Proof, Report
from rollcall.model.views import AuditRecord
from rollcall.replica.decide import gaps, history, loading, proving
from rollcall.replica.decide.operator import chores, decisions, order
from rollcall.replica.decide.plans import runs
from rollcall.replica.decide.provision import jobs
from rollcall.replica.facts import clock, entries
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.facts.requests import outcomes, terms
from rollcall.replica.ledger import prefetch, reports, restored
from rollcall.replica.rules.world import World


def apply(world: World, entry: log.Entry) -> None:
    state = world.state
    if world.topology.unlocated:
        world.topology.catch_up()
    state.index = entry.index
    world.claims.changed = True  # An answer to a roll call can end a trouble too.
    if decoded := prefetch.take(world, entry):
        state.at, content = decoded
        known = len(state.operator.chores)
        _apply(world, content)
        chores.begin(world, known)
        world.claims.changed = True
        proving.remember(world, content)
        world.cover.keep_up()
    elif entry.kind != "member":
        state.store = state.store or entry.data.hex()
        state.terms.append((entry.index, entry.term, entry.data))
        world.effects.everyone = True
        if entry.kind == "cold":
            gaps.start_cold(world, entry.data)
    elif note := notes.decode(entry.data):
        state.audit.add_note(entry.index, note)
    elif holders := leases.decode(entry.data):
        sessions.keep_leases(world, holders)
        clock.tick(state, holders)
        proving.remember(world, None)
        world.cover.keep_up()
    if state.plans.last_calls:
        runs.carry_on(world)


def _apply(world: World, entry: entries.Entry) -> None:
    state = world.state
    match entry:
        case gateway.Batch():
            if (sender := state.fleet.gateways.get(entry.gateway)) and entry.sequence == sender.sequence + 1:
                sender.sequence += 1
                sender.items += len(entry.items)
                for item in entry.items:
                    _apply_item(world, entry.gateway, item)
            world.effects.gateways.setdefault(entry.gateway, {})
            jobs.try_choices(world)
        case gateway.Probe():
            if sender := state.fleet.gateways.get(entry.gateway):
                sender.probed = max(sender.probed, entry.number)
            world.effects.gateways.setdefault(entry.gateway, {})
        case gateway.Renew():
            sessions.renew(world, entry)
        case entries.ByClient() if entry.serial in state.epoch.revoked:
            world.effects.finished.append(entry.id)
        case entries.ByClient():
            _apply(world, entry.entry)
        case entries.Ask():
            outcomes.ask(world, entry)
        case entries.Resolve():
            outcomes.resolve(world, entry)
        case entries.CallRound():
            sessions.call(world, entry.hosts)
            state.fleet.seal_call = state.index if entry.for_seal else state.fleet.seal_call
        case entries.Confirm():
            jobs.confirm(world, entry.vm)
        case entries.Waited() if entry.cold == state.gaps.cold:
            state.gaps.unvouched.clear()
        case entries.Reserve():
            jobs.reserve(world, entry)
        case entries.Refuse():
            jobs.refuse(world, entry)
        case entries.BackupPart():
            loading.add(world, entry)
        case entries.Begin():
            world.decisions_at.append((state.index, state.at))
            begin = partial(order.begin, world, entry.order)
            decisions.decide(world, entry.id, entry.who, "", begin, entry.secret)
        case entries.Decide(_, decision) if terms.is_forgotten(state, decision):
            world.effects.finished.append(decision.id)
        case entries.Decide(who, decision):
            world.decisions_at.append((state.index, state.at))
            act = partial(decisions.act, world, decision)
            if decision.id not in state.operator.decided and decision.id not in state.operator.decided_terms:
                terms.keep(
                    state, state.operator.decided_terms, decision.id, terms.digest(decision), decisions.MAX_DECIDED
                )
            decisions.decide(world, decision.id, who, decision.why, act, entry.secret)
        case entries.Continue():
            chores.carry_on(world)
        case entries.Warm():
            state.epoch.has_settled |= entry.generation == state.epoch.generation
        case entries.Withdraw():
            if entry.generation == state.epoch.generation:
                doubted = (
                    state.evidence.untrusted_registrars
                    if entry.trust == "registrar"
                    else state.evidence.untrusted_reaches
                )
                doubted[entry.subnet] = entry.evidence
        case entries.BeginReceipts():
            sessions.begin_receipts(world, entry.secret)
        case entries.Restored():
            restored.carry_over(world, entry)
        case entries.Overdue():
            sessions.mark_overdue(world, entry.sources)
        case entries.Forget():
            history.forget(world, entry.before)
        case gateway.Turned():
            _audit_turned(world, entry)


def _audit_turned(world: World, turned: gateway.Turned) -> None:
    index, at = world.state.index, world.state.at
    world.audit(AuditRecord(index=index, at=at, kind="turned-away", who=turned.peer[:200], what=turned.reason[:300]))


def _apply_item(world: World, name: str, item: gateway.Item) -> None:
    state = world.state
    connections = state.fleet.gateways[name].connections
    if isinstance(item, gateway.Opened):
        if item.connection not in connections:
            sessions.open_connection(world, name, item)
    elif isinstance(item, gateway.Answered):
        answering = [
            state.fleet.sources[each.source] for each in map(connections.get, item.connections) if each and each.source
        ]
        sessions.answer(world, answering, item.round)
    elif isinstance(item, gateway.Turned):
        _audit_turned(world, item)
    elif connection := connections.get(item.connection):
        source = state.fleet.sources.get(connection.source)
        if isinstance(item, gateway.Closed):
            sessions.close(world, connection)
        elif isinstance(item, gateway.Quiet):
            sessions.set_quiet(world, connection, item.quiet)
        elif isinstance(item.message, Proof):
            sessions.prove(world, connection, item.message.challenge)
        elif source and isinstance(item.message, Report):
            reports.save(world, connection, source, item.message)
        elif source and not isinstance(item.message, Report):
            sessions.end_session(world, source, item.message)
