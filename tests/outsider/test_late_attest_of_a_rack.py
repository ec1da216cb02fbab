"""See journal/bugs/late-attest-of-a-rack.md."""

import uuid

from tests.outsider.cloud import until
from tests.outsider.small_cloud import CONTROL, SUBNET, decide, provision, rebuilt, roll_call, setting_up


def test_a_late_attest_of_a_rack_does_not_undo_the_readmission_of_a_host_cabled_in_it(tmp_path):
    links = [{"host": "sw", "peer": peer} for peer in ("a", "new")]
    machines = {"a": ("hypervisor", {}), "sw": ("switch", {"links": links})}
    machines |= {"new": ("hypervisor", {})} if CONTROL else {}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, dark=["new"] if CONTROL else []) as cloud:
        with setting_up():
            assert decide(cloud, "attest", hosts=["new"]).get("count") == 1
            late = {"id": uuid.uuid4().hex, "what": {"act": "attest", "racks": ["r1"]}}
            late["after"] = until(lambda: cloud.get(0, "status")[1].get("index"))
            assert decide(cloud, "readmit", hosts=["new"]).get("count") == 1
            answer = cloud.write(0, "decide", **late)
            roll_call(cloud)
            outcome = provision(cloud)["outcome"]
        assert (answer.get("code"), outcome) == ("overtaken", "refused")
