"""Work spread over threads, for code that spends its time in Arrow or numpy."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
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
