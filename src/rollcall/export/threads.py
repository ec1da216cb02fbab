"""Work spread over threads, for code that spends its time in Arrow, numpy or a socket."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from queue import SimpleQueue
from typing import TypeVar

THREADS = 8

A = TypeVar("A")
T = TypeVar("T")


def map_ahead(function: Callable[[A], T], items: Iterable[A]) -> Iterator[T]:
    """Results in order. Unlike `Executor.map`, it runs only a few items ahead of whoever reads them."""
    waiting: deque[Future[T]] = deque()
    with ThreadPoolExecutor(THREADS) as pool:
        for item in items:
            waiting.append(pool.submit(function, item))
            if len(waiting) > THREADS:
                yield waiting.popleft().result()
        while waiting:
            yield waiting.popleft().result()


def read_ahead(chunks: Iterable[bytes]) -> Iterator[bytes]:
    """Takes the chunks as fast as they come, so that their sender never waits for a slow reader."""
    arrived: SimpleQueue[bytes | Exception | None] = SimpleQueue()
    abandoned = threading.Event()

    def fetch() -> None:
        try:
            for chunk in chunks:
                if abandoned.is_set():
                    break
                arrived.put(chunk)
            arrived.put(None)
        except Exception as error:
            arrived.put(error)

    threading.Thread(target=fetch, daemon=True).start()
    try:
        while (item := arrived.get()) is not None:
            if isinstance(item, Exception):
                raise item
            yield item
    finally:
        abandoned.set()
