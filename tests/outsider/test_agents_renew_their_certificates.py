"""On real processes. See journal/renewing-certificates.md."""

import re
import shutil
import time

from rollcall.client import Client
from rollcall.client.calls import Call
from rollcall.common.net import pki
from tests.agent.certificates import age
from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, rebuilt

FOUR_YEARS_S = 4 * 365 * 86_400


def test_it_takes_no_human_and_revoking_the_old_one_ends_the_new(tmp_path):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        credentials = tmp_path / "agents/a/credentials"
        cloud.kill("a")
        first_end = pki.certificate_expiry(credentials)
        age(credentials, pki.Authority.load(cloud.site / "authority").agents, days_left=20)
        old = shutil.copy(credentials / "cert.pem", tmp_path / "old.pem")
        cloud.start_agent("a")
        until(lambda: pki.certificate_expiry(credentials) > time.time() + FOUR_YEARS_S, 180)
        with Client.from_file(cloud.site / "clients/read/client.toml") as client:

            def ends():
                replies = (client._send(each, Call("GET", "/metrics", bytes)) for each in client.config.servers)
                metrics = b"".join(getattr(reply, "body", b"") for reply in replies)
                return [float(end) for end in re.findall(rb'first_expiry{name="a",role="agent"} (\S+)', metrics)]

            until(lambda: min(ends(), default=0) > first_end)
        cloud.kill("a")
        until(lambda: cloud.hosts_are("silent"))
        cloud.start_agent("a")
        until(lambda: cloud.hosts_are("covered"))
        cloud.cli("revoke", "--cert", str(old))
        until(lambda: cloud.hosts_are("silent"))
