"""Work spread over threads, for code that spends its time in Arrow, numpy or a socket."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from queue import Queue
from typing import TypeVar

THREADS = 8

A = TypeVar("A")
T = TypeVar("T")


def map_ahead(function: Callable[[A], T], items: Iterable[A], threads: int = THREADS) -> Iterator[T]:
    """Results in order. Unlike `Executor.map`, it runs only a few items ahead of whoever reads them."""
    waiting: deque[Future[T]] = deque()
    with ThreadPoolExecutor(threads) as pool:
        for item in items:
            waiting.append(pool.submit(function, item))
            if len(waiting) > threads:
                yield waiting.popleft().result()
        while waiting:
            yield waiting.popleft().result()


def read_ahead(items: Iterable[T], most: int = 0) -> Iterator[T]:
    """Another thread takes the items as they come. With no `most`, their source never waits for a slow reader."""
    arrived: Queue[tuple[T] | Exception | None] = Queue(most)
    abandoned = threading.Event()

    def fetch() -> None:
        try:
            for item in items:
                arrived.put((item,))
                if abandoned.is_set():
                    return
            arrived.put(None)
        except Exception as error:
            arrived.put(error)

    threading.Thread(target=fetch, daemon=True).start()
    try:
        while (found := arrived.get()) is not None:
            if isinstance(found, Exception):
                raise found
            yield found[0]
    finally:
        abandoned.set()
        while not arrived.empty():  # So that it is not left waiting for room.
            arrived.get()
