"""What a libvirt network keeps, in a subnet that the backup calls by the agent's name or by one of its own."""

import csv

import pytest

from tests.real.machines import plain

ENTRY = "<host mac='52:54:00:00:00:77' ip='10.1.0.77'/>"
SERVED = f"<ip address='10.1.0.1' prefix='24'><dhcp><range start='10.1.0.250' end='10.1.0.251'/>{ENTRY}</dhcp></ip>"


@pytest.mark.parametrize("subnet", ["front-v4", "public"])
def test_each_held_address_is_in_its_subnet_and_only_there(hv1, subnet):
    with plain.network(hv1, "front", SERVED), plain.sealed(hv1, {"subnets": [plain.subnet(subnet)]}, "front") as site:
        plain.provision(site, subnet, ip="10.1.0.50")
        plain.wait_until_complete(site)
        states = [site.ask("get", "ip", ip, "--subnet", subnet)["state"] for ip in ("10.1.0.1", "10.1.0.77")]
        site.run("export", "--out", out := site.folder / "export")
    rows = sorted((row["subnet"], row["ip"]) for row in csv.DictReader((out / "ips.csv").read_text().splitlines()))
    assert (states, rows) == (["reserved"] * 2, [(subnet, f"10.1.0.{number}") for number in (1, 50, 77)])
