"""Whom a replica's log links with, and what both ends learn when it does not. Real TLS, in one process."""

import asyncio
import contextlib
import datetime

import pytest

from rollcall.common import config
from rollcall.common.net import pki
from rollcall.replica.log import peers
from rollcall.replica.log.core.configuration import Configuration
from tests.log.processes import reserve_port, until


@pytest.fixture
def authority():
    return pki.Authority.create()


def link(folder, settled):
    """Runs two replicas' links until `settled` holds of them."""

    async def run(ports):
        pair = []
        for number in range(2):
            settings = config.ServerConfig(
                replica=number,
                peers=[config.Peer(log=f"127.0.0.1:{port}", store="") for port in ports],
                listen_log=f"127.0.0.1:{ports[number]}",
                listen_store="",
                listen_api="",
                listen_agents="",
                credentials=folder / str(number),
                data=folder / "data",
            )
            pair.append(peers.Peers(settings, lambda _: None, lambda _: None))
            pair[-1].follow(Configuration.first(2))
        tasks = [asyncio.create_task(each.run()) for each in pair]
        await until(lambda: settled(*pair))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    with contextlib.ExitStack() as stack:
        asyncio.run(run([stack.enter_context(reserve_port()).getsockname()[1] for _ in range(2)]))


def say(first, second):
    return lambda a, b: first in a.refusals.get(1, "") and second in b.refusals.get(0, "")


def test_a_certificate_that_has_not_begun_by_the_clock_is_taken(tmp_path, authority, monkeypatch):
    monkeypatch.setattr(pki, "_CLOCK_SKEW", datetime.timedelta(days=-2))
    for number in "01":
        authority.issue(tmp_path / number, "replica", number)
    link(tmp_path, lambda a, b: (a.hours_ahead, b.hours_ahead) == ({1: 0}, {0: 0}))


def test_both_ends_learn_of_an_expired_certificate(tmp_path, authority):
    authority.issue(tmp_path / "0", "replica", "0")
    authority.issue(tmp_path / "1", "replica", "1", days=-1)
    link(tmp_path, say("rollcall://replica/1 expired at", "this replica's certificate has expired"))


def test_a_clock_that_is_behind_revives_no_certificate_that_ended_before_its_own_began(
    tmp_path, authority, monkeypatch
):
    authority.issue(tmp_path / "0", "replica", "0")
    authority.issue(tmp_path / "1", "replica", "1", days=-2)
    monkeypatch.setattr(peers.time, "time", lambda: 0.0)
    link(tmp_path, say("rollcall://replica/1 expired at", "hangs up"))


def test_another_authority_is_still_refused_and_both_ends_notice(tmp_path, authority):
    authority.issue(tmp_path / "0", "replica", "0")
    pki.Authority.create("other").issue(tmp_path / "1", "replica", "1")
    (tmp_path / "1/ca.pem").write_bytes(authority.root.pem)
    link(tmp_path, lambda a, b: "issuer" in a.refusals.get(1, "") and b.refusals and not a.hours_ahead)
