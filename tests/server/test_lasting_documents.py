"""See journal/bugs/restore-drops-a-signed-revocation.md."""

import asyncio

import pytest

from rollcall.common import config
from rollcall.common.net import succession
from rollcall.common.net.directory import Directory
from rollcall.common.net.revocations import Revocations
from rollcall.model.signed import Removal, Revocation, sign
from rollcall.replica.server import layout
from rollcall.replica.store.driver import Driver
from tests.agent.test_guards import STRANGER


@pytest.mark.parametrize("replacements", [0, 1, 2])
def test_a_new_replica_lists_what_any_of_the_sites_keys_has_signed(tmp_path, replacements):
    site = layout.init(tmp_path / "site")
    revocation = sign(Revocation(["a1"]), site.authority.operator_key)
    removal = sign(Removal(2, site.replicas[2]), site.authority.operator_key)
    for _ in range(replacements):
        succession.replace_operator_key(site.directory / "authority")
    server = config.load(layout.Site.load(site.directory).write_replica(tmp_path / "new", 1), config.ServerConfig)

    async def apply():
        driver = Driver(server)
        driver.node.world.state.epoch.revocations += [revocation, removal, sign(Revocation(["b2"]), STRANGER)]
        driver._tell_revoked()

    asyncio.run(apply())
    assert Revocations(server.credentials).documents == [revocation]
    assert Directory(server.credentials).documents == [removal]
