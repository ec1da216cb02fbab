"""The store's end of the feed reuses its memory, but never under an entry that someone still holds."""

import socket
import threading
from random import Random
from unittest.mock import Mock

import pytest

from rollcall.common.net.link import Link, frame
from rollcall.model.protocol.log import Committed, Entry, IndexIs, ToStore
from rollcall.replica.store import inlet as inlets
from rollcall.replica.store.inlet import ARENA_BYTES, Inlet


@pytest.fixture
def ends():
    """The store's socket, and the log's."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        yield ours, theirs


@pytest.fixture
def connected(ends):
    def connect(on_message):
        link = Link(ToStore, 1 << 30, on_message)
        inlet = Inlet(link, on_message)
        inlet.connection_made(Mock(get_extra_info={"socket": ends[0]}.get))
        return link, inlet

    return connect


def pour(inlet, stream, random):
    while stream:
        buffer = inlet.get_buffer(-1)
        count = min(len(buffer), len(stream), random.choice([1, 4, 70_000, 3 << 20]))
        assert count
        buffer[:count], stream = stream[:count], stream[count:]
        del buffer
        inlet.buffer_updated(count)


@pytest.mark.parametrize("seed", range(5))
def test_messages_arrive_whole_and_those_that_are_kept_stay_so(connected, seed):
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


def test_memory_that_nobody_holds_is_used_again(connected):
    _, inlet = connected(lambda *_: None)
    pour(inlet, memoryview(frame(Committed([Entry(1, 1, "data", bytes(1 << 20))])) * 40), Random(1))
    assert len(inlet._arenas) == 2


def test_another_wire_version_is_refused(connected):
    link, inlet = connected(Mock())
    pour(inlet, b"\x01\x00\x10\x00\x00", Random(1))
    assert "wire version 1" in link.error


def test_a_large_entry_is_taken_in_one_turn_so_that_nothing_waits_behind_it(connected, ends, monkeypatch):
    monkeypatch.setattr(inlets, "_DRAIN_S", 60)
    monkeypatch.setattr(inlets, "_REST_MS", 60_000)
    heard, sent = [], frame(Committed([Entry(1, 1, "data", Random(1).randbytes(3 << 20))]))
    _, inlet = connected(lambda _, message: heard.append(frame(message)))
    (sending := threading.Thread(target=ends[1].sendall, args=(sent[100:],), daemon=True)).start()
    inlet.get_buffer(-1)[:100] = sent[:100]
    inlet.buffer_updated(100)
    assert heard == [sent]
    sending.join()


@pytest.mark.parametrize("closes", [False, True])
def test_a_log_that_stops_in_an_entry_does_not_hold_the_store(connected, ends, closes):
    heard, sent = [], frame(Committed([Entry(1, 1, "data", bytes(1 << 20))]))
    _, inlet = connected(lambda _, message: heard.append(message))
    ends[1].sendall(sent[100:200])
    if closes:
        ends[1].close()
    inlet.get_buffer(-1)[:100] = sent[:100]
    inlet.buffer_updated(100)
    assert not heard
