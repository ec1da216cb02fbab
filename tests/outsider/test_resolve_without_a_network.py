"""See journal/bugs/resolve-lapses-half-way.md. In the control, the subnet states its network."""

from tests.outsider.estate import row
from tests.outsider.small_cloud import CONTROL, guest, rebuilt, setting_up

IP = "10.1.0.5"
SUBNET = row("subnets", "s", "n" if CONTROL else "", "10.1.0.0/24", "", "sw")
OTHER = row("subnets", "t", "n", "10.1.0.0/24", "", "")


def test_resolve_ip_unbinds_the_port_that_it_has_taken_the_address_from(tmp_path):
    registrar = {"subnets": [SUBNET], "ips": [row("ips", "s", IP, "port-web", "sw", "false")]}
    guests = {"a": ("hypervisor", guest("web", "a", IP)), "b": ("hypervisor", guest("db", "b", IP, "t"))}
    with rebuilt(tmp_path, guests | {"sw": ("switch", registrar)}, {"subnets": [SUBNET, OTHER]}) as cloud:
        with setting_up():
            cloud.cli("resolve", "ip", IP, "--subnet", "s", "--keep", "port-db", "--out", "plan.json")
            cloud.cli("approve", "plan.json", "--yes")
            cloud.cli("apply", "plan.json", codes=(0, 1, 3))
        assert [act["action"] for act in cloud.acts()] == ["unassign", "unbind"]
