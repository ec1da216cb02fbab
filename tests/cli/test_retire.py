import io

import pytest

from rollcall.model import requests, views
from rollcall.model.errors import Unavailable

LOST = {"vm": "v", "name": "web\x1b[2J", "project": "shop", "host": "h1"}
LOSSES = views.Losses(hosts=["h1"], racks=[], unheard=1, counts={"vm": 12, "ip": 30, "volume": 0}, vms=[LOST])


@pytest.fixture
def typed(monkeypatch):
    def at_a_terminal(text):
        monkeypatch.setattr("sys.stdin", type("Terminal", (io.StringIO,), {"isatty": lambda _: True})(text))
        monkeypatch.setattr("sys.stderr.isatty", lambda: True)

    return at_a_terminal


def decided(replicas):
    return [decision.what for decision, _ in replicas.got("decide")]


def test_a_script_is_shown_the_loss_and_goes_on(replicas, cli):
    replicas.script(write_off=LOSSES)
    code, out, err = cli("retire --rack r2")
    assert (code, out, decided(replicas)) == (0, "Done.\n", [requests.Retire(racks=["r2"])])
    assert "vms 12, ips 30." in err and r"v  web\x1b[2J  project shop  on h1" in err and "never reported: 1" in err


def test_a_script_does_not_depend_on_the_survey(replicas, cli, monkeypatch):
    def shed(*_):
        raise Unavailable("Busy.")

    monkeypatch.setattr("rollcall.client.Client.write_off", shed)
    assert cli("retire --host h1")[:2] == (0, "Done.\n")


@pytest.mark.parametrize("answer", ["n\n", "\n", ""])
def test_at_a_terminal_nothing_is_retired_without_a_yes(replicas, cli, typed, answer):
    replicas.script(write_off=LOSSES)
    typed(answer)
    assert cli("retire --rack r2").code != 0
    assert decided(replicas) == []


def test_a_yes_retires_only_the_hosts_that_were_shown(replicas, cli, typed):
    replicas.script(write_off=LOSSES)
    typed("y\n")
    assert cli("retire --rack r2").code == cli("retire --rack r2 --yes").code == 0
    assert decided(replicas) == [requests.Retire(hosts=["h1"]), requests.Retire(racks=["r2"])]
