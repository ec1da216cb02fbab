"""One link's timing: which gateway to dial, how long to wait for it, and when to ask again for a session.

A silent gateway may only be slow, or this machine may be. So the agent keeps that connection and its session while it
dials another, and takes whichever answers first. See journal/crowds.md.
"""

from math import inf
from random import Random

from rollcall.agent.core.effects import Dial
from rollcall.agent.core.memory import Memory
from rollcall.agent.core.session import Session
from rollcall.model.clocks import RemoteClock
from rollcall.model.protocol.agent import LAST_RESORT_AFTER_S, PING_EVERY_S, REDIAL_AFTER_S, Ping

# Refused dials are cheap for everyone, so their pause stays short. A handshake that is abandoned wastes the time of a
# gateway that may just be busy, so each one doubles the patience for the next.
FIRST_PAUSE_S, LONGEST_PAUSE_S, PAUSE_GROWTH = 0.05, 0.8, 1.3
FIRST_PATIENCE_S, LONGEST_PATIENCE_S = 2.0, 16.0
LONGEST_HELLO_PAUSE_S = 2.0
FAULT_PAUSE_S, LONGEST_FAULT_PAUSE_S = 4.0, 60.0
# By then TCP retries so seldom that a connection could stall for long after the network has healed.
KEEP_SILENT_S = 5.0
STAY_S = 1.5  # Between dials to other gateways, just after all have refused.
DIALS_PER_S, LONGEST_SPREAD_S = 2000, 4.0  # By all the agents that one gateway has lost.
PATIENCE_PER_SPREAD = 2  # The crowd then waits its turn in the other gateways' queues.


class Line:
    def __init__(self, number: int, addresses: list[str], random: Random, now: float) -> None:
        self.number = number
        self.addresses = random.sample(addresses, len(addresses))
        self.former: list[str] = []  # Configured addresses that replicas have left.
        self.is_up = self.is_dialling = False
        self.peer = ""
        self.spoke = False  # The gateway has said something on this connection.
        self.gateways_clock = RemoteClock()
        self.answered_as_of = inf  # The date in its answer to the last ping, until a later one has followed that.
        self.dial_at = now
        self.silent_at = inf
        self.doubted = False  # It has been silent, and another is being sought.
        self.spread_s = 0.0  # Over which the last gateway's agents should spread what they all do.
        self.hello_at = inf
        self.leave_at = inf  # When to give up on a store that was declined.
        self.scout_at = inf  # When to look past an observer for the store that it obeys.
        self.attempt = 0  # Of the Hello that stands; 0 if none does.
        self.asked: Memory | None = None  # The memory that it spoke of.
        self.welcomed = 0  # The latest session offered in answer to it.
        self.reread = 0  # As in the last `Call` or `Welcome`.
        self.session: Session | None = None
        self.acknowledged = ("", 0, 0)  # A store, its generation, and the inventory's version that it has saved.
        self.in_doubt: bytes | None = None  # The digest of a report whose session ended before it was acknowledged.
        self.is_scouting = False  # The dial under way leaves a sound connection alone unless it succeeds.
        self._astray: set[str] = set()  # Addresses that have led to other stores than its own.
        self._random = random
        self._dials = self._failures = 0
        self._address = self.home = ""  # Of the last dial, and of the last that worked.
        self._wanted = ""  # For the next dial.
        self._up_at = inf
        self._dialled_at = self._turned_at = self._failing_since = now
        self._skipped_at = -inf  # When the ping that the gateway leaves out would have come.
        self._pause_s, self._patience_s = FIRST_PAUSE_S, FIRST_PATIENCE_S
        self._hello_pause_s, self._fault_pause_s = 0.0, FAULT_PAUSE_S

    @property
    def wake_at(self) -> float:
        return min(self.dial_at, self.silent_at, self.hello_at, self.leave_at)

    def follow(self, addresses: list[str], former: list[str]) -> None:
        """The cluster's members have changed. A connection that is up stays."""
        self.addresses, self.former = self._random.sample(addresses, len(addresses)), former
        self.home = self.home if self.home in addresses else ""

    def go_to(self, address: str, now: float) -> None:
        self._wanted, self.dial_at = address, now

    def dial(self, now: float) -> Dial:
        self.is_dialling, self.dial_at, self._dialled_at = True, inf, now
        self._failing_since = self._failing_since if self._failures else now
        # When all restart, most dials are for its own gateway. Otherwise the first to be up would get every agent.
        restarting = self._failures >= len(self.addresses) and self._pause_s < LONGEST_PAUSE_S
        if self._wanted:
            self._address, self._wanted = self._wanted, ""
            return self._dial_effect()
        if restarting and self.home and now < self._turned_at + STAY_S:
            self._address = self.home
        else:
            self._dials, self._turned_at = self._dials + 1, now
            addresses = self.addresses + self.former * (now > self._failing_since + LAST_RESORT_AFTER_S)
            self._address = addresses[self._dials % len(addresses)]
        return self._dial_effect(tuple(address for address in self.addresses if address != self._address))

    def scout(self, now: float) -> Dial | None:
        if not (untried := [address for address in self.addresses if address not in self._astray]):
            self.scout_at = inf
            return None
        self.scout_at = self._after_a_fault(now)
        if self.is_dialling or self.doubted:
            return None
        self.is_dialling = self.is_scouting = True
        self._dials += 1
        self._address = untried[self._dials % len(untried)]
        return self._dial_effect()

    def _dial_effect(self, others: tuple[str, ...] = ()) -> Dial:
        patience_s = self._patience_s + PATIENCE_PER_SPREAD * self.spread_s
        return Dial(self.number, self._address, patience_s * self._random.uniform(1.0, 1.25), others)

    def dial_failed(self, stalled: bool, now: float) -> None:
        if self.is_scouting:
            self.is_dialling = self.is_scouting = False
            return
        self.is_dialling, self._failures = False, self._failures + 1
        self._redial(stalled, now if stalled else self._dialled_at, now)  # Its wait for an answer counts as the pause.

    def up(self, peer: str, now: float, address: str = "") -> None:
        self.is_up, self.is_dialling, self.doubted, self.spoke = True, False, False, False
        self.peer, self._up_at, self._skipped_at, self.leave_at = peer, now, -inf, inf
        self.home, self._failures = address or self._address, 0
        self.is_scouting, self.scout_at = False, inf
        self.gateways_clock, self.answered_as_of = RemoteClock(), inf
        # A TLS client finishes first, so the gateway's half of the handshake may still be queued.
        self.silent_at = now + max(REDIAL_AFTER_S, self._patience_s)

    def heard(self, now: float) -> None:
        self.spoke, self._patience_s = True, FIRST_PATIENCE_S
        self.doubted, self.dial_at = False, inf
        self.silent_at = max(now, self._skipped_at) + REDIAL_AFTER_S

    def pinged(self, ping: Ping, now: float) -> None:
        if ping.sent is not None:
            self.gateways_clock.note(ping.sent, now)
        self._skipped_at = now + PING_EVERY_S * ping.skips_next
        self.spread_s = min(max(ping.crowd / DIALS_PER_S, 0.0), LONGEST_SPREAD_S)
        self.heard(now)

    def doubt(self, now: float) -> None:
        self.doubted, self.silent_at = True, now + KEEP_SILENT_S
        self._lost(now, 0.0)  # Each fell silent at its own ping, so the crowd is spread already.

    def down(self, now: float) -> None:
        if not self.doubted:
            self._lost(now, self.spread_s)
        self.is_up, self.doubted, self.spoke, self.attempt = False, False, False, 0
        self.silent_at = self.hello_at = self.leave_at = self.scout_at = inf

    def _lost(self, now: float, spread_s: float) -> None:
        if self.is_scouting:  # That dial will do.
            self.is_scouting, self._dialled_at = False, now
            return
        if self.spoke and now - self._up_at > LONGEST_PAUSE_S:
            self._pause_s = FIRST_PAUSE_S
        self._redial(self.doubted and not self.spoke, now + spread_s * self._random.random(), now)

    def _redial(self, stalled: bool, since: float, now: float) -> None:
        if stalled:
            self._patience_s = min(2 * self._patience_s, LONGEST_PATIENCE_S)
        self.dial_at = max(now, since + self._jitter(self._pause_s))
        self._pause_s = min(max(PAUSE_GROWTH * self._pause_s, self.spread_s), LONGEST_PAUSE_S)

    def ask_later(self, now: float, *, at_fault: bool = False) -> None:
        """The first Hello after a good session goes at once. Ones that lead nowhere slow down."""
        self.attempt = 0
        self.hello_at = now + self._jitter(FAULT_PAUSE_S if at_fault else self._hello_pause_s)
        self._hello_pause_s = min(max(2 * self._hello_pause_s, FIRST_PAUSE_S), LONGEST_HELLO_PAUSE_S)

    def declined(self, now: float) -> None:
        """The Hello stands, as the operator may yet advance that store's epoch. But another gateway may be ours."""
        self.leave_at = min(self.leave_at, self._after_a_fault(now))
        self._astray.add(self.home)

    def admitted(self, now: float, *, is_astray: bool) -> None:
        """`is_astray`: this store only observes, and the agent remembers another."""
        self._astray = self._astray | {self.home} if is_astray else set()
        self.scout_at = min(self.scout_at, now + self._jitter(FAULT_PAUSE_S)) if is_astray else inf

    def _after_a_fault(self, now: float) -> float:
        pause_s, self._fault_pause_s = self._fault_pause_s, min(2 * self._fault_pause_s, LONGEST_FAULT_PAUSE_S)
        return now + self._jitter(pause_s)

    def made_progress(self) -> None:
        self._hello_pause_s, self._fault_pause_s = 0.0, FAULT_PAUSE_S

    def _jitter(self, seconds: float) -> float:
        return seconds * self._random.uniform(0.5, 1.25)
