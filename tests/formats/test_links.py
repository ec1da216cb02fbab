"""Each link has a version of its own."""

import re
import shutil
from pathlib import Path

import pytest

import rollcall
from tests.outsider.cloud import Cloud, until


@pytest.mark.parametrize(
    ("file", "old", "new"),
    [
        ("common/net/versions.py", r"REPLICAS = Version\([0-9]+", "REPLICAS = Version(200"),
        ("replica/rules/verdicts/verdicts.py", '"reserved"', '"absent"'),
    ],
    ids=["a new version", "the same version"],
)
def test_replicas_with_other_rules_keep_their_agents_and_refuse_an_earlier_replica(tmp_path, file, old, new):
    later = tmp_path / "later"
    changed = shutil.copytree(Path(rollcall.__file__).parent, later / "rollcall") / file
    changed.write_text(re.sub(old, new, changed.read_text()))
    with Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas, source=later)
        cloud.add_agents({"a": ("hypervisor", {})})
        until(lambda: cloud.hosts_are("connected"))
        cloud.kill(2)
        cloud.start(2)
        until(lambda: "Install one version of Rollcall on every replica" in cloud.log(2))
        assert not cloud.get(2, "replica")[1].get("serving")
