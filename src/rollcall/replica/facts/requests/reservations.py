"""Recording reservations, and learning them again from the agents' copies.

No machine shows a VM that is yet to be built. So a store that has lost its history learns of them from those copies,
which come with each host's first report, and a caller hears `reserved` only once they are on disk. See `notes`.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from rollcall.model.protocol.agent import MAX_NOTES, Report
from rollcall.model.views import AuditRecord
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import given, notes, outcomes, terms
from rollcall.replica.facts.requests.state import Job, Phase, Reservation
from rollcall.replica.facts.switches import Switch

# Outcomes that a request gets for want of news of it. A copy of its reservation is such news.
_GIVEN_UP = outcomes.LAPSED.code, outcomes.LOST, outcomes.ABANDONED


def make(facts: Facts, job: Job, project: str) -> None:
    """Turns the job into a reservation, and sends copies of that to its host and its keepers."""
    state = facts.state
    facts.reserved.remove(job)
    del state.requests.jobs[job.request.vm]
    parts = job.ips, job.proofs, job.addresses, job.volume_ids
    made = Reservation(job.request, job.host, *parts, job.who, job.left, state.at, state.index, state.history.era)
    _begin(facts, replace(made, project=project, keepers=notes.choose_keepers(facts, made)), "Reserved")


def _begin(facts: Facts, held: Reservation, verb: str) -> None:
    known, id = facts.state.requests, held.request.request
    known.reservations[id], known.open_terms[id] = held, terms.digest(held.request)
    facts.reserved.add(held)
    given.add(facts, held)
    _audit(facts, held, held.who, f"{verb} {outcomes.describe(held.request, held.host, held.ips)}")
    notes.send(facts, held.host, *held.keepers)


def _audit(facts: Facts, held: Reservation, who: str, what: str) -> None:
    state, why = facts.state, f"request {held.request.request[:100]}"
    facts.audit(AuditRecord(index=state.index, at=state.at, kind="provision", who=who, what=what, why=why))


def take_notes(facts: Facts, source: Source, report: Report) -> None:
    """Notes which copies the source has on disk, and recovers from them what the store has lost."""
    known, host = facts.state.requests, source.host
    has_any = source.id in known.noted or host in facts.reserved.on_host or host in facts.reserved.kept_by
    has_other_vms = known.given and report.made_up and (report.sequence == 1 or report.added or report.removed)
    if not (report.notes or (report.sequence == 1 and has_any) or has_other_vms):
        return
    before = known.noted.pop(source.id, []) * (report.sequence > 1)
    if kept := sorted(id for id in {*before, *report.notes} if report.notes.get(id) != "")[:MAX_NOTES]:
        known.noted[source.id] = kept
    for id in filter(report.notes.get, kept):
        if id.startswith(notes.OF_A_VM):
            _recover_owner(facts, host, id.removeprefix(notes.OF_A_VM), report.notes[id])
        elif id not in known.reservations:
            _recover(facts, host, id, report.notes[id])
        else:
            _add_late_keeper(facts, known.reservations[id], host, report.notes[id])
        if held := known.reservations.get(id):
            _confirm_if_saved(facts, held)
    notes.send(facts, host)


def _add_late_keeper(facts: Facts, held: Reservation, host: str, note: str) -> None:
    """The copy from which it was recovered may be from before this keeper was chosen."""
    if held.era or host in (held.host, *held.keepers):
        return
    if (told := notes.read_reservation(held.request.request, note)) and host in told.keepers:
        facts.reserved.remove(held)
        held.keepers = [*held.keepers, host][-2 * notes.KEEPERS :]
        facts.reserved.add(held)


def _confirm_if_saved(facts: Facts, held: Reservation) -> None:
    if not held.is_noted and notes.is_saved(facts, held):
        held.is_noted = True
        facts.reserved.unsaved.discard(held.request.request)
        facts.effects.finished.append(held.request.request)


def tick(facts: Facts) -> None:
    """Replaces the silent keepers of reservations that are not saved yet, so that no caller waits for them."""
    for held in map(facts.state.requests.reservations.__getitem__, sorted(facts.reserved.unsaved)):
        if notes.has_lost_its_keepers(facts, held):
            facts.reserved.remove(held)
            former, held.keepers = held.keepers, notes.choose_keepers(facts, held)
            facts.reserved.add(held)
            notes.send(facts, *former, *held.keepers)
        _confirm_if_saved(facts, held)


def replace_keepers(facts: Facts, retired: Iterable[str]) -> None:
    """Has other hosts keep the copies that these had, or retirements would leave the store's as the only record."""
    gone = {host for host in retired if host not in facts.topology.sources and facts.since(Switch.KEEPERS_REPLACED)}
    for id in sorted({held.request.request for host in gone for held in facts.reserved.copies_on(host)}):
        facts.reserved.remove(held := facts.state.requests.reservations[id])
        staying = [host for host in held.keepers if host not in gone]
        held.keepers = list(dict.fromkeys(staying + notes.choose_keepers(facts, held)))[: 2 * notes.KEEPERS]
        facts.reserved.add(held)
        notes.send(facts, *held.keepers)


def _recover_owner(facts: Facts, host: str, vm: str, note: str) -> None:
    """Unless this history knows better. The VM may have left that host since."""
    known = facts.state.requests
    if vm in known.given or vm in known.created or not (said := notes.read_given(note)):
        return
    if said.request not in known.refused and len(known.given) < given.MAX_GIVEN:
        given.recall(facts, vm, said)
        notes.send(facts, *sorted({each.source.host for each in facts.claims.current("vms", (vm,))} - {host}))


def _recover(facts: Facts, host: str, id: str, note: str) -> None:
    """Unless this history has ended its request, or has granted it afresh."""
    if not (held := notes.read_reservation(id, note)):
        return
    state, known, request = facts.state, facts.state.requests, held.request
    problem = known.refused.get(id)
    is_given_up = problem and problem.code in _GIVEN_UP and facts.since(Switch.GIVEN_UP_IS_HELD_AGAIN)
    is_over = id in known.created_terms or (problem and not is_given_up) or terms.is_forgotten(state, request)
    if is_over or len(facts.reserved.copies_on(host)) >= 2 * MAX_NOTES:
        return
    for job in [job for job in known.jobs.values() if id in job.ids] if id in known.open_terms else ():
        if job.phase not in (Phase.WAITING, Phase.ENDED):
            return
        outcomes.dismiss(facts, job)
    if is_given_up:
        del known.refused[id]
        known.refused_terms.pop(id, None)
    state.raise_barrier()
    if host not in (held.host, *held.keepers):  # Its agent has been enrolled under another name.
        held.host = host
    afresh = replace(held, index=state.index, era="", is_noted=False, built=False, cancelled=0)
    _begin(facts, afresh, "Recovered from its host the reservation of")


def cancel(facts: Facts, entry: entries.Cancel) -> None:
    if (held := facts.state.requests.reservations.get(entry.request)) and not held.cancelled:
        held.cancelled = facts.state.index
        _audit(facts, held, entry.who, f"Asked to cancel the reservation of VM {held.request.vm[:100]}")
    facts.effects.finished.append(entry.id)


def record(facts: Facts, effect: effects.OfReservations) -> None:
    """Records that a reservation's VM has taken its parts, or that it is cancelled or handed over."""
    known = facts.state.requests
    facts.reserved.remove(held := known.reservations[effect.request])
    job = replace(outcomes.new_job(facts.state, held.request, who=held.who), ips=held.ips, proofs=held.proofs)
    if isinstance(effect, effects.ReservationCancelled):
        outcomes.save_failure(facts, replace(job, left=held.left), outcomes.CANCELLED)
        given.drop(facts, held.request)
    elif isinstance(effect, effects.ReservationHandedOver):
        if not held.built:
            outcomes.save_failure(facts, job, outcomes.HANDED_OVER)
    else:
        held.ips = ["" if ip in effect.unused else ip for ip in held.ips]
        held.addresses = [each for each in held.addresses if each[1] not in effect.ips]
        held.volume_ids = [each for each in held.volume_ids if each not in effect.volume_ids]
        if not held.built:
            outcomes.save_success(facts, job, effect.host, held.ips)
        elif effect.unused and (made := known.created.get(held.request.vm)):
            (ip, proof), *further = outcomes.with_proofs(job, held.ips)
            known.created[held.request.vm] = replace(made, ip=ip, proof=proof, further=tuple(further))
            given.confirm(facts, held.request, held.ips)
        if effect.unused:
            unused = ", ".join(name[:100] for name in effect.unused)
            _audit(facts, held, held.who, f"Freed what VM {held.request.vm[:100]} did not take: {unused}")
        held.built = True
        if held.addresses or held.volume_ids:
            return facts.reserved.add(held)
    del known.reservations[effect.request]
    return notes.send(facts, held.host, *held.keepers)
