"""Uploading a backup's parts, through every replica that can take them."""

import contextlib
import threading
from collections.abc import Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from itertools import cycle, islice
from queue import SimpleQueue
from typing import Self

from rollcall.client import Client, calls
from rollcall.model.errors import RollcallError

MOST_PER_SERVER = 15  # A replica takes 32, so it can stand in for another.


class Upload:
    """Each lane carries one part at a time. Only a replica that has just answered gets a lane."""

    def __init__(self, client: Client, lanes: int) -> None:
        self._client, lanes = client, min(lanes, MOST_PER_SERVER * max(len(client.config.servers), 2))
        self._pool = ThreadPoolExecutor(max(lanes, 1))
        self._lanes = SimpleQueue[Client]()
        self._offered: list[Future[None]] = []
        self._offers_failed = False
        self._by_server = {server: Client(client.config, client.timeout_s) for server in client.config.servers[:lanes]}
        for server, lane in self._by_server.items():
            lane.preferred = server
        self._lanes.put(client)  # It need not wait for a replica that hangs.
        for server in islice(cycle(self._by_server), max(lanes - 1, 0)):
            threading.Thread(target=self._open, args=(server,), daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._pool.shutdown(cancel_futures=True)
        for lane in self._by_server.values():
            lane.close()

    def send(self, backup: str, blocks: Sequence[bytes], numbers: Iterable[int]) -> None:
        list(self._pool.map(lambda number: self._send_one(backup, number, blocks[number]), numbers))

    def offer(self, backup: str, block: bytes) -> None:
        """Starts on the next part. The first failure ends all offers, and is not reported: the store knows its lack."""

        def attempt(number: int) -> None:
            try:
                if not self._offers_failed:
                    self._send_one(backup, number, block)
            except RollcallError:
                self._offers_failed = True

        self._offered.append(self._pool.submit(attempt, len(self._offered)))

    def await_offers(self) -> None:
        wait(self._offered)

    def _send_one(self, backup: str, number: int, block: bytes) -> None:
        lane = self._lanes.get()
        try:
            lane.backup_part(backup, number, block)
        finally:
            self._lanes.put(lane)

    def _open(self, server: str) -> None:
        chosen, lane = self._client, self._by_server[server]
        with contextlib.suppress(RollcallError):
            view = lane.call_once(server, calls.replica())
            if view.serving and view.leader is not None:
                chosen = lane
        self._lanes.put(chosen)
