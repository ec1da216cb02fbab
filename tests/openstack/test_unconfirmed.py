"""What nothing runs on is named, and is not said to be up."""

from tests.openstack.samples import section
from tests.openstack.tenants import IDS, Tenants, dump_text
from tests.openstack.test_routers import with_floating
from tests.openstack.test_understood import statements


def test_a_floating_ip_that_no_router_has_is_named(complete, repair):
    assert "  floating IP f, which leads nowhere" in section(repair(complete, with_floating("NULL"))[1], "Kept as in")


def test_a_port_from_ovn_is_active_only_if_it_is_up_there(tmp_path, repair):
    cloud = Tenants(tmp_path / "export")
    cloud.port("virtual")["up"], cloud.port("tagged")["up"] = False, True
    cloud.save()
    script, _ = repair(cloud, dump_text(), northbound=cloud.copy)
    for port, status in (("virtual", "'DOWN'"), ("tagged", "'ACTIVE'")):
        assert statements(script, "INTO `neutron`.`ports`", IDS[port], status)
