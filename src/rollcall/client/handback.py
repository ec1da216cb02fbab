"""The hand-back, from the operator's side. The store does the work, so every step here is safe to repeat."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Literal

import msgspec

from rollcall.client import Client
from rollcall.client.rebuild import new_generation, operator_key, wait_settled
from rollcall.database.applied import Stamp, Stamps
from rollcall.model import requests
from rollcall.model.errors import BadInput, Refused, Unavailable
from rollcall.model.handback import HandBack
from rollcall.model.protocol.agent import AWAITS_SIGNATURE
from rollcall.model.signed import FRESH_FOR_S, Generation, Permit, sign, verify, warrants_for

POLL_S = 0.2
PERMIT_S = 86_400
OnProgress = Callable[[HandBack], None]


def wait(
    client: Client, done: Callable[[HandBack], bool], timeout_s: float, show: OnProgress | None = None
) -> HandBack:
    """Through elections and outages. After `timeout_s` it returns what it last heard."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(Unavailable):
            if done(progress := client.handback()):
                return progress
            if show:
                show(progress)
        time.sleep(POLL_S)
    return client.handback()


def close(client: Client, why: str = "", timeout_s: float = 600, show: OnProgress | None = None) -> HandBack:
    """Close provisioning, and wait until it has drained and every host that can has answered a roll call since."""
    status, key = client.status(allow_stale=False), operator_key(client.config)
    if (progress := client.handback()).stage == "open":
        generation = None if progress.in_incident else new_generation(status, key)
        client.decide(requests.Close(generation=generation), why, after=status.index)
    if status.generation_signed_at and _needs_renewal(client, status.generation_signed_at):
        renewed = sign(Generation(status.generation, status.store, time.time()), key)
        client.decide(requests.Epoch(generation=renewed), "so that new and rebooted hosts obey the hand-back")
    progress = _drain(client, timeout_s, show)
    wait_settled(client, timeout_s=timeout_s, answered=client.decide(requests.RollCall(), "for the hand-back").index)
    return progress


def _needs_renewal(client: Client, signed_at: float) -> bool:
    return time.time() - signed_at > FRESH_FOR_S / 2 or any(AWAITS_SIGNATURE in host.detail for host in client.hosts())


def _drain(client: Client, timeout_s: float, show: OnProgress | None = None) -> HandBack:
    if (progress := wait(client, lambda each: not each.draining, timeout_s, show)).draining:
        message = f"provisioning is closed, but has not drained after {timeout_s:g} s"
        raise Unavailable(message, code="not-drained", evidence=progress.draining, next_step="Run it again.")
    return progress


@contextlib.contextmanager
def closed_for_a_repair(client: Client, timeout_s: float = 600) -> Iterator[int]:
    """Provisioning stays closed unless the repair is refused. Gives the position at which the store last acted."""
    if not (progress := client.handback()).in_incident:
        message = "no repair is verified outside a rebuild, because nothing is fenced"
        raise Refused(message, code="standby", next_step="For a trial, run `rollcall readiness --dump DUMP`.")
    is_open = progress.stage == "open"
    closed_at = client.decide(requests.Close(), "for the repair", after=progress.index).index if is_open else 0
    try:
        yield _drain(client, timeout_s).acted
    except (Refused, BadInput):
        if closed_at:
            with contextlib.suppress(Refused):  # A colleague has gone on with the hand-back.
                client.decide(requests.Reopen(), "the repair was refused", after=closed_at)
        raise


def stamps_of(client: Client, progress: HandBack) -> list[Stamp]:
    """Returns the stamps that the last release was signed with."""
    return verify(progress.stamps, Stamps, operator_key(client.config).public_key()).stamps if progress.stamps else []


def release(
    client: Client,
    *,
    watch_s: float = requests.WATCH_S,
    resume: bool = False,
    kept: Sequence[str] = (),
    stay: bool = False,
    despite: int = 0,
    why: str = "",
    compared_at: int = 0,
    matched_at: int = 0,
    control_plane: Literal["", "openstack", "script"] = "",
    by_evidence: bool = False,
    stamps: Sequence[Stamp] = (),
) -> None:
    """Signs the release, and the hold of any host that it leaves for later. The store carries it out.

    It is refused if anyone has cancelled the hand-back since the log position `compared_at`. A host that has changed
    since `matched_at` stays held. With a `control_plane`, the release goes on only while a `Liaison` serves it.
    `by_evidence` then lets the roles go side by side, and its evidence end a watch before `watch_s`.
    With `stamps`, each further batch waits for a `StampWatch` to see them.
    """
    status, expires_at = client.status(allow_stale=False), time.time() + PERMIT_S
    permit = Permit(
        secrets.token_hex(16), status.store, status.generation, "unhold" if resume else "restart", expires_at, [*kept]
    )
    key, hosts = operator_key(client.config), [each.host for each in client.hosts()]
    what = requests.HandBack(
        permit=sign(permit, key),
        warrants=[sign(each, key) for each in warrants_for(status.store, status.generation, hosts, status.index)],
        stamps=sign(Stamps([*stamps]), key) if stamps else msgspec.UNSET,
        watch_s=watch_s,
        despite=despite,
        stay=stay,
        compared=matched_at,
        control_plane=control_plane,
        by_evidence=by_evidence,
    )
    client.decide(what, why, after=compared_at or status.index)
