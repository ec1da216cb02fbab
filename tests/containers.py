"""Finds what grows in a state machine, by walking all of it: a container added later is watched too."""

from array import array
from collections import Counter, deque

import msgspec

from rollcall.replica.columns.column import Column

RECORD_BYTES = 200  # Even in a batch of one, which gains nothing by compression.


def sizes(root):
    """The items of every container, summed by the path of attributes that leads to it."""
    found, seen, todo = Counter(), set(), deque([("", root)])
    while todo:
        path, thing = todo.popleft()
        if id(thing) in seen:
            continue
        seen.add(id(thing))
        if isinstance(thing, Column | array | bytearray | set):
            found[path] += len(thing)
        elif isinstance(thing, dict | list | deque | tuple):
            found[path] += len(thing)
            todo += ((f"{path}[]", item) for item in (thing.values() if isinstance(thing, dict) else thing))
        elif type(thing).__module__.startswith("rollcall."):
            todo += ((f"{path}.{name}", getattr(thing, name, None)) for name in _attributes(thing))
    return found


def _attributes(thing):
    if isinstance(thing, msgspec.Struct):
        return thing.__struct_fields__
    return getattr(thing, "__dict__", None) or getattr(thing, "__slots__", ())


def take_packed(audit):
    """The audit log's older records are kept for good. Takes them out, and holds each to its share of room."""
    batches = [batch for kind in audit.older.values() for batch in kind]
    assert all(len(batch.packed) <= RECORD_BYTES * len(batch.records()) for batch in batches)
    audit.older.clear()
    return [record for batch in batches for record in batch.records()]


def growing(samples):
    """Paths whose peak in the last quarter is well above that in the second. A steady leak would double it."""
    quarter, early, late = len(samples) // 4, Counter(), Counter()
    for first, second in zip(samples[quarter : 2 * quarter], samples[-quarter:], strict=True):
        early |= first
        late |= second
    return {path: (early[path], size) for path, size in late.items() if size > 1.4 * early[path] + 20}
