"""A request id keeps its first terms and its outcome, also if it made its VM under 0.3.0."""

import pytest

from tests.outsider.cloud import LATER, Cloud, slow, with_new_fields
from tests.outsider.estate import random_id
from tests.outsider.small_cloud import request_id
from tests.outsider.test_upgrade import SUBNETS, latest, old, upgrade  # noqa: F401

pytestmark = slow


@latest
@pytest.mark.parametrize("upgraded", [True, False])
def test_other_terms_do_not_take_its_outcome_away(tmp_path, old, upgraded):  # noqa: F811
    source = old if upgraded else None
    wish = {"vm": random_id("new"), "vcpus": 1, "ram_mb": 1, "subnet": "wide"}
    with Cloud(tmp_path, source=source) as cloud:
        cloud.start(*cloud.replicas, source=source)
        cloud.add_agents({"a": ("hypervisor", {})}, source=source)
        cloud.rebuild({"subnets": SUBNETS[:1]}, source=source)
        cloud.cli("roster", "confirm", source=source)
        wish["request"] = request_id(cloud)
        if (granted := cloud.post(0, "provision", **wish))[0] != 200:
            pytest.fail(f"the rig made no VM: {granted}")
        upgrade(cloud)
        other = cloud.post(0, "provision", **wish | {"ram_mb": 2})
        again = with_new_fields(wish, granted[1]) | ({} if upgraded else LATER)
        assert cloud.post(0, "provision", **wish) == (200, again), other
