"""See journal/bugs/stray-witness-reads-absent.md. In the control, the VM's subnet states the network of its port."""

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, rebuilt, setting_up, state

IP = "10.1.0.5"
OTHER = row("subnets", "t", "n" if CONTROL else "m", "10.1.0.0/24", "", "")


def test_an_address_that_a_port_holds_on_its_network_is_not_absent_there(tmp_path):
    web = guest("web", "a", IP, "t") | {"ips": [row("ips", "t", IP, "port-web", "a", "true", witness="true")]}
    with rebuilt(tmp_path, {"a": ("hypervisor", web)}, {"subnets": [SUBNET, OTHER]}) as cloud:
        with setting_up():
            assert provision(cloud, ip=IP)["problem"]["code"] == "ip-taken"
            found = state(cloud, "ip", IP, "s")
        assert found != "absent"
