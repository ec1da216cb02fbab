"""A replica is revoked while it is paused, and replaced under load, as the setup guide says."""

import shutil
import signal

from tests.outsider.cloud import Cloud, Load, slow, until
from tests.outsider.test_bare_majority import MACHINES, SUBNET, report_through

pytestmark = slow


def test_nobody_listens_to_it_and_everybody_to_its_successor(tmp_path):
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents(MACHINES)
        cloud.rebuild({"subnets": [SUBNET]})
        victim = cloud.leader()
        folder, other = cloud.site / f"replica-{victim}", (victim + 1) % 3
        with Load(cloud, [("s", "10.1")]) as load:
            load.goes_on()
            cloud.signal(victim, signal.SIGSTOP)
            cloud.cli("revoke", "--cert", folder / "credentials/cert.pem")
            cloud.signal(victim, signal.SIGCONT)
            load.goes_on()
            assert cloud.get(victim, "read", kind="vm", id=load.granted[-1]["vm"])[0] != 200
            cloud.cli("status", "--config", cloud.only(other))
            assert "STALE" not in cloud.cli("status", "--config", cloud.only(victim), codes=(4, 5))
            cloud.kill(victim)
            shutil.rmtree(folder)
            cloud.cli("enroll", "replica", victim, "--out", folder)
            cloud.start(victim)
            cloud.ready()
            report_through(cloud, victim)
            cloud.kill(other)
            until(lambda: cloud.get(victim, "status")[1].get("hosts", {}).get("covered") == len(MACHINES))
            load.goes_on()
        load.judge()
        cloud.cli("status", "--config", cloud.only(victim))
        assert not cloud.tracebacks()
