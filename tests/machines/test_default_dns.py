import os

import pytest

from rollcall.agent.machines.network import default_dns, extensions
from rollcall.agent.machines.processes import Process
from tests.machines.samples import one

OVN = "[ovn]\novn_nb_connection = tcp:192.0.2.21:6641\n"


@pytest.mark.parametrize(
    ("settings", "resolver", "reported"),
    [
        (OVN, "", "none"),
        (OVN, "# nameserver 192.0.2.1\nnameserver 192.0.2.2\nnameserver fe80::1%eth0", "192.0.2.2 fe80::1"),
        (f"{OVN}dns_servers = 192.0.2.9, 192.0.2.8", "nameserver 192.0.2.2\nnameserver ::1", "192.0.2.9 192.0.2.8 ::1"),
        (f"{OVN}dns_servers = a-name", "", ""),
        ("[ml2]", "nameserver 192.0.2.2", ""),
    ],
)
@pytest.mark.parametrize("folder", ["neutron", "kolla/neutron-server"])
def test_a_stopped_servers_default_is_its_setting_or_else_its_machines(
    monkeypatch, tmp_path, folder, settings, resolver, reported
):
    monkeypatch.setattr(extensions, "ETC", tmp_path)
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "neutron.conf").touch()
    (tmp_path / folder / "ml2_conf.ini").write_text(settings)
    (tmp_path / "resolv.conf").write_text(resolver)
    assert default_dns.servers([]) == reported


def test_a_host_reports_that_of_its_running_server(machine, monkeypatch, tmp_path):
    (tmp_path / "own.conf").write_text(f"{OVN}dns_servers = 192.0.2.53,2001:db8::53")
    found = [Process(os.getpid(), ["/usr/bin/neutron-server", "--config-file", f"{tmp_path}/own.conf"])]
    monkeypatch.setattr("rollcall.agent.machines.processes.everywhere", lambda wanted: found)
    host = one(machine({"type": "daemons"}, legacy=["neutron-server"]).scan().whole, "hosts")
    assert host["default_dns"] == "192.0.2.53 2001:db8::53"
