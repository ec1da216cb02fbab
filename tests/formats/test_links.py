"""Each link has a version of its own."""

import re
import shutil
from pathlib import Path

import rollcall
from tests.outsider.cloud import Cloud, until


def test_replicas_with_other_rules_keep_their_agents_and_refuse_an_earlier_replica(tmp_path):
    later = tmp_path / "later"
    versions = shutil.copytree(Path(rollcall.__file__).parent, later / "rollcall") / "common/net/versions.py"
    versions.write_text(re.sub(r"REPLICAS = Version\([0-9]+", "REPLICAS = Version(200", versions.read_text()))
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas, source=later)
        cloud.add_agents({"a": ("hypervisor", {})})
        until(lambda: cloud.hosts_are("connected"))
        cloud.kill(2)
        cloud.start(2)
        until(lambda: "Install one version of Rollcall on every replica" in cloud.log(2))
        assert not cloud.get(2, "replica")[1].get("serving")
