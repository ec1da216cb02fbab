"""A replica's name with an empty label, as `$NAME.example.com` gives when NAME is unset."""

import asyncio

import pytest

from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from tests.outsider.cloud import Cloud, slow, until
from tests.outsider.test_upgrade import old, stop  # noqa: F401


def test_it_is_refused(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.ready()
        cloud.cli("replicas", "add", "--host", ".localhost", "--port", cloud.port + 30, codes=(2,))
        assert ".localhost" not in cloud.cli("replicas", "list", "--json")


@slow
@pytest.mark.parametrize("old", ["0.5.0"], indirect=True)
def test_a_store_that_it_has_stopped_starts_after_the_upgrade(tmp_path, old):  # noqa: F811
    with Cloud(tmp_path, source=old) as cloud:
        cloud.start(*cloud.replicas, source=old)
        cloud.ready()
        cloud.spawn("adding", "replicas", "add", "--host", ".localhost", "--port", cloud.port + 30, source=old)
        until(lambda: all("UnicodeError" in cloud.log(number) for number in cloud.replicas))
        cloud.kill("adding")
        stop(cloud)
        cloud.start(*cloud.replicas)
        cloud.ready()
        assert ".localhost" in cloud.cli("replicas", "list", "--json")
        config = cloud.site / "clients/operate/client.toml"
        with Client.from_file(config) as client:
            client.preferred = f".localhost:{cloud.port + 30}"
            assert not client.status(allow_stale=False).stale

        async def ask():
            async with AsyncClient.from_file(config) as client:
                client.preferred = f".localhost:{cloud.port + 30}"
                return await client.status(allow_stale=False)

        assert not asyncio.run(ask()).stale
        cloud.cli("replicas", "remove", 3)
