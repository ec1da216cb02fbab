"""What a DHCP server or registrar keeps back is not given out, though no port has it."""

import os
from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines.hypervisor import networks
from rollcall.agent.machines.network import dnsmasq
from rollcall.agent.machines.network.addresses import mentioned_in
from rollcall.agent.machines.processes import Process
from rollcall.model.tables import make_row
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import one

SMALL = {"subnet": "s", "network": "n", "cidr": "10.0.3.0/28"}


def all_given(listed, *reported):
    desk = Desk(rows(hosts=[host_row("hv"), host_row("sw")], subnets=[listed]))
    desk.join("hv")
    desk.join("sw", rows(subnets=reported))
    desk.settle()
    answers = [desk.provision(f"vm-{number}", subnet="s") for number in range(6)]
    assert answers[-1].problem.code == "subnet-full"
    assert desk.provision("chosen", subnet="s", ip="10.0.3.9").outcome == "refused"
    return sorted(int(answer.ip.rpartition(".")[2]) for answer in answers if answer.outcome == "created")


KEPT = {"kept_back": " ".join(mentioned_in(["10.0.3.1..10.0.3.10 10.0.3.12"]))}


def test_it_narrows_the_backups_pools_and_never_widens_them():
    assert all_given(SMALL, SMALL | KEPT) == [11, 13, 14]
    assert all_given(SMALL | {"allocation_pools": "10.0.3.5-10.0.3.13"}, SMALL | KEPT) == [11, 13]


def test_it_holds_under_another_id_for_the_same_network():
    assert all_given(SMALL, SMALL | KEPT | {"subnet": "n-v4"}) == [11, 13, 14]


@pytest.fixture
def server(machine, tmp_path, monkeypatch):
    def scan(*options):
        (folder := tmp_path / "dhcp/net").mkdir(parents=True, exist_ok=True)
        (folder / "host").touch()
        routes = "classless-static-route,0.0.0.0/0,10.1.0.1,172.16.0.0/12,10.1.0.7"
        lines = ("router,10.1.0.1", "dns-server,10.1.0.53,8.8.8.8", routes)
        (folder / "opts").write_text("".join(f"tag:subnet-s,option:{line}\n" for line in lines))
        served = "--dhcp-range=set:subnet-s,10.1.0.0,static,255.255.255.0,86400s"
        process = Process(os.getpid(), ["dnsmasq", served, f"--dhcp-hostsfile={folder}/host", *options])
        monkeypatch.setattr(dnsmasq, "_servers", lambda _: ({folder: process}, []))
        return machine({"type": "dnsmasq", "directory": str(folder.parent)}).scan().whole

    return scan


def test_dnsmasq_keeps_whatever_its_options_and_files_name(server, tmp_path):
    (tmp_path / "site.conf").write_text(
        f"dhcp-range=10.1.0.200,10.1.0.220,12h\nconf-dir={tmp_path}/more\n# 10.1.0.99\n"
    )
    (tmp_path / "more").mkdir()
    (tmp_path / "more/printer").write_text("dhcp-host=02:00:00:00:00:01,10.1.0.30\n")
    whole = server(f"--conf-file={tmp_path}/site.conf", "--dhcp-boot=pxelinux.0,,10.1.0.8")
    kept = {"10.1.0.200-10.1.0.220", "10.1.0.30", "10.1.0.53", "10.1.0.7", "10.1.0.8"}
    assert set(one(whole, "subnets")["kept_back"].split()) == kept and "unsure" not in one(whole, "hosts")


def test_a_file_of_its_settings_that_cannot_be_read_is_a_doubt(server, tmp_path):
    assert "site.conf" in one(server(f"--conf-file={tmp_path}/site.conf"), "hosts", unsure="ips")["unsure_why"]


def test_a_libvirt_network_keeps_whatever_its_definition_names_but_not_its_range():
    network = fromstring(
        """<network><dns><forwarder addr='8.8.8.8'/><host ip='10.1.0.53'/></dns>
        <route address='10.1.0.128' prefix='25' gateway='10.1.0.2'/>
        <ip address='10.1.0.1' netmask='255.255.255.0'><dhcp><range start='10.1.0.100' end='10.1.0.110'/>
        <host mac='52:54:00:00:00:07' ip='10.1.0.77'/><bootp file='x' server='10.1.0.8'/></dhcp></ip></network>"""
    )
    assert set(networks.addresses_named_by(network)) == {"10.1.0.53", "10.1.0.2", "10.1.0.77", "10.1.0.8"}


@pytest.mark.parametrize("client", ["web#1", "web #1", "a\x1fb,c\x1fd", "a\u2028#b", 'a"#'])
def test_no_client_id_hides_its_ports_address(client):
    line = f"fa:16:3e:00:00:4d,id:{client},host,10.1.0.77 # A comment.\n# 10.1.0.78\n"
    ((ip, about),) = dnsmasq.host_entries(line)
    assert make_row("ips", {"subnet": "s", "ip": ip} | about)[1] == "10.1.0.77"


def test_an_options_text_hides_no_address_and_keeps_back_no_span(server):
    kept = one(server("--dhcp-option=66,a#b,10.1.0.8", "--dhcp-option=67,10.1.0.9..10.1.0.250"), "subnets")["kept_back"]
    assert set(kept.split()) == {"10.1.0.53", "10.1.0.7", "10.1.0.8", "10.1.0.9", "10.1.0.250"}


def test_no_hosts_own_address_is_given_out_whatever_device_it_is_on():
    desk = Desk(rows(hosts=[host_row("hv")], subnets=[SMALL | {"cidr": "10.0.3.0/30"}]))
    desk.connect("hv")
    desk.report("hv", rows(hosts=[host_row("hv") | {"aliases": "10.0.3.1"}]))
    desk.settle()
    assert desk.provision("chosen", subnet="s", ip="10.0.3.1").problem.code == "ip-taken"
    assert desk.provision("first", subnet="s").ip == "10.0.3.2"
    assert desk.provision("second", subnet="s").outcome == "refused"
