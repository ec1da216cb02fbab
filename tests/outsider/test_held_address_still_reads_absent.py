"""journal/bugs/held-address-reads-absent.md. A running VM's port is on s's network, and holds an address under t."""

from tests.outsider.cloud import Cloud, until
from tests.outsider.estate import read_table, row, write_tables
from tests.outsider.small_cloud import CONTROL, SUBNET, guest, provision, rebuilt, setting_up, state

IP = "10.1.0.5"
WEB = guest("web", "a", IP, "t") | {"ips": [row("ips", "t", IP, "port-web", "a", "true", witness="true")]}


def other(network):
    return row("subnets", "t", network, "10.1.0.0/24", "", "")


def test_under_a_subnet_that_nobody_describes(tmp_path):
    """In the control, the backup describes it."""
    with rebuilt(tmp_path, {"a": ("hypervisor", WEB)}, {"subnets": [SUBNET, *[other("n")] * CONTROL]}) as cloud:
        with setting_up():
            assert provision(cloud, ip=IP)["problem"]["code"] == "ip-taken"
            found = state(cloud, "ip", IP, "s")
        assert found != "absent"


def test_before_the_first_decision_or_provision(tmp_path):
    """The cables make a roster needless. In the control, the operator makes a roll call."""
    with setting_up(), Cloud(tmp_path) as cloud:
        cloud.start(*cloud.replicas)
        cloud.add_agents({"a": ("hypervisor", WEB), "sw": ("switch", {"links": [row("links", "sw", "a")]})})
        write_tables(tmp_path / "backup", {"hosts": cloud.hosts, "subnets": [SUBNET, other("m")]})
        cloud.ready()
        until(lambda: cloud.hosts_are("connected"))
        cloud.cli("rebuild", "--backup", "backup")
        if CONTROL:
            cloud.cli("call")
        until(lambda: state(cloud, "ip", IP, "t") == "reserved")
        found = state(cloud, "ip", IP, "s")
    assert found != "absent"


def test_in_an_export(tmp_path):
    """s has a released row for it. In the control, t states the network of the port."""
    backup = {"subnets": [SUBNET, other("n" if CONTROL else "m")], "ips": [row("ips", "s", IP, "gone", "", "false")]}
    with setting_up(), rebuilt(tmp_path, {"a": ("hypervisor", WEB)}, backup) as cloud:
        cloud.cli("release", "--all")
        until(lambda: state(cloud, "ip", IP, "s") == "reserved")
        cloud.cli("export", "--out", "export")
    assert "absent" not in [cells["state"] for cells in read_table(tmp_path / "export/ips.csv")]
