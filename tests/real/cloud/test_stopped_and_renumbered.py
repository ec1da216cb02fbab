"""While agents run, a tenant renumbers a VM's port, and gives its former address to a new VM."""

import pytest

from tests.outsider.small_cloud import setting_up
from tests.real.cloud.scene import addresses
from tests.real.cloud.test_between_repairs import Tenant
from tests.real.lab.nodes import wait_for
from tests.real.lab.openstack import LOST_DATABASES, together

# By how the VM stood when it was renumbered: its former address, and its new one. Both VMs end up stopped.
ADDRESSES = {"running": ("198.51.100.50", "198.51.100.51"), "stopped": ("198.51.100.52", "198.51.100.53")}


@pytest.fixture(scope="module")
def tenant(cloud, operator):
    tenant = Tenant(cloud)
    with setting_up():
        tenant.image, tenant.flavor = tenant.create_image(), tenant.create_flavor("tiny", 64)
        tenant.blue = tenant.create_network("blue", "198.51.100.0/26")
        (subnet,) = cloud.api.get("network", "/subnets")
        pools = {"allocation_pools": [{"start": "198.51.100.2", "end": "198.51.100.40"}]}
        cloud.api.call("PUT", "network", f"/subnets/{subnet['id']}", {"subnet": pools})

        def boot(label, power):
            tenant.boot_on(label, tenant.create_port(tenant.blue, ADDRESSES[power][0])["id"])

        together(*(lambda power=power: boot(power, power) for power in ADDRESSES))
        cloud.database.dump(tenant.dump, *LOST_DATABASES)
        operator.install(tenant.dump)
        operator.rebuild(tenant.dump)
        tenant.stop("stopped")
        for power, (_, new) in ADDRESSES.items():
            tenant.set_port(power, fixed_ips=[{"ip_address": new}])
        together(*(lambda power=power: boot(f"heir-{power}", power) for power in ADDRESSES))
        for power, (_, new) in ADDRESSES.items():
            assert addresses(tenant.port(power)) == {new}
            heir = tenant.port(f"heir-{power}")["id"]
            wait_for("the heir's address", lambda power=power, heir=heir: heir in explained(operator, tenant, power))
        renumbered = ("ip", ADDRESSES["running"][1], "--subnet", f"{tenant.blue}-v4")
        wait_for("the new address", lambda: operator.ask("get", *renumbered)["state"] == "live")
        tenant.stop("running")
    return tenant


def about(tenant, power):
    return "ip", ADDRESSES[power][0], "--subnet", f"{tenant.blue}-v4"


def explained(operator, tenant, power):
    return operator.run("explain", *about(tenant, power), "--json")


@pytest.mark.parametrize("power", ["running", "stopped"])
def test_the_former_address_is_the_new_vms_alone(operator, tenant, power):
    reading = operator.ask("get", *about(tenant, power))
    assert (reading["state"], reading["reason"] or "") == ("live", "")
