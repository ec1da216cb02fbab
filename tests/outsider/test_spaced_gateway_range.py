"""See journal/bugs/spaced-gateway-range.md."""

import pytest

from tests.outsider.estate import write_tables
from tests.outsider.small_cloud import SUBNET, provision, rebuilt, roll_call, setting_up


@pytest.mark.parametrize("text", ["10.1.0.1-10.1.0.3", "10.1.0.1 - 10.1.0.3", "10.1.0.1/10.1.0.2"])
def test_a_range_of_gateways_is_refused_or_kept_back(tmp_path, text):
    backup = {"subnets": [SUBNET | {"gateway_ip": "10.1.0.1 10.1.0.2 10.1.0.3"}]}
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, backup) as cloud, setting_up():
        write_tables(tmp_path / "typed", {"hosts": cloud.hosts, "subnets": [SUBNET | {"gateway_ip": text}]})
        cloud.cli("rebuild", "--replace-backup", "--backup", "typed", codes=(0, 2))
        roll_call(cloud)
        outcomes = [provision(cloud, ip=ip)["outcome"] for ip in ("10.1.0.2", "10.1.0.9")]
    assert outcomes == ["refused", "created"]
