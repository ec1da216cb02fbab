"""An agent takes a new signing key on the root's word alone, and never goes back."""

import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from rollcall.agent import kernel_copy
from rollcall.agent.core.fence import Decline, Fence
from rollcall.agent.memory import GenerationFile
from rollcall.agent.trust import Trusted
from rollcall.common.net import pki, succession
from rollcall.gateway.core.receipts import shows_later_generation
from rollcall.model.protocol.agent import Declined
from rollcall.model.signed import (
    MAX_GENERATION,
    MAX_HEARD_GENERATION,
    Generation,
    Revocation,
    Succession,
    contents,
    sign,
)
from tests.agent.fakes import OPERATOR, TODAY, Machine
from tests.agent.test_drivers import running, until
from tests.agent.test_guards import CREATE, STRANGER, approved, ask, started


@pytest.fixture
def site(tmp_path):
    (authority := pki.Authority.create()).save(tmp_path / "authority")
    authority.issue(tmp_path / "agent", "agent", "a")
    return authority


def replaced(folder):
    succession.replace_operator_key(folder)
    return succession.latest(folder), pki.Authority.load(folder).operator_key


def test_it_follows_to_the_latest_key_and_remembers_it(site, tmp_path):
    (first, _), (second, key) = replaced(tmp_path / "authority"), replaced(tmp_path / "authority")
    running = Trusted(tmp_path / "agent")
    assert running.follow(second + first)
    for trusted in (running, Trusted(tmp_path / "agent")):
        assert not trusted.follow(first) and trusted.key == key.public_key()
        trusted.revocations.learn([sign(Revocation(["a1"]), site.operator_key), sign(Revocation(["b2"]), key)])
        assert trusted.revocations.serials == {"b2"}


@pytest.mark.parametrize("forger", ["no root", "the key of a replica", "another key under the root's signature"])
def test_a_thief_cannot_name_a_key(site, tmp_path, forger):
    ((real,), _) = replaced(tmp_path / "authority")
    words = Succession(pki.public_hex(STRANGER), [site.operator_public])
    by_root = {
        "no root": b"",
        "the key of a replica": site.agents.key.sign(msgspec.json.encode(words), succession._ECDSA),
    }.get(forger, contents(real, Succession).by_root)
    forged = [sign(replace(words, by_root=by_root), key) for key in (STRANGER, site.operator_key)]
    trusted = Trusted(tmp_path / "agent")
    assert not trusted.follow(forged)
    trusted.revocations.learn(forged)
    assert Trusted(tmp_path / "agent").key == site.operator_key.public_key()


def test_a_running_agent_takes_no_approval_of_the_old_key():
    world, agent = started()
    agent.core.key_replaced(STRANGER.public_key(), [OPERATOR.public_key()], world.now)
    old = world.store.generation
    world.store.generation = replace(old, signature=STRANGER.sign(old.payload))
    world.run(5)
    assert (ask(world, agent, approved(agent)), ask(world, agent, CREATE)) == ("bad-signature", "")


@pytest.mark.parametrize("hears_late", [False, True])
@pytest.mark.parametrize(
    ("is_ours", "obeyed", "offered", "counts"),
    [
        (True, 7, 6, True),
        (True, 7, 7, False),
        (False, 7, 6, False),
        (True, MAX_GENERATION, MAX_HEARD_GENERATION - 1, True),
        (True, MAX_GENERATION, MAX_HEARD_GENERATION + 1, False),
    ],
    ids=["older", "the same", "another site's", "a thief's", "a thief's, after an advance"],
)
def test_what_an_ended_key_signed_still_bars_older_generations(
    site, tmp_path, is_ours, obeyed, offered, counts, hears_late
):
    old = sign(Generation(obeyed, "store", 0), site.operator_key if is_ours else STRANGER)
    (file := GenerationFile(tmp_path / "agent")).write(old)
    replaced(tmp_path / "authority")
    word, key = replaced(tmp_path / "authority")
    (trusted := Trusted(tmp_path / "agent")).follow(word)
    new, fence = sign(Generation(offered, "store", 0), key), Fence(None, trusted.key)
    if hears_late:
        fence.recall(old)
    fence.trust(trusted.key, trusted.ended)
    if not hears_late:
        fence.recall(old)
    assert isinstance(fence.judge(SimpleNamespace(attempt=1, generation=new), None, 0), Decline) == counts
    assert fence.judge(SimpleNamespace(attempt=1, generation=old), None, 0) == Decline("bad-signature")
    declined = Declined(1, "continuity", obeyed, signed=old)
    assert shows_later_generation(declined, offered, trusted.key, trusted.ended) == counts
    file.write(new)
    assert file.read() == (old if counts else new)


@pytest.mark.parametrize(("obeyed", "passing"), [(101, 102), (MAX_GENERATION, MAX_HEARD_GENERATION + 1)])
def test_an_agent_whose_files_went_back_heeds_what_its_host_obeyed_under_a_later_key(obeyed, passing):
    world, agent = started()
    store = agent.core.fence.memory.store
    agent.in_kernel = sign(Generation(obeyed, store, TODAY), STRANGER)
    agent.restart()
    agent.core.key_replaced(OPERATOR.public_key(), [], world.now)
    world.run(3)
    assert agent.sent(Declined)[-1].code == "continuity"
    advanced = SimpleNamespace(attempt=1, generation=sign(Generation(passing, store, TODAY), OPERATOR))
    assert not isinstance(agent.core.fence.judge(advanced, None, TODAY), Decline)


@pytest.mark.parametrize(("root", "has_memory"), [("the site's", True), ("a stranger's", True), ("the site's", False)])
def test_a_gateway_whose_files_went_back_believes_a_generation_of_a_later_key(tmp_path, monkeypatch, root, has_memory):
    """Only /run has not gone back to before the key was replaced."""
    (run := tmp_path / "run").mkdir()
    monkeypatch.setattr(kernel_copy, "PLACES", [run])

    async def script():
        async with running(tmp_path) as site:
            (site.authority if root == "the site's" else pki.Authority.create()).save(tmp_path / "authority")
            (word,), key = replaced(tmp_path / "authority")
            shutil.copytree(credentials := site.credentials("agent", "hv"), tmp_path / "copy")
            agent = site.start_agent(machine := Machine(), kernel_copy=(kept := kernel_copy.find(credentials)))
            await site.has(machine)
            agent.learn([word]) if root == "the site's" else kept.latest_succession(word)
            kept.write(sign(Generation(101, agent._core.fence.memory.store, time.time()), key))
            agent.kill()
            shutil.rmtree(credentials)
            (tmp_path / "copy").rename(credentials)
            if not has_memory:
                shutil.rmtree(agent._config.state)
            site.start_agent(machine, kernel_copy=kernel_copy.find(credentials))
            await until(lambda: site.store.logged(Declined))
            declined = site.store.logged(Declined)[0]
            assert (declined.code, declined.generation, declined.unproven) == ("continuity", 101, root != "the site's")

    uvloop.run(script())
