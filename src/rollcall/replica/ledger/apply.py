"""Applying the log, entry by entry."""

from collections.abc import Callable

from rollcall.model.protocol import gateway, leases, log, notes
from rollcall.model.protocol.agent import ChallengeReply, Report
from rollcall.model.signed import is_agent_revoked
from rollcall.model.views import AuditRecord
from rollcall.replica.facts import clock, entries
from rollcall.replica.facts.backup import stored_volumes
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import sessions, versions
from rollcall.replica.facts.history import eras, losses, suspension
from rollcall.replica.facts.moves import waits
from rollcall.replica.facts.requests import outcomes, reservations
from rollcall.replica.facts.rows import renaming
from rollcall.replica.facts.switches import Switch
from rollcall.replica.ledger import backup, decisions, prefetch, reports, restored, rulings, standby, trimming


def apply(facts: Facts, entry: log.Entry, before_trimming: Callable[[entries.Trimmed], None] | None = None) -> None:
    """Changes the facts as this committed entry says. `before_trimming` sees a `Trimmed` entry before its rows go."""
    state = facts.state
    if facts.topology.unlocated:
        facts.topology.catch_up()
    state.index = entry.index
    facts.claims.changed = True  # An answer to a roll call can end a trouble too.
    if decoded := prefetch.take(facts, entry):
        state.at, content = decoded
        if before_trimming and isinstance(content, entries.Trimmed):
            before_trimming(content)
        facts.entry_format = entry.data[0]
        suspension.note_entry(facts)
        _apply(facts, content)
        renaming.rejoin_described(facts)
        stored_volumes.follow(facts)
        facts.claims.changed = True
    elif entry.kind != "member":
        state.store = state.store or entry.data.hex()
        state.terms.append((entry.index, entry.term, entry.data))
        state.raise_barrier()
        facts.effects.everyone = True
        if entry.kind == "cold":
            eras.begin(facts, entry.data)
    elif note := notes.decode(entry.data):
        state.audit.add_note(entry.index, note)
    elif holders := leases.decode(entry.data):
        sessions.keep_leases(facts, holders)
        clock.tick(state, holders)
        waits.tick(state)
        reservations.tick(facts)


def _apply(facts: Facts, entry: entries.Entry, serial: str = "") -> None:
    state = facts.state
    match entry:
        case gateway.Batch():
            if (sender := state.fleet.gateways.get(entry.gateway)) and entry.sequence == sender.sequence + 1:
                sender.sequence += 1
                for item in entry.items:
                    _apply_item(facts, entry.gateway, item)
            facts.effects.gateways.setdefault(entry.gateway, {})
        case gateway.Probe():
            if sender := state.fleet.gateways.get(entry.gateway):
                sender.probed = max(sender.probed, entry.number)
            facts.effects.gateways.setdefault(entry.gateway, {})
        case gateway.Renew():
            sessions.renew(facts, entry)
        case entries.ByClient() if entry.serial in state.epoch.revoked:
            facts.effects.finished.append(entry.id)
        case entries.ByClient():
            _apply(facts, entry.entry, entry.serial)
        case entries.Ask():
            outcomes.ask(facts, entry)
        case entries.Cancel():
            reservations.cancel(facts, entry)
        case entries.CallRound():
            sessions.call(facts, entry.hosts)
            state.fleet.seal_call = state.index if entry.for_seal else state.fleet.seal_call
        case entries.Waited() if entry.cold == state.history.cold:
            state.history.wait_no_longer()
        case entries.BackupPart():
            backup.add(facts, entry)
        case entries.Begin() | entries.Decide():
            decisions.ask(facts, entry, serial)
        case entries.Judged():
            rulings.take(facts, entry)
        case entries.Warm():
            state.epoch.has_settled |= entry.generation == state.epoch.generation
        case entries.Withdraw():
            if entry.generation == state.epoch.generation:
                doubted = (
                    state.evidence.untrusted_registrars
                    if entry.trust == "registrar"
                    else state.evidence.untrusted_reaches
                )
                if entry.subnet not in doubted:
                    state.raise_barrier()
                doubted[entry.subnet] = entry.evidence
        case entries.BeginReceipts():
            sessions.begin_receipts(facts, entry.secret)
        case entries.Restored():
            restored.carry_over(facts, entry)
        case entries.Overdue():
            sessions.mark_overdue(facts, entry.sources)
        case entries.Sampled():
            standby.add_sample(facts, entry)
        case entries.Trimmed():
            trimming.trim(facts, entry)
        case gateway.Turned():
            _audit_turned(facts, entry)


def _audit_turned(facts: Facts, turned: gateway.Turned) -> None:
    index, at = facts.state.index, facts.state.at
    facts.audit(AuditRecord(index=index, at=at, kind="turned-away", who=turned.peer[:200], what=turned.reason[:300]))


def _apply_item(facts: Facts, name: str, item: gateway.Item) -> None:
    state = facts.state
    connections = state.fleet.gateways[name].connections
    if isinstance(item, gateway.Opened):
        if item.connection not in connections:
            sessions.open_connection(facts, name, item)
            if not is_agent_revoked(item.hello.host, item.serial, state.epoch.revoked):
                losses.note_hello(facts, item.hello)
    elif isinstance(item, gateway.Answered):
        answering = [
            state.fleet.sources[each.source] for each in map(connections.get, item.connections) if each and each.source
        ]
        sessions.answer(facts, answering, item.round)
    elif isinstance(item, gateway.Turned):
        _audit_turned(facts, item)
        if facts.since(Switch.OTHER_VERSIONS_NOTED) and not is_agent_revoked(
            item.peer, item.serial, state.epoch.revoked
        ):
            versions.note(state, item.peer, item.reason)
    elif connection := connections.get(item.connection):
        source = state.fleet.sources.get(connection.source)
        if isinstance(item, gateway.Closed):
            sessions.close(facts, connection)
        elif isinstance(item, gateway.Quiet):
            sessions.set_quiet(facts, connection, item.quiet)
        elif isinstance(item.message, ChallengeReply):
            sessions.prove(facts, connection, item.message.challenge)
        elif source and isinstance(item.message, Report):
            reports.save(facts, connection, source, item.message)
        elif source and not isinstance(item.message, Report):
            sessions.end_session(facts, source, item.message)
