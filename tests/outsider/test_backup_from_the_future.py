"""See journal/bugs/backup-from-the-future.md."""

import json
import os
import struct
import subprocess
import time

import pytest

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, guest, in_backup, setting_up
from tests.outsider.test_replica_clocks_time_plans import SHIM


@pytest.mark.parametrize("ahead_s", [365 * 86_400, 0])
def test_one_night_with_a_fast_clock_does_not_freeze_a_standby(tmp_path, monkeypatch, ahead_s):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "shim.so"], input=SHIM.encode(), check=True)
    (tmp_path / "ahead").write_bytes(struct.pack("q", ahead_s))
    tables = guest("vm", "hv", "10.1.0.5")
    with Cloud(tmp_path) as cloud:

        def nightly(name, ahead_s):
            write_tables(tmp_path / name, {"hosts": cloud.hosts, "subnets": [SUBNET]} | in_backup(tables))
            for path in (tmp_path / name).iterdir():
                os.utime(path, (time.time() + ahead_s,) * 2)
            return cloud.cli("standby", "--backup", name, "--json", codes=range(8))

        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"hv": ("hypervisor", tables)})
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            with monkeypatch.context() as patch:
                patch.setenv("LD_PRELOAD", str(tmp_path / "shim.so"))
                patch.setenv("CLOCK_AHEAD", str(tmp_path / "ahead"))
                nightly("monday", ahead_s)
            said = nightly("tuesday", 0)
            readiness = json.loads(cloud.cli("readiness", "--max-age-hours", "0.000001", "--json", codes=(0, 1)))
        (age,) = (check["result"] for check in readiness["checks"] if check["name"] == "backup")
        assert ("older-backup" in said, age) == (False, "failed"), (said, readiness["checks"])
