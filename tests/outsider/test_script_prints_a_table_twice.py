"""A script prints `vms` once for its running guests and once for its stopped ones, of which it has none."""

import json

import pytest

from tests.outsider.cloud import until
from tests.outsider.small_cloud import SUBNET, decide, guest, rebuilt, state


@pytest.mark.parametrize("key", ["stopped_vms", "vms"])
def test_its_running_vm_does_not_read_absent(tmp_path, key):
    """The control's unknown key makes the host blind."""
    tables = guest("web", "a", "10.1.0.5")
    with rebuilt(tmp_path, {"a": ("hypervisor", tables)}, {"subnets": [SUBNET]}) as cloud:
        (tmp_path / "next.json").write_text(f'{json.dumps(tables)[:-1]}, "{key}": []}}')
        (tmp_path / "next.json").replace(tmp_path / "a.json")
        for _ in range(2):
            index = decide(cloud, "rollcall")["index"]
            until(lambda index=index: cloud.hosts_are("blind") or cloud.read(0, "status")["answered"] >= index)
        assert state(cloud, "vm", "web") != "absent"
