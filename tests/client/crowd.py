"""The real asyncio client on a simulated clock, with replicas that are only a delay.

The client's own work takes time too, since that is what a backlog feeds on.
`python -m tests.client.crowd` prints a table.
"""

import asyncio
import random
import selectors
import statistics
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from types import SimpleNamespace
from unittest import mock

from rollcall.client import aio, base, lags
from rollcall.client.calls import Call
from rollcall.client.replies import Failure, Reply
from rollcall.common.config import ClientConfig
from rollcall.model.errors import Unavailable

READ = Call("GET", "/v1/read", bool, point=True)
YES = Reply(200, b"true")
SERVERS = [f"replica-{number}:1" for number in range(5)]
STEPS_PER_READ = 12  # A read alone makes about four callbacks, and its request costs as much as eight.


class Loop(asyncio.SelectorEventLoop):
    """Time passes when nothing is ready, and by `step_s` for each callback."""

    def __init__(self, step_s):
        self.now, self.step_s = 0.0, step_s
        selector = selectors.SelectSelector()
        selector.select = self._sleep
        super().__init__(selector)

    def _sleep(self, seconds):
        self.now += seconds
        return []

    def time(self):
        return self.now

    def call_soon(self, *arguments, **options):
        self.now += self.step_s
        return super().call_soon(*arguments, **options)


@dataclass
class Crowd:
    """`serve(server, call)` gives the reply to await. The client alone could make `can_do` reads a second."""

    serve: object
    can_do: float = 1e9
    timeout_s: float = 20
    sent: list = field(default_factory=list)  # When, and to whom.
    ended: list = field(default_factory=list)  # When each call was due, how long it took, and its answer or error.

    def run(self, main):
        loop, crowd = Loop(1 / self.can_do / STEPS_PER_READ), self

        class Client(aio.AsyncClient):
            certificate_expires_at = float("inf")

            async def send(self, server, call):
                loop.now += 8 * loop.step_s
                crowd.sent.append((loop.now, server))
                with suppress(TimeoutError):
                    async with asyncio.timeout(call.attempt_s):
                        return await crowd.serve(server, call)
                return Failure(TimeoutError(), sent=True)

        with ExitStack() as stack:
            for module in (aio, lags):
                stack.enter_context(mock.patch.object(module, "time", SimpleNamespace(monotonic=loop.time)))
            stack.enter_context(mock.patch.object(random, "uniform", random.Random(1).uniform))
            stack.enter_context(
                mock.patch.multiple(base, tls=mock.DEFAULT, Revocations=mock.DEFAULT, Directory=mock.DEFAULT)
            )
            self.client = Client(ClientConfig(servers=SERVERS, credentials="."), self.timeout_s, follows=False)
            stack.enter_context(asyncio.Runner(loop_factory=lambda: loop)).run(main)
        return self

    async def ask(self, call, due=None):
        due = now() if due is None else due
        try:
            answer = await self.client.call(call)
        except Unavailable as error:
            answer = error
        self.ended.append((due, now() - due, answer))

    async def stream(self, call, rate, seconds):
        async with asyncio.TaskGroup() as tasks:
            for number in range(int(rate * seconds)):
                if (wait := number / rate - now()) > 0:
                    await asyncio.sleep(wait)
                tasks.create_task(self.ask(call, number / rate))

    def median(self, start, end):
        return statistics.median(took for due, took, _ in self.ended if start <= due < end)

    @property
    def errors(self):
        return [answer for *_, answer in self.ended if isinstance(answer, Unavailable)]

    @property
    def requests_per_answer(self):
        return len(self.sent) / (len(self.ended) - len(self.errors))


def now():
    return asyncio.get_running_loop().time()


async def stalling(server, call):
    """Nothing is answered from the first second to the fourth."""
    await asyncio.sleep(0.005)
    if 1 <= now() < 4:
        await asyncio.sleep(4 - now())
    return YES


def stall(can_do, seconds):
    crowd = Crowd(stalling, can_do)
    return crowd.run(crowd.stream(READ, 667, seconds))


if __name__ == "__main__":
    print("can do | median from 0, 2 and 10 s after the stall | last call over 50 ms | requests for an answer | errors")
    for can_do in (3000, 2000, 1500, 1000, 800):
        crowd = stall(can_do, 16)
        medians = ", ".join(f"{crowd.median(start, start + 1):.3f}" for start in (4, 6, 14))
        slow = max(due + took for due, took, _ in crowd.ended if took > 0.05) - 4
        print(f"{can_do} | {medians} | {slow:.1f} | {crowd.requests_per_answer:.2f} | {len(crowd.errors)}", flush=True)
