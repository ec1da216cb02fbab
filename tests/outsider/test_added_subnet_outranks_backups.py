"""See journal/bugs/added-subnet-outranks-backups.md."""

import pytest

from tests.outsider.small_cloud import SUBNET, guest, provision, rebuilt, roll_call, setting_up
from tests.outsider.test_standby_loses_only_records import night

IP = "10.5.0.7"
ADDED = SUBNET | {"subnet": "added", "network": "m", "cidr": "10.5.0.0/24", "racks": "r1 r2"}


@pytest.mark.parametrize("case", ["three nights", "one night", "three nights, and a pool"])
def test_a_subnet_that_the_database_has_stretched_waits_for_its_new_rack(tmp_path, case):
    machines = dict.fromkeys("ab", ("hypervisor", {}))
    with rebuilt(tmp_path, machines, {"subnets": [SUBNET]}, racks={"b": "r2"}) as cloud, setting_up():
        pool = ["--pool", "10.5.0.2-10.5.0.99"] * ("pool" in case)
        cloud.cli("subnet", "add", "added", "--network", "m", "--cidr", ADDED["cidr"], "--rack", "r1", *pool)
        cloud.hand_back()
        for _ in range(1 if case == "one night" else 3):
            assert night(cloud, {"subnets": [SUBNET, ADDED]})
            roll_call(cloud)
        cloud.silence("b")
        with cloud.editing("b") as tables:
            tables.update(guest("new", "b", IP, subnet="added"))
        cloud.cli("rebuild", "--roster", "roster/hosts.csv")
        roll_call(cloud)
        answer = provision(cloud, subnet="added", ip=IP)
    assert answer["outcome"] == "refused"
