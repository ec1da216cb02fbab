"""Two subnets overlap on the network n, but one does not state that. The control states it."""

from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, rebuilt, setting_up, state

IP = "10.1.0.77"


def test_an_address_that_is_refused_as_taken_is_not_absent(tmp_path):
    subnets = [SUBNET if CONTROL else SUBNET | {"network": ""}, SUBNET | {"subnet": "far"}]
    with rebuilt(tmp_path, {"a": ("hypervisor", guest("web", "a", IP, "far"))}, {"subnets": subnets}) as cloud:
        with setting_up():
            assert provision(cloud, ip=IP)["problem"]["code"] == "ip-taken"
            found = state(cloud, "ip", IP, "s")
        assert found != "absent"
