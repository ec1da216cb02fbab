"""The feed on real replicas, from the command line and both clients."""

import asyncio
import json

from rollcall.client import Client
from rollcall.client.aio import AsyncClient
from rollcall.model.feed import FeedQuery
from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, guest, rebuilt


def test_a_follower_goes_on_through_a_power_cut_and_any_replica_tells_the_same(tmp_path):
    machines = {"a": ("hypervisor", guest("web", "a", "10.1.0.5")), "b": ("hypervisor", {})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:

        def told():
            lines = (tmp_path / "billing.out").read_text().split("\n")[:-1]
            return [each for line in lines for each in json.loads(line)["changes"]]

        cloud.spawn("billing", "changes", "--follow", "--json", "--cursor-file", "cursor")
        until((tmp_path / "cursor").exists)
        first = FeedQuery(cursor=(tmp_path / "cursor").read_text().strip())
        for replica in cloud.replicas:
            cloud.kill(replica)
        with cloud.editing("a") as tables:
            tables.clear()
        cloud.start(*cloud.replicas)
        until(lambda: told()[-1]["state"] == "deleted")
        assert [each["state"] for each in told()] == ["present", "unknown", "deleted"]
        assert {(each["project"], each["addresses"][0]["ip"]) for each in told()} == {("p", "10.1.0.5")}

        async def ask(config):
            async with AsyncClient(config, 60) as client:
                return await client.changes(first)

        with Client.from_file(tmp_path / "rollcall-site/clients/read/client.toml", 60) as client:
            pages = [client.only(server).changes(first) for server in client.config.servers]
            pages.append(asyncio.run(ask(client.config)))
        assert {tuple(each.index for each in page.changes) for page in pages} == {
            tuple(each["index"] for each in told()[1:])
        }
        cloud.cli("changes", "--cursor", f"{first.cursor[:-16]}{'0' * 16}", codes=(3,))
        assert "history-replaced" in cloud.log("cli")
