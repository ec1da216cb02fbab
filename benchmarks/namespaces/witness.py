"""A second client beside the drill's. It follows each replica's state, and makes writes that only the log keeps.

The agents report a created VM again if the store forgets it, which could hide a lost entry from the checker. Nothing
brings back a decision. Revoking no certificate is one that changes nothing else.
"""

import asyncio
import contextlib
import itertools
import threading
import time
from pathlib import Path
from typing import Any

from msgspec import to_builtins
from msgspec.structs import asdict

from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.model.errors import RollcallError
from rollcall.model.requests import Revoke

_WRITERS = 4


class Witness:
    def __init__(self, config: Path, start: float, seconds: float) -> None:
        self.views: list[dict[str, Any]] = []  # Each change of a replica's view.
        self.writes: list[dict[str, Any]] = []  # With `index` if acknowledged, else with `error`.
        self.failures: list[str] = []
        self._config, self._start, self._seconds = config, start, seconds
        self._thread = threading.Thread(target=lambda: asyncio.run(self._run()), daemon=True)
        self._thread.start()

    def now(self) -> float:
        return time.time() - self._start

    def leader(self) -> int:
        """That of the highest term seen."""
        return max((view["term"], view["leader"]) for view in self.views if view["leader"] is not None)[1]

    def expect_outage(self, since: float, replica: int, *phrases: str) -> None:
        """Nothing sent since then has been acknowledged, no replica serves, and this one says why."""
        if any(write["sent"] > since and "index" in write for write in self.writes):
            self.failures.append(f"a write sent after {since:.1f} s was acknowledged without a quorum")
        views = [view for view in self.views if view["at"] > since]
        if serving := {view["replica"] for view in views if view["serving"]}:
            self.failures.append(f"replicas {serving} served without a quorum after {since:.1f} s")
        said = ["", *(view["waiting_for"] for view in views if view["replica"] == replica)][-1]
        self.failures += [f"status lacks {phrase!r}: {said!r}" for phrase in phrases if phrase not in said]

    def finish(self) -> None:
        """Every replica must serve, and show every acknowledged write at its index."""
        self._thread.join()
        if not (acknowledged := {(write["index"], write["why"]) for write in self.writes if "index" in write}):
            self.failures.append("no write was acknowledged")
        with Client.from_file(self._config, timeout_s=20) as client:
            for number, server in enumerate(client.config.servers):
                try:
                    with client.only(server) as one:
                        kept = {(record.index, record.why) for record in one.audit("decision", 100_000)}
                except RollcallError as error:
                    self.failures.append(f"replica {number} does not serve at the end: {error.message}")
                    continue
                if lost := acknowledged - kept:
                    self.failures.append(
                        f"replica {number} lacks {len(lost)} of {len(acknowledged)} acknowledged writes"
                    )

    async def _run(self) -> None:
        async with AsyncClient.from_file(self._config, timeout_s=2) as client:
            await asyncio.gather(
                *(self._follow(client.only(server)) for server in client.config.servers), self._write(client)
            )

    async def _follow(self, client: AsyncClient) -> None:
        last = None
        async with client:
            while self.now() < self._seconds:
                with contextlib.suppress(RollcallError):
                    if (view := await client.replica()) != last:
                        self.views.append({"at": round(self.now(), 3)} | to_builtins(asdict(last := view)))
                await asyncio.sleep(0.1)

    async def _write(self, client: AsyncClient) -> None:
        """Not in the storm: a decision makes the store merge all that waits, which would change the rebuild."""
        while self.now() < self._seconds:
            with contextlib.suppress(RollcallError):
                if (await client.status()).settled:
                    break
            await asyncio.sleep(1)
        numbers = itertools.count()

        async def keep_writing() -> None:
            while self.now() < self._seconds:
                write = {"why": f"witness {next(numbers)}", "sent": round(self.now(), 3)}
                try:
                    write["index"] = (await client.decide(Revoke(serials=[]), write["why"])).index
                except RollcallError as error:
                    write["error"] = error.message
                self.writes.append(write | {"done": round(self.now(), 3)})
                await asyncio.sleep(0.1)

        await asyncio.gather(*(keep_writing() for _ in range(_WRITERS)))
