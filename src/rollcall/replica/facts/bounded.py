"""A dict that forgets its oldest keys."""

from typing import TypeVar

K = TypeVar("K")


V = TypeVar("V")


def remember(memory: dict[K, V], key: K, value: V, limit: int) -> list[K]:
    """Adds to a bounded dict, and returns the keys dropped.

    A tenth go at a time, as a dict finds its first key slowly.
    """
    memory[key] = value
    dropped = list(memory)[: limit // 10] if len(memory) > limit else []
    for old in dropped:
        del memory[old]
    return dropped
