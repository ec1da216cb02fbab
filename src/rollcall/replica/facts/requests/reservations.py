"""Recording reservations, and keeping a copy of each on its host.

No machine shows a VM that is yet to be built. So a store that has lost its history learns of them from those copies,
which come with each host's first report, and a caller hears `reserved` only once the copy is on disk.
"""

from typing import Literal

import msgspec
from msgspec.structs import replace

from rollcall.model.errors import BadInput
from rollcall.model.protocol.agent import MAX_NOTES, Report
from rollcall.model.tables import check_text, make_row
from rollcall.model.views import AuditRecord
from rollcall.replica.facts import effects, entries
from rollcall.replica.facts.facts import Facts
from rollcall.replica.facts.fleet.state import Source
from rollcall.replica.facts.requests import given, outcomes, terms
from rollcall.replica.facts.requests.state import Job, Phase, Reservation

_NOTE = msgspec.json.Decoder(tuple[Literal[1], Reservation])  # Its format comes first.


def make(facts: Facts, job: Job, project: str) -> None:
    state = facts.state
    facts.reserved.remove(job)
    del state.requests.jobs[job.request.vm]
    parts = job.ips, job.proofs, job.addresses, job.volume_ids
    made = Reservation(job.request, job.host, *parts, job.who, job.left, state.at, state.index, state.gaps.era)
    _begin(facts, replace(made, project=project), "Reserved")
    _send_notes(facts, job.host)


def _begin(facts: Facts, held: Reservation, verb: str) -> None:
    known, id = facts.state.requests, held.request.request
    known.reservations[id], known.open_terms[id] = held, terms.digest(held.request)
    facts.reserved.add(held)
    given.add(facts, held)
    _audit(facts, held, held.who, f"{verb} {outcomes.describe(held.request, held.host, held.ips)}")


def _audit(facts: Facts, held: Reservation, who: str, what: str) -> None:
    state, why = facts.state, f"request {held.request.request[:100]}"
    facts.audit(AuditRecord(index=state.index, at=state.at, kind="provision", who=who, what=what, why=why))


def _send_notes(facts: Facts, host: str) -> None:
    known, due = facts.state.requests, {each.request.request: each for each in facts.reserved.on_host.get(host, ())}
    for source in facts.topology.sources.get(host, ()):
        kept = set(known.noted.get(source.id, ()))
        known.to_note.pop(source.id, None)
        if changes := sorted(kept ^ due.keys()):
            notes = {id: msgspec.json.encode((1, due[id])).decode() if id in due else "" for id in changes}
            known.to_note[source.id] = notes
        facts.notify(source.gateway, source.connection)


def take_notes(facts: Facts, source: Source, report: Report) -> None:
    known = facts.state.requests
    if not (
        report.notes or (report.sequence == 1 and (source.id in known.noted or source.host in facts.reserved.on_host))
    ):
        return
    before = known.noted.pop(source.id, []) * (report.sequence > 1)
    if kept := sorted(id for id in {*before, *report.notes} if report.notes.get(id) != "")[:MAX_NOTES]:
        known.noted[source.id] = kept
    for id in filter(report.notes.get, kept):
        if id not in known.reservations:
            _recover(facts, source.host, id, report.notes[id])
        if (held := known.reservations.get(id)) and held.host == source.host and not held.is_noted:
            held.is_noted = True
            facts.effects.finished.append(id)
    _send_notes(facts, source.host)


def _read(id: str, note: str) -> Reservation | None:
    """None if it is damaged. Every replica applies what an agent sends, so that is checked like a row."""
    try:
        _, held = _NOTE.decode(note)
        addresses = [make_row("ips", {"subnet": subnet, "ip": ip})[:2] for subnet, ip in held.addresses]
        for text in (*held.ips, *held.volume_ids, held.who, held.project, held.request.name):
            check_text(text)
    except (msgspec.DecodeError, BadInput):
        return None
    is_whole = 0 < len(held.request.all_ports) == len(held.ips) == len(held.proofs) and addresses == held.addresses
    return held if is_whole and held.request.request == id and held.request.vm else None


def _recover(facts: Facts, host: str, id: str, note: str) -> None:
    """Unless this history has ended its request, or has granted it afresh."""
    if not (held := _read(id, note)):
        return
    state, known, request = facts.state, facts.state.requests, held.request
    is_over = id in known.created_terms or id in known.refused or terms.is_forgotten(state, request)
    if is_over or len(facts.reserved.on_host.get(host, ())) >= 2 * MAX_NOTES:
        return
    for job in [job for job in known.jobs.values() if id in job.ids] if id in known.open_terms else ():
        if job.phase not in (Phase.WAITING, Phase.ENDED):
            return
        outcomes.dismiss(facts, job)
    state.raise_barrier()
    afresh = replace(held, host=host, index=state.index, era="", is_noted=False, built=False, cancelled=0)
    _begin(facts, afresh, "Recovered from its host the reservation of")


def cancel(facts: Facts, entry: entries.Cancel) -> None:
    if (held := facts.state.requests.reservations.get(entry.request)) and not held.cancelled:
        held.cancelled = facts.state.index
        _audit(facts, held, entry.who, f"Asked to cancel the reservation of VM {held.request.vm[:100]}")
    facts.effects.finished.append(entry.id)


def record(facts: Facts, effect: effects.OfReservations) -> None:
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
    return _send_notes(facts, held.host)
