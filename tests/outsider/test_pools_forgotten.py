"""A subnet's allocation pools are forgotten if the last agent to stop reporting it is one that cannot see them."""

from tests.outsider.small_cloud import CONTROL, SUBNET, provision, rebuilt, roll_call, setting_up


def test_pools_outlast_the_reports_of_a_subnet_in_either_order(tmp_path):
    pooled = SUBNET | {"allocation_pools": "10.1.0.100-10.1.0.110"}
    machines = {"a": ("hypervisor", {"subnets": [pooled]}), "b": ("hypervisor", {"subnets": [SUBNET]})}
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}) as cloud:
        for host in "ba" if CONTROL else "ab":
            with setting_up():
                assert provision(cloud, ip="10.1.0.5")["problem"]["code"] == "ip-invalid"
                with cloud.editing(host) as tables:
                    tables["subnets"] = []
                roll_call(cloud)
        assert provision(cloud, ip="10.1.0.5")["outcome"] == "refused"
