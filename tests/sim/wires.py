"""Processes and TCP connections on the fake clock."""

from collections import deque

RETRANSMIT_S = 0.3
TODAY = 1_800_000_000.0


class Process:
    """Something that can be paused and killed, and has its own idea of the time."""

    def __init__(self, sim, name):
        self.sim, self.name, self.clock, self.random = sim, name, sim.clock, sim.random
        self.life = None  # Timers of an earlier life never fire.
        self.paused_until = 0.0
        self.slow_s = 0.0  # Added to all that it sends.
        self.rate = sim.random.uniform(0.99, 1.01)
        self.jumped_s = 0.0
        self._zero = sim.random.uniform(10, 10_000)

    @property
    def steady(self):
        return self._zero + self.clock.now * self.rate

    @property
    def wall(self):
        return TODAY + self.clock.now + self.jumped_s

    def later(self, seconds, action, *arguments):
        self.clock.after(seconds, self._step, self.life, action, arguments)

    def flush(self):
        """Perform the effects of the step that has just run."""

    def _step(self, life, action, arguments):
        if life is not self.life:
            return
        if self.clock.now < self.paused_until:
            return self.later(self.paused_until - self.clock.now + 1e-9, action, *arguments)
        action(*arguments)
        self.flush()


class End:
    """One end of a connection. Messages keep their order; a cut holds them up, and a close loses the unread ones.

    The owner gets `hear(end, message)`, with None once the other end has closed.
    """

    def __init__(self, owner, tag=None):
        self.owner, self.tag, self.other = owner, tag, None
        self.open = True
        self.gateway_id, self.history = "", None  # For an agent: who granted its session, and in which history.
        self._unsent = deque()

    def send(self, message):
        if self.open and self.other.open:
            self._unsent.append(message)
            if len(self._unsent) == 1:
                self.owner.clock.after(self._delay(), self._deliver)

    def close(self, silently=False):
        if silently:
            self._unsent.clear()
        else:
            self.send(None)
        self.open = False

    def reset(self):
        """The network breaks the connection. Each end finds out in its own time."""
        for end in (self, self.other):
            end._unsent.clear()
            end._unsent.append(None)
            end.owner.clock.after(end.owner.random.choice([0.001, 0.1, 3]), end._deliver)

    def _delay(self):
        owner = self.owner
        network, draw = owner.sim.network, owner.random.random
        delay = 0.0002 + 0.004 * draw() + owner.slow_s
        if (network.late or network.loss) and draw() < network.late + network.loss:
            delay += owner.random.choice([0.02, 0.3, 4]) * draw()
        return delay

    def _deliver(self):
        other, clock, unsent = self.other, self.owner.clock, self._unsent
        receiver = other.owner
        if not other.open:
            return unsent.clear()
        if (self.owner.name, receiver.name) in receiver.sim.network.cut:
            return clock.after(RETRANSMIT_S, self._deliver)
        if clock.now < receiver.paused_until:
            return clock.after(receiver.paused_until - clock.now + 0.001 * receiver.random.random(), self._deliver)
        while unsent and other.open:
            message = unsent.popleft()
            other.open = message is not None
            receiver.hear(other, message)
        receiver.flush()


def join(client, server, tag=None):
    near, far = End(client, tag), End(server)
    near.other, far.other = far, near
    return near, far


def answers(client, server):
    """Whether a handshake would get an answer now, if only a refusal."""
    cut, pair = client.sim.network.cut, (client.name, server.name)
    return pair not in cut and pair[::-1] not in cut and server.paused_until <= client.clock.now
