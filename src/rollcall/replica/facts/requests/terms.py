"""A request's or a decision's id keeps its first terms.

Others are an error only once nothing can undo that. So even a replica that lags is right to object to them.
"""

import msgspec
from xxhash import xxh3_64_digest, xxh3_128_digest

from rollcall.model.errors import BadInput
from rollcall.model.request_ids import era_of
from rollcall.model.requests import Decision, HandBack, Provision
from rollcall.replica.facts.bounded import remember
from rollcall.replica.facts.state import State

_BY_POSITION = 9
# Stored digests lack these fields, so each counts only if it is given.
_SINCE_0_6: dict[type, tuple[str, ...]] = {HandBack: ("compared", "control_plane")}


def digest(request: Provision | Decision) -> bytes:
    terms = request.what if isinstance(request, Decision) else _terms(request)
    encoded = msgspec.msgpack.encode(terms, order="deterministic")
    if isinstance(request, Decision):  # Encoded anew, since a field that is unset can widen its map's header.
        fields, later = msgspec.msgpack.decode(encoded).items(), _SINCE_0_6.get(type(terms), ())
        encoded = msgspec.msgpack.encode({name: value for name, value in fields if value or name not in later})
    return xxh3_128_digest(encoded)


def _terms(request: Provision) -> list[object]:
    """Stored digests must stay right, so a field that 0.4.0 lacked counts by its name, and only if it is given."""
    fields = list(msgspec.structs.asdict(request).items())[1:]
    return [value for _, value in fields[:_BY_POSITION]] + [field for field in fields[_BY_POSITION:] if field[1]]


def first(state: State, request: Provision | Decision) -> bytes | None:
    """Returns the digest of the terms that this id was first sent with, or None."""
    if isinstance(request, Decision):
        return state.operator.decided_terms.get(request.id)
    id = request.request
    refused = None if predates_refusal(state, request) else state.requests.refused_terms.get(id)
    return state.requests.open_terms.get(id) or state.requests.created_terms.get(id) or refused


def is_reused(state: State, request: Provision | Decision) -> bool:
    """Returns whether this id is known to have had other terms."""
    if isinstance(request, Provision) and _is_spent(state, _with_terms(request), 4):
        return True
    return (known := first(state, request)) is not None and known != digest(request)


def is_contested(state: State, request: Provision) -> bool:
    """Tells whether an earlier release left its id open with other terms, which the reports may yet disprove."""
    id, known = request.request, state.requests
    if era_of(id) or id not in known.open_terms or known.open_terms[id] == digest(request):
        return False
    is_barred = _is_spent(state, _with_terms(request), 4)
    return not is_barred and any(id in job.ids and not job.host for job in known.jobs.values())


def _with_terms(request: Provision) -> str:
    return f"{digest(request).hex()} {request.request}"


def bar(state: State, request: Provision) -> None:
    """Bars these terms for good, since the reports show that their id has had others.

    The reports will not show that for ever.
    """
    _spend(state, _with_terms(request), 4)


def predates_refusal(state: State, request: Provision) -> bool:
    """Returns whether these terms made their VM under a release that kept no request ids.

    Other terms under this id came later.
    """
    made, refused = state.requests.created.get(request.vm), state.requests.refused_terms.get(request.request)
    return bool(made and refused and not made.by_request and refused != made.terms == digest(request))


def _mark(id: str, kind: int) -> tuple[int, bytes]:
    """The kind is 0 for a request, 1 for a decision, 2 for a VM and 4 for barred terms. 0.4.0 also used 3."""
    hashed = xxh3_64_digest(id.encode(), int(kind))
    return int.from_bytes(hashed[:2]), hashed[2:]


def _spend(state: State, id: str, kind: int) -> None:
    bucket, mark = _mark(id, kind)
    state.requests.spent_ids[bucket] = state.requests.spent_ids.get(bucket, b"") + mark


def _is_spent(state: State, id: str, kind: int) -> bool:
    bucket, mark = _mark(id, kind)
    return mark in state.requests.spent_ids.get(bucket, b"")


def spend_vm_id(state: State, vm: str) -> None:
    """Marks a VM id so that it is never given out again, even once the store has forgotten the VM and its rows."""
    _spend(state, vm, 2)


def is_spent_vm_id(state: State, vm: str) -> bool:
    return _is_spent(state, vm, 2)


def keep(state: State, memory: dict[str, bytes], id: str, terms: bytes, limit: int) -> None:
    """Remembers this id's terms.

    An id whose terms make room leaves a mark for good, so that a late repeat never counts as new.
    """
    for old in remember(memory, id, terms, limit):
        _spend(state, old, memory is state.operator.decided_terms)


def is_forgotten(state: State, request: Provision | Decision) -> bool:
    """Returns whether the id has had its outcome, which is no longer kept."""
    if isinstance(request, Decision):
        id, is_known = request.id, request.id in state.operator.decided_terms
        if id in state.operator.decided or state.operator.has_in_hand(id):
            return False
    else:
        id = request.request
        if id in state.requests.open_terms or id in state.requests.refused:
            return False
        is_known = id in state.requests.refused_terms or (
            id in state.requests.created_terms and request.vm not in state.requests.created
        )
    return is_known or _is_spent(state, id, isinstance(request, Decision))


def reused(id: str) -> BadInput:
    message = f"The id {id} was first sent with other terms. Nothing was changed."
    next_step = "Send the first terms again to learn their outcome, or use a new id."
    return BadInput(message, code="request-reused", next_step=next_step)


def lacks_an_era(id: str) -> BadInput:
    message = (
        f"The request id {id} has no era, so this store will never carry it out. Nothing was changed."
        " If you first sent it to another store, of 0.6.0 or earlier, repeat it once every hypervisor answers."
    )
    next_step = (
        "For a new request, leave the id out, or get one from `rollcall request-id`. Over HTTP, join the answer of"
        " `GET /v1/era`, a hyphen and random text. Save it, and repeat the request only under that same id."
    )
    return BadInput(message, code="request-id-has-no-era", next_step=next_step)


def check(state: State, request: Provision | Decision) -> None:
    """Raises `BadInput` if the id was first sent with other terms, or its outcome is no longer kept."""
    id = request.id if isinstance(request, Decision) else request.request
    if is_reused(state, request) and not (isinstance(request, Provision) and is_contested(state, request)):
        raise reused(id)
    if is_forgotten(state, request):
        message = f"The id {id} was used so long ago that its outcome is no longer kept. This repeat changed nothing."
        raise BadInput(message, code="request-forgotten", next_step="Look at what exists now. To act, use a new id.")
