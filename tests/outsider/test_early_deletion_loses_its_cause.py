"""A script reads its tables and then its log, and a VM is deleted between the two. The next runs list that again."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.scripted import rebuilt
from tests.outsider.small_cloud import SUBNET, VOLUME, guest, in_backup, provision, roll_call, setting_up, state

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/early-deletion-loses-its-cause.md")


@pytest.mark.parametrize("is_early", [False, pytest.param(True, marks=BUG)])
def test_a_deleted_vms_volume_is_free(tmp_path, is_early):
    old = guest("old", "a", "10.1.0.5", volume="v")
    machines = {"a": ("hypervisor", old), "st": ("storage", {"volumes": [VOLUME], "exports": []})}
    with rebuilt(tmp_path, machines, in_backup(old) | {"subnets": [SUBNET], "volumes": [VOLUME]}) as cloud:
        with setting_up():
            log = {"changes": [{"remove": old, "why": "deleted"}]}
            after = {table: [] for table in old} | log
            (tmp_path / "a.json.next").write_text(json.dumps(after))
            with cloud.editing("a") as tables:
                tables.update(log if is_early else after)
            until(lambda: state(cloud, "vm", "old") == "absent")
            roll_call(cloud)
        assert (answer := provision(cloud, volume="v"))["outcome"] == "created", answer
