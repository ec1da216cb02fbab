"""`handback --repair` releases only what the operator's signed verdict allows."""

from types import SimpleNamespace

import pytest
import typer
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from typer.testing import CliRunner

from rollcall.backup.verdict import VERDICT, Verdict
from rollcall.cli import handback as command

KEY = Ed25519PrivateKey.generate()
OPEN = Verdict(7, "", [], [], {"a router": ["net1"], "any host": ["@unlisted"]}, index=40)


@pytest.fixture
def hand_back(tmp_path, monkeypatch):
    """Returns the hosts kept and whether the store stays, or else the code of the refusal."""
    progress, released = SimpleNamespace(index=1, acted=40, stage="closed", stop=None, left={}, control_plane=""), []
    client = SimpleNamespace(config=None, handback=lambda: progress, status=lambda **_: SimpleNamespace(generation=7))
    client.hosts = lambda: [SimpleNamespace(host=host, status="covered") for host in ("hv1", "net1")]
    client.recovery = lambda: SimpleNamespace(returned={})
    monkeypatch.setattr(command, "connect", lambda config: client)
    monkeypatch.setattr(command.control_plane, "choose", lambda *_: None)
    monkeypatch.setattr(command, "_close_and_export", lambda *_: progress)
    monkeypatch.setattr(command.procedure, "release", lambda _, kept, stay, **more: released.append(([*kept], stay)))
    monkeypatch.setattr("rollcall.client.rebuild.operator_key", lambda config: KEY)
    (app := typer.Typer()).command()(command.handback)

    def hand_back(verdict, key=KEY):
        if verdict:
            (tmp_path / VERDICT).write_text(verdict.signed_with(key))
        error = CliRunner().invoke(app, ["--repair", str(tmp_path)]).exception
        return released.pop() if released else error.code

    return hand_back


def test_a_host_stays_held_until_its_differences_are_signed_for(hand_back):
    assert hand_back(OPEN) == (["net1"], True)
    assert hand_back(OPEN.accepting(["a router"])) == ([], False)


def test_a_repair_from_before_the_stores_last_action_releases_nothing(hand_back):
    assert hand_back(Verdict(7, "", [], [], {}, index=39)) == "not-verified"


def test_nothing_is_released_without_the_operators_verdict_of_this_generation(hand_back):
    assert hand_back(None) == hand_back(Verdict(6, "", [], [], {})) == "not-verified"
    assert hand_back(OPEN, Ed25519PrivateKey.generate()) == "bad-signature"
