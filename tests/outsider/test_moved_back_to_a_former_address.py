"""See journal/bugs/moved-back-unheard.md."""

from rollcall.client import Client
from rollcall.common.net.directory import Directory
from rollcall.drill.replicas import free_addresses
from rollcall.model.signed import Admission, Removal, sign
from rollcall.replica.server import layout
from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, rebuilt


def test_those_that_were_away_while_the_replicas_moved_back_find_them(tmp_path):
    """All that they have heard of is a move from the replicas' addresses to spare ones, where nothing listens."""
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud, free_addresses(3) as spare:
        site = layout.Site.load(cloud.site)
        cloud.kill("a")
        until(lambda: cloud.hosts_are("silent"))
        heard = [Admission(3 + n, addresses) for n, addresses in enumerate(spare)]
        heard += [Removal(n, addresses) for n, addresses in enumerate(site.replicas)]
        config = site.write_client(tmp_path / "away", "read", "away")
        for folder in (config.parent, tmp_path / "agents/a"):
            Directory(folder / "credentials").learn([sign(document, site.authority.operator_key) for document in heard])
        with Client.from_file(config, timeout_s=60) as client:
            assert client.config.servers == [each.api for each in spare]
            assert client.status(allow_stale=False).hosts["silent"] == 1
        cloud.start_agent("a")
        until(lambda: cloud.hosts_are("covered"), 120)
