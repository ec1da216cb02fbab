"""The site's own `dnsmasq_config_file`, in spellings that dnsmasq takes."""

import pytest

from tests.machines.samples import NETWORK, Guest
from tests.outsider.small_cloud import setting_up
from tests.real.lab.hypervisor import start_ovs
from tests.real.machines.cluster import Site
from tests.real.machines.guests import boot
from tests.real.machines.test_agent import hypervisor
from tests.real.machines.test_network import FOLDER, service_port
from tests.real.machines.test_plain_libvirt import provision, roll_call

A = Guest(11)
# By the address that it names: a setting that the agent reads, and one that it misreads.
SETTINGS = {
    "10.1.0.53": ("server=10.1.0.53", "server=/corp.example/10.1.0.53"),
    "10.1.0.54": ("host-record=git.example,10.1.0.54", "address=/git.example/10.1.0.54"),
    "10.1.0.55": ("dhcp-boot=boot.ipxe,,10.1.0.55", "dhcp-boot=http://10.1.0.55:8080/boot.ipxe"),
    "10.1.0.56": ("dhcp-hostsfile=/run/printers", "dhcp-hostsfile = /run/printers"),
    "10.1.0.150": ("dhcp-range=10.1.0.100,10.1.0.200,12h", "dhcp-range = 10.1.0.100,10.1.0.200,12h"),
}


@pytest.mark.parametrize("spelling", [0, 1])
def test_no_address_that_its_settings_name_is_given_out(hv1, bare, spelling):
    boot(hv1, A)
    start_ovs(bare)
    service_port(bare, f"qdhcp-{NETWORK}", "tap-dhcp", "10.1.0.2/24")
    bare.run("mkdir", "-p", FOLDER)
    bare.path(f"{FOLDER}/host").write_text(f"{A.mac},host-a,{A.ip}\n")
    bare.path("/run/printers").write_text("52:54:00:00:00:56,10.1.0.56\n")
    bare.path("/run/site.conf").write_text("".join(f"{lines[spelling]}\n" for lines in SETTINGS.values()))
    bare.run(
        *("ip", "netns", "exec", f"qdhcp-{NETWORK}", "dnsmasq", "--no-hosts", "--no-resolv", "--user=root"),
        *(f"--pid-file={FOLDER}/pid", f"--dhcp-hostsfile={FOLDER}/host", f"--dhcp-leasefile={FOLDER}/leases"),
        *("--bind-dynamic", "--conf-file=/run/site.conf", "--log-facility=/run/dnsmasq.log"),
        "--dhcp-range=set:subnet-s1,10.1.0.0,static,255.255.255.0,86400s",
    )
    registrar = {"kind": "switch", "sources": [{"type": "dnsmasq", "registrar": True}]}
    with Site({hv1: hypervisor(), bare: registrar}) as site:
        with setting_up():
            roll_call(site)
            log = bare.path("/run/dnsmasq.log").read_text()
            assert all(words in log for words in ("10.1.0.100 -- 10.1.0.200", "read /run/printers", "10.1.0.53#53"))
            assert (made := provision(site, ip="10.1.0.60")).outcome == "created", made
        assert [ip for ip in SETTINGS if provision(site, ip=ip).outcome != "refused"] == []
