"""Uploading a backup's parts, through every replica that can take them.

The order sets off the agents' reports, and a store that is merging those gives a socket a turn only now and then. So
the connections are opened while the order is on its way, and the parts get in ahead of the reports.
"""

import contextlib
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice
from queue import SimpleQueue
from typing import Self

from rollcall.client import Client
from rollcall.model.errors import RollcallError


class Upload:
    """Each lane carries one part at a time. Only a replica that has just answered gets a lane."""

    def __init__(self, client: Client, lanes: int) -> None:
        self._client = client
        self._pool = ThreadPoolExecutor(max(lanes, 1))
        self._lanes = SimpleQueue[Client]()
        self._by_server = {server: Client(client.config, client.timeout_s) for server in client.config.servers[:lanes]}
        for server, lane in self._by_server.items():
            lane.preferred = server
        for lane in islice(cycle(self._by_server.values()), lanes):
            self._pool.submit(self._open, lane)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._pool.shutdown(cancel_futures=True)
        for lane in self._by_server.values():
            lane.close()

    def send(self, backup: str, blocks: Sequence[bytes], numbers: Iterable[int]) -> None:
        def send_one(number: int) -> None:
            lane = self._lanes.get()
            try:
                lane.backup_part(backup, number, blocks[number])
            finally:
                self._lanes.put(lane)

        list(self._pool.map(send_one, numbers))

    def _open(self, lane: Client) -> None:
        chosen = self._client
        try:
            with contextlib.suppress(RollcallError):
                view = lane.replica()
                if view.serving and view.leader is not None:
                    chosen = lane
        finally:
            self._lanes.put(chosen)
