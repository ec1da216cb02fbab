"""Applying the log, entry by entry."""

from functools import partial

from rollcall_v04.model.protocol import log
from rollcall_v04.v03.ledger import (
    decisions,
    entries,
    history,
    jobs,
    lobby,
    reports,
    sessions,
    upgrade,
)
from rollcall_v04.v03.ledger.world import World
from rollcall_v04.v03.model.views import AuditRecord
from rollcall_v04.v03.protocol import gateway
from rollcall_v04.v03.protocol.agent import Proof, Report


def part_id(backup: str, number: int) -> str:
    return f"backup {backup} part {number}"


def apply(world: World, entry: log.Entry) -> None:
    state = world.state
    state.index = entry.index
    if entry.kind == "data":
        state.at, content = entries.decode(entry.data)
        _apply(world, content)
        world.catch_up_if_full()
    elif entry.kind != "member":
        state.store = state.store or entry.data.hex()
        state.terms.append((entry.index, entry.term, entry.data))
        world.effects.everyone = True
        cold = entry.kind == "cold"
        state.unvouched = state.unvouched | {s.id for s in state.sources.values() if s.reachable} if cold else set()
        if cold:  # Every disk may be old: believe no agent reachable until it vouches for this history.
            for name in list(state.gateways):
                sessions.expire(world, name)


def _apply(world: World, entry: entries.Entry) -> None:
    state = world.state
    match entry:
        case gateway.Batch():
            if (sender := state.gateways.get(entry.gateway)) and entry.sequence == sender.sequence + 1:
                sender.sequence += 1
                for item in entry.items:
                    _apply_item(world, entry.gateway, item)
            world.effects.gateways.setdefault(entry.gateway, {})
        case gateway.Renew():
            sessions.renew(world, entry)
        case entries.ByClient() if entry.serial in state.revoked:
            world.effects.finished.append(entry.id)
        case entries.ByClient():
            _apply(world, entry.entry)
        case entries.Ask():
            jobs.ask(world, entry.request)
        case entries.CallRound():
            sessions.call(world, entry.hosts)
        case entries.Reserve():
            jobs.reserve(world, entry)
        case entries.Refuse():
            jobs.refuse(world, entry)
        case entries.Expire():
            if (sender := state.gateways.get(entry.gateway)) and sender.renewed == entry.renewed:
                sessions.expire(world, entry.gateway)
        case entries.BackupPart():
            _add_backup_part(world, entry)
        case entries.Admit():
            lobby.admit_reports(world, entry.through)
        case entries.AdmitBackup():
            lobby.admit_parts(world)
        case entries.Pace():
            state.paced = True
        case entries.Begin():
            begin = partial(decisions.begin, world, entry.order, entry.rules)
            decisions.decide(world, entry.id, entry.who, "", begin, not decisions.is_repeat(world, entry.order))
        case entries.Decide(who, decision):
            act = partial(decisions.act, world, decision.what)
            decisions.decide(world, decision.id, who, decision.why, act, needs_rows=True)
        case entries.Warm(entries.UPGRADED):
            state.upgraded.add(entry.replica)
        case entries.Warm(entries.ALL_UPGRADED):
            upgrade.take_up_rules(world)
        case entries.Warm():
            state.warm |= entry.generation == state.generation
        case entries.Withdraw():
            if entry.generation == state.generation:
                doubted = state.untrusted_registrars if entry.trust == "registrar" else state.untrusted_reaches
                doubted[entry.subnet] = entry.evidence
        case entries.Forget():
            lobby.admit_all(world)
            history.forget(world, entry.before)
        case gateway.Turned():
            _audit_turned(world, entry)


def _audit_turned(world: World, turned: gateway.Turned) -> None:
    index, at = world.state.index, world.state.at
    world.audit(AuditRecord(index=index, at=at, kind="turned-away", who=turned.peer[:200], what=turned.reason[:300]))


def _add_backup_part(world: World, part: entries.BackupPart) -> None:
    state = world.state
    if part.backup == state.backup and part.number in state.unsaved_parts:
        state.waiting_parts[part.number] = part.block
        if not isinstance(part, entries.WaitingPart):
            lobby.admit_parts(world)
    world.effects.finished.append(part_id(part.backup, part.number))


def _apply_item(world: World, name: str, item: gateway.Item) -> None:
    state = world.state
    connections = state.gateways[name].connections
    if isinstance(item, gateway.Opened):
        if item.connection not in connections:
            sessions.open_connection(world, name, item)
    elif isinstance(item, gateway.Answered):
        for number in item.connections:
            if (connection := connections.get(number)) and connection.source:
                sessions.answer(world, state.sources[connection.source], item.round)
    elif isinstance(item, gateway.Turned):
        _audit_turned(world, item)
    elif connection := connections.get(item.connection):
        source = state.sources.get(connection.source)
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
