"""Recording the order of the rebuild, and who may take part in it."""

from rollcall.model.signed import Signed, is_agent_revoked
from rollcall.replica.facts import effects
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet import allowance, sessions
from rollcall.replica.facts.history import losses
from rollcall.replica.facts.switches import Switch
from rollcall.replica.ledger import standby


def record(facts: Facts, effect: effects.OfTheOrder) -> None:
    """Records the order to rebuild, or a new generation, signature, session or revocation."""
    state, epoch = facts.state, facts.state.epoch
    if isinstance(effect, effects.Ordered | effects.Advanced | effects.Renewed):
        allowance.refill(facts)
    match effect:
        case effects.Ordered(backup_epoch, is_first, trusted):
            if not epoch.ordered:
                epoch.ordered = True
                sessions.regrant(facts, state.fleet.sources.values())
            if is_first:
                _ask_the_blind(facts)
            epoch.highest_generation = max(epoch.highest_generation, backup_epoch)
            state.backup.trusted = state.backup.trusted if trusted is None else trusted
        case effects.Advanced():
            _advance(facts, effect)
        case effects.Renewed(signed):
            epoch.signed = signed
            sources = state.fleet.sources.values()  # Until a session's first report, `obeys` is of an earlier one.
            is_old = not facts.since(Switch.RENEWAL_REGRANTS)  # 0.5.0's later entries name the sessions that it kept.
            sessions.regrant(facts, [each for each in sources if not (each.obeys and (each.baseline or is_old))])
        case effects.SessionsBegan(sources):
            sessions.grant_waiting(facts, sources)
        case effects.Revoked(serials, document):
            revoke(facts, serials, [document] if document else [])


def revoke(facts: Facts, serials: list[str], documents: list[Signed]) -> None:
    """Adds these certificates to the revoked ones, and drops the agents' connections that use them."""
    epoch = facts.state.epoch
    epoch.revoked.update(serials)
    epoch.revocations += [each for each in documents if each not in epoch.revocations]
    for gateway in facts.state.fleet.gateways.values():
        connections = gateway.connections.values()
        for connection in [c for c in connections if is_agent_revoked(c.hello.host, c.serial, epoch.revoked)]:
            sessions.drop(facts, connection, "its certificate is revoked", barred=True)


def _ask_the_blind(facts: Facts) -> None:
    """Some may see by now. They say hello again, and those that are still blind say that too."""
    for source, lapse in [(s, s.lapse) for s in facts.state.fleet.sources.values() if s.lapse and s.blind]:
        lapse.past = False
        facts.topology.touch(source.host)
        if connection := sessions.connection_of(facts.state, source):
            sessions.drop(facts, connection, "it was blind before the order")


def _advance(facts: Facts, effect: effects.Advanced) -> None:
    state, epoch = facts.state, facts.state.epoch
    losses.note_advance(facts, effect.generation)
    standby.end(facts)
    epoch.ordered, epoch.signed, epoch.has_settled = True, effect.signed, False
    epoch.generation, epoch.highest_generation = effect.generation, max(epoch.highest_generation, effect.generation)
    epoch.first_generation = epoch.first_generation or epoch.last_generation or effect.generation
    epoch.secret = epoch.secret or effect.secret  # So that whoever remembers this generation has a receipt.
    state.operator.sealed, state.evidence.untrusted_registrars, state.evidence.untrusted_reaches = {}, {}, {}
    for source in state.fleet.sources.values():
        if source.counted:
            source.counted = False
            facts.topology.touch_source(source)
    sessions.regrant(facts, state.fleet.sources.values())
