"""When the agent asks a transient guest whether it has a driver for its balloon. It needs libvirt's binding alone."""

import threading
from types import SimpleNamespace

import pytest

from tests.machines.samples import Guest


@pytest.fixture
def balloons():
    return pytest.importorskip("rollcall.agent.machines.hypervisor.balloons")


def may_be_sold_less(asker, number, statistics):
    from rollcall.agent.machines.hypervisor.domain import parse

    xml = Guest(number).xml(version=None, interface="").replace("<devices>", "<devices><memballoon model='virtio'/>")
    asker.mark(SimpleNamespace(isPersistent=lambda: False, memoryStats=statistics), domain := parse(xml, "running"))
    return "max_ram_mb" in domain.fields


def test_a_guest_with_no_driver_is_asked_ever_less_often(balloons, monkeypatch):
    asker, asked = balloons.Balloons(), []
    monkeypatch.setattr(balloons, "_PATIENCE_S", 60)
    for now in range(0, 3600, 10):
        monkeypatch.setattr(balloons, "time", SimpleNamespace(monotonic=lambda now=now: now))
        assert may_be_sold_less(asker, 1, lambda now=now: asked.append(now) or {})
    assert asked == [0, 30, 90, 210, 450, 930, 1890]
    assert not may_be_sold_less(asker, 2, lambda: {"last_update": 1})


def test_one_that_cannot_be_asked_beside_a_hung_one_keeps_the_size_that_it_was_sold(balloons):
    asker, woken = balloons.Balloons(), threading.Event()
    assert may_be_sold_less(asker, 1, woken.wait) and may_be_sold_less(asker, 2, dict)
    woken.set()
