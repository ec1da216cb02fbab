"""The store's end of the feed reuses its memory, but never under an entry that someone still holds."""

from random import Random
from unittest.mock import Mock

import pytest

from rollcall.common.net.link import Link, frame
from rollcall.model.protocol.log import Committed, Entry, IndexIs, ToStore
from rollcall.replica.store.inlet import ARENA_BYTES, Inlet


def connected(on_message):
    link = Link(ToStore, 1 << 30, on_message)
    inlet = Inlet(link, on_message)
    inlet.connection_made(Mock())
    return link, inlet


def pour(inlet, stream, random):
    while stream:
        buffer = inlet.get_buffer(-1)
        count = min(len(buffer), len(stream), random.choice([1, 4, 70_000, 3 << 20]))
        assert count
        buffer[:count], stream = stream[:count], stream[count:]
        del buffer
        inlet.buffer_updated(count)


@pytest.mark.parametrize("seed", range(5))
def test_messages_arrive_whole_and_those_that_are_kept_stay_so(seed):
    random, kept, sent = Random(seed), {}, []
    numbers = iter(range(1000))

    def hear(_, message):
        number = next(numbers)
        assert frame(message) == frame(sent[number])
        if random.random() < 0.1:
            kept[number] = message

    for index in range(40):
        data = random.randbytes(random.choice([9, 65_500, 1 << 20, 1 << 20, ARENA_BYTES - 40, ARENA_BYTES + 1]))
        sent += [Committed([Entry(index, 1, "lead", b"nonce"), Entry(index, 1, "data", data)]), IndexIs(index, 1)]
    link, inlet = connected(hear)
    pour(inlet, memoryview(b"".join(map(frame, sent))), random)
    assert link.open and next(numbers) == len(sent)
    assert kept and all(frame(message) == frame(sent[number]) for number, message in kept.items())


def test_memory_that_nobody_holds_is_used_again():
    _, inlet = connected(lambda *_: None)
    pour(inlet, memoryview(frame(Committed([Entry(1, 1, "data", bytes(1 << 20))])) * 40), Random(1))
    assert len(inlet._arenas) == 2


def test_another_wire_version_is_refused():
    link, inlet = connected(Mock())
    pour(inlet, b"\x01\x00\x10\x00\x00", Random(1))
    assert "wire version 1" in link.error
