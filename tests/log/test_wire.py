"""The log's links keep the common wire format, and never copy a large entry whole."""

import random
import tracemalloc
from unittest.mock import Mock

import pytest

from rollcall.common.net.link import frame
from rollcall.model.protocol.log import Committed, Entry
from rollcall.replica.log import frames
from rollcall.replica.log.core.messages import Append, Envelope, Forward, Record, Standing
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.wire import Paced, slices

MIB = 1 << 20


def envelope(body):
    return Envelope("c", 3, 0, 1, Standing.CURRENT, 1, 1, 1, body)


CARRIERS = {
    "forward": lambda data: envelope(Forward(data, urgent=False)),
    "append": lambda data: envelope(Append(1, 2, 3, [Record(4, "data", data)], 5)),
    "committed": lambda data: Committed([Entry(1, 2, "data", data)]),
}


def receiver(heard, limit=64 * MIB):
    link = Paced(Envelope, limit, lambda _, message: heard.append(message))
    link.connection_made(Mock())
    return link


@pytest.mark.parametrize("carrier", CARRIERS)
@pytest.mark.parametrize("size", [0, 100, MIB, MIB + 1, 3 * MIB + 7])
def test_slices_make_the_same_frame_as_any_link_sends(carrier, size):
    message = CARRIERS[carrier](random.Random(size).randbytes(size))
    assert b"".join(slices(message)) == frame(message)


@pytest.mark.parametrize("seed", range(10))
def test_messages_arrive_whole_however_the_stream_is_split(seed):
    chance = random.Random(seed)
    sizes = [chance.choice([1, 5000, MIB - 20, MIB + 1, 2 * MIB]) for _ in range(6)]
    sent = [CARRIERS[chance.choice(["forward", "append"])](chance.randbytes(size)) for size in sizes]
    stream, at, link = b"".join(map(frame, sent)), 0, receiver(heard := [])
    while at < len(stream):
        link.data_received(stream[at : (at := at + chance.choice([1, 4, 70_000, 256 << 10, 3 * MIB]))])
    assert heard == sent and link.open


@pytest.mark.parametrize(("limit", "why"), [(2 * MIB, "over the limit"), (8 * MIB, "malformed")])
def test_a_large_frame_that_is_too_long_or_malformed_closes_the_link(limit, why):
    stream, link = frame(CARRIERS["committed"](bytes(4 * MIB))), receiver(heard := [], limit)
    for start in range(0, len(stream), MIB):
        link.data_received(bytes(stream[start : start + MIB]))
    assert why in link.error and not heard


def test_a_large_entry_is_sent_received_and_saved_without_a_whole_copy(tmp_path):
    message, link = CARRIERS["append"](bytes(32 * MIB)), receiver(heard := [])
    tracemalloc.start()
    try:
        for piece in slices(message):
            link.data_received(bytes(piece))
        body = heard[0].body.records[0].data
        RealFolder(tmp_path / "log").write("file", 0, [frames.header(frames.Frame(0, 1, 1, 0, body)), body])
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < 4 * MIB
    assert frames.parse((tmp_path / "log" / "file").read_bytes(), 0).body == bytes(32 * MIB)
