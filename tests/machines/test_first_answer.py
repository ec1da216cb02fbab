"""A hypervisor waits for its relay's first answer. See journal/bugs/relay-answers-late.md."""

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor import domain
from rollcall.agent.machines.hypervisor.rows import Describer
from rollcall.agent.machines.hypervisor.surroundings import Surveyor
from rollcall.agent.machines.network import relay
from rollcall.agent.machines.network.ovs import SwitchView
from rollcall.model.machine import Blind
from tests.machines.samples import NETWORK, SUBNET, Guest, addresses

GUEST = Guest(5)
BINDINGS = {"bindings": {GUEST.port: {"network": NETWORK, "addresses": [GUEST.ip]}}}


class Host:
    """It is its own clock, and its own session with the relay. With no `answer`, nothing listens there."""

    now, answer, is_open = 0, None, True

    def __init__(self, patch):
        patch.setattr(relay, "time", self)
        patch.setattr(relay, "Session", lambda *_: self)
        patch.setattr(Surveyor, "switch", lambda _: SwitchView(under_ovn=True))
        self._surveyor = Surveyor(settings.Libvirt(ovs=settings.Switch(relay=settings.Database(database="unix:/r"))))

    def monotonic(self):
        return self.now

    def ask(self, method, parameters, then):
        then(self.answer)

    def wait(self, deadline):
        if self.answer is None:
            raise Blind("cannot connect")

    def scan(self, after_s=0, answer=None):
        self.now, self.answer = self.now + after_s, answer
        guest = domain.parse(GUEST.xml(), "running")
        return addresses(Describer("hv1", {}).describe(guest, self._surveyor.survey([guest])).tables)


def test_no_address_is_held_in_every_subnet_while_the_relay_starts_and_reads(monkeypatch):
    host = Host(monkeypatch)
    for answer in (None, *[{"trouble": "the relay is still reading it"}] * 10):
        with pytest.raises(Blind, match="relay"):
            host.scan(100, answer)
    assert host.scan(1, BINDINGS) == host.scan(1) == {GUEST.ip: (SUBNET, False)}


def test_a_relay_that_never_comes_hides_no_vm_for_good(monkeypatch):
    assert Host(monkeypatch).scan(after_s=301) == {GUEST.ip: ("*", True)}
