"""Tables that are accepted with no note, although what they say of gateways, pools or racks is not read."""

import pytest

from tests.outsider.cloud import ORDER, Cloud, until
from tests.outsider.estate import row, write_tables
from tests.outsider.small_cloud import CONTROL, provision, rebuilt, roll_call, setting_up

PLAIN = "subnet,network,cidr,gateway_ip,allocation_pools"
GATEWAYS, POOL = "s,n,10.1.0.0/24,10.1.0.1 10.1.0.2,", "s,n,10.1.0.0/24,,10.1.0.100-10.1.0.110"
SAVED = {
    "camel-case-gateway": ("Subnet,Network,CIDR,GatewayIP,AllocationPools", GATEWAYS, GATEWAYS),
    "hyphens-pool": ("subnet,network,cidr,gateway-ip,allocation-pools", POOL, POOL),
    "spaces-pool": ("subnet,network,cidr,gateway ip,allocation pools", POOL, POOL),
    "gateways-with-a-comma": (PLAIN, 's,n,10.1.0.0/24,"10.1.0.1,10.1.0.2",', GATEWAYS),
}


@pytest.mark.parametrize("form", SAVED)
def test_an_address_that_the_backup_rules_out_is_not_given_out(tmp_path, form):
    """To refuse the backup would do as well."""
    header, saved, plain = SAVED[form]
    with Cloud(tmp_path) as cloud:
        with setting_up():
            cloud.start(*cloud.replicas)
            cloud.add_agents({"a": ("hypervisor", {})})
            write_tables(tmp_path / "backup", {"hosts": cloud.hosts})
            (tmp_path / "backup/subnets.csv").write_text(f"{PLAIN}\n{plain}\n" if CONTROL else f"{header}\n{saved}\n")
            cloud.ready()
            until(lambda: cloud.hosts_are("connected"))
            if "Settled" not in cloud.cli("rebuild", *ORDER, codes=(0, 2)):
                assert "subnets.csv" in cloud.log("cli")
        assert provision(cloud, ip="10.1.0.1")["outcome"] == "refused"


def test_a_roster_with_two_racks_for_a_dark_host_holds_up_both(tmp_path):
    """Of rows that contradict each other the safer counts. To refuse the roster would do as well."""
    subnet = row("subnets", "s", "n", "10.1.0.0/24", "r1", "")
    machines = {"a": ("hypervisor", {"subnets": [subnet]}), "b": ("hypervisor", {})}
    racks = ["r2", "r1"] if CONTROL else ["r1", "r2"]
    with rebuilt(tmp_path, machines, {"subnets": [subnet]}, racks={"b": "r2"}) as cloud:
        with setting_up():
            dark = [row("hosts", "dark", "hypervisor", rack, "", "") for rack in racks]
            write_tables(tmp_path / "present", {"hosts": cloud.hosts + dark})
            if not cloud.cli("roster", "confirm", "present/hosts.csv", codes=(0, 2)):
                assert "lists dark twice, with different racks" in cloud.log("cli")
                return
            roll_call(cloud)
        assert provision(cloud, ip="10.1.0.7")["outcome"] == "refused"
