"""A host says that it cannot see all its ports or VMs, and what those hold is given out all the same."""

from tests.outsider.small_cloud import (
    CONTROL,
    SUBNET,
    decide,
    guest,
    in_backup,
    provision,
    rebuilt,
    setting_up,
    state,
)

WEB = guest("web", "hv", "10.1.0.5")
BACKUP = in_backup(WEB) | {"subnets": [SUBNET]}


def doubt(table):
    return {"unsure": "vms ports ips attachments" if CONTROL else table, "unsure_why": "it cannot see them"}


def machines(tables):
    return {"hv": ("hypervisor", tables | {"subnets": [SUBNET]}), "other": ("hypervisor", {})}


def test_the_address_of_a_port_that_its_host_may_hide_is_not_released_and_given_out(tmp_path):
    with rebuilt(tmp_path, machines({"hosts": [doubt("ports")], "vms": WEB["vms"]}), BACKUP) as cloud:
        with setting_up():
            assert (state(cloud, "vm", "web"), state(cloud, "port", "port-web")) == ("live", "unknown")
        seen = state(cloud, "ip", "10.1.0.5", "s"), state(cloud, "scope", "subnet:s") == "complete"
        decide(cloud, "release")
        assert (*seen, provision(cloud, ip="10.1.0.5")["outcome"]) == ("unknown", False, "refused")


def test_the_port_and_address_of_a_vm_that_its_host_may_hide_are_unknown(tmp_path):
    with rebuilt(tmp_path, machines({"hosts": [doubt("vms")]}), BACKUP) as cloud:
        with setting_up():
            assert state(cloud, "vm", "web") == "unknown"
        seen = state(cloud, "port", "port-web"), state(cloud, "ip", "10.1.0.5", "s")
        decide(cloud, "release")
        assert (*seen, provision(cloud, ip="10.1.0.5")["outcome"]) == ("unknown", "unknown", "refused")


def test_a_roll_call_proves_no_address_free_beside_a_vm_that_may_have_more_ports(tmp_path):
    """Its port is newer than the backup."""
    tables = {"vms": [WEB["vms"][0] | doubt("ports")], "hosts": [doubt("")] if CONTROL else []}
    with rebuilt(tmp_path, machines(tables), {"subnets": [SUBNET]}) as cloud:
        with setting_up():
            assert state(cloud, "scope", "subnet:s") != "complete"
        assert (state(cloud, "port", "port-web"), provision(cloud, ip="10.1.0.5")["outcome"]) == ("unknown", "refused")
