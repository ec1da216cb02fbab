"""Replicas refuse a certificate that is expired, also on a link that was made while it was good."""

import time

from rollcall.common.net import pki
from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, provision, rebuilt, roll_call, setting_up

LIFE_S = 30


def test_an_expired_agent_gets_no_work(tmp_path):
    """The control makes the link again after the expiry."""
    with setting_up(), rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud:
        credentials = tmp_path / "agents/a/credentials"
        cloud.kill("a")
        pki.Authority.load(cloud.site / "authority").issue(credentials, "agent", "a", days=LIFE_S / 86400)
        cloud.start_agent("a")
        roll_call(cloud)
        until(lambda: provision(cloud)["outcome"] == "created")
        until(lambda: time.time() > pki.certificate_expiry(credentials) + 15)
        if CONTROL:
            cloud.kill("a")
            cloud.start_agent("a")
            until(lambda: cloud.hosts_are("silent"))
        outcome = provision(cloud)["outcome"]
    assert outcome == "refused"
