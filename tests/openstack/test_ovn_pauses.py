"""See journal/bugs/ovn-pauses-at-the-export.md."""

from contextlib import nullcontext

import pytest

from rollcall.cli import export, verify
from rollcall.model.views import HostView

SLOW = "unix:/run/ovn/db.sock is slow to answer"
WELL = ("covered", "")


class Exported(Exception):
    pass


class Store:
    """Its own clock too. `states` are one host's, each for a second, and the last stays."""

    now = 0

    def __init__(self, states):
        self._states = states

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds

    def hosts(self):
        status, detail = self._states[min(self.now, len(self._states) - 1)]
        dark = HostView(host="hv9", kind="hypervisor", rack="", status="blind", fenced=True, detail="libvirt is down")
        return [dark, HostView(host="h", kind="", rack="", status=status, fenced=True, detail=detail)]

    def export(self):
        raise Exported


@pytest.mark.parametrize("command", [export, verify], ids=["export", "verify"])
@pytest.mark.parametrize(
    ("states", "waits_s"),
    [
        ([WELL], 0),
        ([("blind", SLOW)] * 18 + [("connected", ""), ("reported", ""), WELL], 20),
        ([("covered", f"Only OVN's southbound database shows a trunk's subports: {SLOW}.")] * 18 + [WELL], 18),
        ([("blind", SLOW)], 120),
    ],
)
def test_the_evidence_is_taken_once_ovn_answers_again(command, states, waits_s, tmp_path, monkeypatch):
    store = Store(states)
    monkeypatch.setattr(command, "connect", lambda _: store)
    monkeypatch.setattr(export, "time", store, raising=False)
    for name in ("rollcall.cli.verify.find_config", "rollcall.cli.verify.load", "rollcall.client.rebuild.operator_key"):
        monkeypatch.setattr(name, lambda *_: None)
    monkeypatch.setattr("rollcall.client.rereading.Rereading.wait", lambda _: None)
    monkeypatch.setattr("rollcall.client.handback.closed_for_a_repair", nullcontext)
    monkeypatch.setattr("rollcall.openstack.verify.rehearsal.rehearsing", nullcontext)
    monkeypatch.setattr("rollcall.openstack.verify.steps.verify_on", lambda _, take_export, *more: take_export())
    with pytest.raises(Exported):
        if command is export:
            export.export(export.Format.OPENSTACK, tmp_path, dumps=[tmp_path], northbound=tmp_path)
        else:
            verify.verify(tmp_path, [tmp_path], northbound=tmp_path)
    assert store.now == waits_s
