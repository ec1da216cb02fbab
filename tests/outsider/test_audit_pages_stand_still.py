"""See journal/bugs/audit-pages-stand-still.md."""

import re

import pytest

from tests.outsider.small_cloud import SUBNET, rebuilt, request_id, setting_up

PAGE = 4


@pytest.mark.parametrize("reservations", [1, PAGE])
def test_the_advice_leads_back_to_the_first_record(tmp_path, reservations):
    with rebuilt(tmp_path, {"a": ("hypervisor", {})}, {"subnets": [SUBNET]}) as cloud, setting_up():
        for _ in range(reservations):
            answer = cloud.write(0, "reserve", request=request_id(cloud), vcpus=1, ram_mb=1, subnet="s")
            assert answer["outcome"] == "reserved"
        cloud.hand_back()
        shown, tried, until = "", set(), "0"
        while until not in tried:
            tried.add(until)
            shown += cloud.cli("audit", "--limit", PAGE, "--until", until)
            until = re.findall(r"--until (\d+)", cloud.log("cli"))[-1]
    assert "Ordered the rebuild" in shown
