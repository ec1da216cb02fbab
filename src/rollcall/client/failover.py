"""Whom to ask, when to ask another, and what to conclude. It touches no socket, so both clients share it.

A replica that is paused or cut off sends no reset. So a call does not wait for one to fail: after a short while it asks
the next as well, and the first final answer wins. Each replica has at most one attempt pending.

But slow is not dead. Before a costly call goes to a second replica, the first is asked whether it is at work.
A call has requests out only while it has its turn, and no replica is blamed for the time that it waited for one.
"""

import math
import random
import ssl
import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec

from rollcall.client.base import BaseClient
from rollcall.client.calls import WORKING, Call, Ignored
from rollcall.client.replies import SHED, Failure, Reply
from rollcall.model.errors import BadInput, Forbidden, QueueFull, Refused, RollcallError, Unavailable
from rollcall.model.views import Problem

T = TypeVar("T")

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 0.4
ONE_PASS_S = 3.0  # How long a stale status waits for a fresh one.
BUSY_FOR_S = 2.0  # After this, even a busy replica is doubted: one connection alone may be dead.
SLOWEST_S, LATELY_S = 3.0, 10.0  # The most that a replica is allowed for having been slow, and for how long.
BROKEN_FOR_S = 1.0  # How long a replica that failed on a call is spared its repeat.
PROBE_S = 1.5  # How long a replica has to say that it is at work.
LONGEST_BACK_OFF_S = 2.0
LEFT_TO_BE_SERVED = 0.25  # Of its time. A call that was shed does not ask again with less.
_CERTIFICATE_HAS_EXPIRED = 10  # As OpenSSL numbers it.


class Failover(Generic[T]):
    """One call. Until `over`: send whatever is `due`, and `record` the attempts that end before `wake_at`, or before
    it calls `wake`. However that ends, `close` it."""

    def __init__(
        self,
        client: BaseClient,
        call: Call[T],
        now: float,
        timeout_s: float = 0,
        wake: Callable[[], None] = lambda: None,
    ) -> None:
        self._client, self._call, self._turns, self._wake = client, call, client.turns[call.lane], wake
        if self._turns.is_full:
            message = "This client has too many calls waiting. Nothing was sent."
            raise Unavailable(message, code="overloaded", next_step="Make fewer calls at once.")
        self.deadline = now + (timeout_s or client.timeout_s)
        self._ask_by = self.deadline - LEFT_TO_BE_SERVED * (self.deadline - now)
        self._back_off_s = 0.0
        self._queued = False
        self._servers: list[str] = []
        self._idle: dict[str, float] = {}  # When each may be asked, in order.
        self._pending: set[str] = set()
        self._asked_at: dict[str, float] = {}
        self._doubted: set[str] = set()  # Pending, and asked whether they are at work, with no yes since.
        self._next_at = now
        self._trust_until = math.inf
        self._pause_s = FIRST_PAUSE_S
        self._troubles: dict[str, str] = {}
        self._distrusted: dict[str, bool] = {}  # Whether because it has expired.
        self._unreached: set[str] = set()
        self._last_resort: list[str] = []  # Former addresses, once no present one has been reached.
        self._maybe_received = self._unanswered = False
        self._broken: set[str] = set()
        self._answers: list[T] = []  # The best so far, if any.
        self.final = False
        self._error: RollcallError | None = None

    def due(self, now: float) -> tuple[str, Call[Any]] | None:
        if not self._pending:
            self._queued = now >= self._ready_at and not self._turns.take(self, self._wake)
            if self._queued:
                return None
            self._trust_until = now + BUSY_FOR_S
        if self._client.config.servers is not self._servers:  # At first, and when an answer has told of new replicas.
            self._servers = self._client.config.servers
            self._idle = {server: now for server in self._in_order(now) if server not in self._pending} | self._idle
        server = next((server for server, at in self._askable().items() if at <= now), None)
        if server is None or now < self._next_at:
            return None
        if self._call.costly and (trusted := self._pending - self._doubted):
            self._doubted.add(server := trusted.pop())
            self._next_at = now if trusted else now + PROBE_S
            return server, WORKING
        if (lively_until := self._lively_until()) > now and not (now >= self._trust_until and self._turns.take_copy()):
            self._next_at = min(lively_until, self._trust_until) if now < self._trust_until else lively_until
            return None
        del self._idle[server]
        self._pending.add(server)
        self._asked_at[server] = now
        self._next_at = now + self._call.patience_s * len(self._pending)
        return server, self._call

    def _in_order(self, now: float) -> list[str]:
        client, servers = self._client, self._servers
        preferred = client.preferred if client.preferred in servers else servers[0]
        first = servers.index(client.lags.choose(preferred, servers, now) if self._call.point else preferred)
        return servers[first:] + servers[:first]

    def rest(self) -> None:
        """It will send nothing for now, so another call may have its turn, unless requests are still out."""
        if not self._pending:
            self._turns.leave(self)

    def close(self) -> None:
        self._turns.leave(self)

    def _askable(self) -> dict[str, float]:
        """A replica that failed on this call is asked again only when no other may yet answer."""
        if not (self._broken and self._pending):
            return self._idle
        return {server: at for server, at in self._idle.items() if server not in self._broken}

    def _lively_until(self) -> float:
        """A replica that is answering other calls is busy, not hung. Asking another as well would only add load.
        Nor is one hung that has had less time for this call than it has lately needed."""
        until = -math.inf
        for server in self._pending:
            heard_at = self._client.answered_at.get(key := (server, self._call.method), -math.inf)
            until = max(until, heard_at + self._call.patience_s)
            if (asked_at := self._asked_at[server]) < heard_at + LATELY_S:
                until = max(until, asked_at + min(1.5 * self._client.answered_in.get(key, 0), SLOWEST_S))
        return until

    @property
    def backs_off(self) -> bool:
        """The store has said that its queue is full, so other calls may well be served."""
        return self._back_off_s > 0

    @property
    def _ready_at(self) -> float:
        return max(self._next_at, min(self._askable().values(), default=math.inf if self._pending else -math.inf))

    @property
    def wake_at(self) -> float:
        return self.deadline if self._queued else min(self.deadline, self._ready_at)

    def over(self, now: float) -> bool:
        all_tried = self._troubles.keys() >= {*self._client.config.servers, *self._last_resort}
        settle = self._call.one_pass and all_tried
        failed = self._error is not None and not (self._pending and self._refusal_may_not_hold)
        return self.final or failed or settle or now >= self.deadline

    @property
    def _refusal_may_not_hold(self) -> bool:
        return self._call.lands_late and isinstance(self._error, Refused) and (self._unanswered or bool(self._pending))

    def record(self, server: str, sent: Call[Any], result: Reply | Failure, now: float) -> None:
        if sent is not self._call:
            self._probed(server, result == Reply(200, b"true"), now)
            return
        self._pending.remove(server)
        self._doubted.discard(server)
        self._next_at = now
        self._idle[server] = now + self._pause_s * random.uniform(0.75, 1.25)
        self._pause_s = min(1.3 * self._pause_s, LONGEST_PAUSE_S)
        if isinstance(result, Failure):
            self._failed(server, result)
            self._widen_search(server, now)
        elif not self._answered(server, result, now):
            self._declined(server, result, now)
        if self._call.point and not (self.final or self._error):
            self._client.lags.failed(server, now)
        if self._refusal_may_not_hold:  # It waits for the copies that are out, and sends no more.
            self._next_at = math.inf
        if self._ready_at > now:
            self.rest()

    def _widen_search(self, unreached: str, now: float) -> None:
        self._unreached.add(unreached)
        if not self._last_resort and self._unreached.issuperset(self._client.config.servers):
            self._last_resort = [server for server in self._client.former_servers if server not in self._pending]
            self._idle = dict.fromkeys(self._last_resort, now) | self._idle

    def _probed(self, server: str, working: bool, now: float) -> None:
        if server not in self._pending:
            return
        if working:
            self._doubted.discard(server)
            self._next_at = now + self._call.patience_s
        elif self._pending == {server}:
            self._next_at = now

    def _has_expired(self) -> bool:
        return self._client.certificate_expires_at < time.time()

    def _failed(self, server: str, failure: Failure) -> None:
        self._maybe_received |= failure.sent
        self._unanswered |= failure.sent
        self._troubles[server] = str(failure.error) or "no answer"
        if self._has_expired():  # A replica just hangs up on it, with no reason given.
            next_step = "Get a new one with `rollcall enroll client`."
            self._error = Forbidden("this client's certificate has expired", code="expired", next_step=next_step)
        elif isinstance(failure.error, ssl.SSLCertVerificationError):
            self._distrusted[server] = getattr(failure.error, "verify_code", 0) == _CERTIFICATE_HAS_EXPIRED
            if self._distrusted.keys() >= set(self._client.config.servers):
                message = "no server has a replica's certificate from this client's CA"
                message += " that has not expired" * any(self._distrusted.values())
                self._error = Forbidden(message, code="bad-certificate", evidence=self._evidence())

    def _answered(self, server: str, reply: Reply, now: float) -> bool:
        if reply.status not in (200, 201, 202, 204, 409, 410) or (self._call.streams and not reply.stream):
            return False
        try:
            answer = reply.stream or msgspec.json.decode(reply.body or b"null", type=self._call.answer)
        except (msgspec.DecodeError, UnicodeError):
            return False
        self._maybe_received |= not self._call.ignored(answer)
        if not (self._maybe_received or self._pending):
            raise Ignored
        self._answers = [answer]
        if self._call.final(answer):
            self.final, self._client.preferred = True, server
            self._client.answered_at[server, self._call.method] = now
            self._client.answered_in[server, self._call.method] = now - self._asked_at[server]
            self._turns.answered()
        else:
            self._troubles[server] = "answered without a quorum, or without an outcome"
            if self._call.one_pass:
                self.deadline = min(self.deadline, now + ONE_PASS_S)
        return True

    def _declined(self, server: str, reply: Reply, now: float) -> None:
        error = reply.error()
        self._troubles[server] = error.message
        is_void = self._call.is_void_without_quorum and error.code == "no-quorum"
        self._maybe_received |= not (400 <= reply.status < 500 or is_void)
        self._unanswered |= reply.status >= 500 and error.code != "no-quorum"
        if isinstance(error, Unavailable):
            if reply.status == SHED and reply.retry_after.isdecimal():
                self._idle[server] += int(reply.retry_after)
                if error.code == QueueFull.code:
                    self._back_off(error, int(reply.retry_after), now)
            return
        self._broken.add(server)
        self._idle[server] += BROKEN_FOR_S
        # A replica's own failure says nothing of the others: its process may be ending, or its clock may be wrong.
        is_its_own = reply.status >= 500 or (error.code == "expired" and not self._has_expired())
        if not is_its_own or self._broken.issuperset(self._client.config.servers):
            self._error = error

    def _back_off(self, error: Unavailable, least_s: float, now: float) -> None:
        """From every replica. It gives up early, or it might be taken just as its caller goes."""
        self._back_off_s = max(least_s, min(2 * self._back_off_s, LONGEST_BACK_OFF_S))
        self._next_at = now + self._back_off_s * random.uniform(1, 1.5)
        if self._next_at > self._ask_by and not (self._pending or self._maybe_received):
            self._error = error

    def _evidence(self) -> list[str]:
        troubles = self._troubles | dict.fromkeys(self._pending, "no answer")
        return [f"{server}: {trouble}" for server, trouble in sorted(troubles.items())]

    def result(self) -> T:
        call = self._call
        if self._answers and (self.final or call.one_pass or call.unknown):
            return self._answers[0]
        in_doubt = call.method != "GET" and (self._maybe_received or bool(self._pending))
        if self._refusal_may_not_hold:
            message = "One replica refused, but a copy that went to another got no answer, and may yet take effect."
            raise Unavailable(message, code="uncertain", evidence=self._evidence(), next_step="Look again later.")
        if self._error and not (in_doubt and call.unknown and not isinstance(self._error, BadInput)):
            raise self._error
        if not (evidence := self._evidence()):
            message = "This client's other calls left this one no turn. Nothing was sent."
            raise Unavailable(
                message, code="overloaded", next_step="Run `rollcall doctor`, or make fewer calls at once."
            )
        if not in_doubt:
            raise Unavailable("no replica could answer", evidence=evidence, next_step="Run `rollcall doctor`.")
        message, next_step = "No outcome came, and the store may have the request.", "Send the same request again."
        if call.unknown:
            return call.unknown(Problem(code="uncertain", message=message, evidence=evidence, next_step=next_step))
        raise Unavailable(message, code="uncertain", evidence=evidence, next_step=next_step)
