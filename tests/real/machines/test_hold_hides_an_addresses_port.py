"""The backup gives an address to a running guest's unfiltered card. Another hypervisor has heard from that card."""

import csv

import pytest

from tests.real.machines import plain

IP, VM, MAC = "10.1.0.11", plain.domain(1), plain.mac(1)
BACKUP = {
    "vms": [{"vm": VM, "host": "hv1", "name": "kvm1", "project": "p", "vcpus": 1, "ram_mb": 64, "power": "running"}],
    "ports": [{"port": "p1", "host": "hv1", "vm": VM, "network": "front", "mac": MAC}],
    "ips": [{"subnet": "public", "ip": IP, "port": "p1"}],
}


@pytest.mark.parametrize("entry", ["none", "stays", "expires"])
def test_the_export_gives_the_address_to_its_port(hv1, hv2, entry):
    for node in (hv1, hv2):
        plain.wire(node)
    plain.boot(hv1, 1, f"<interface type='bridge'><mac address='{MAC}'/><source bridge='br-front'/></interface>")
    if entry != "none":  # The guest has no system to answer a ping. The kernel never collects an `extern_learn` entry.
        hv2.run("ip", "neighbour", "replace", IP, "lladdr", MAC, "dev", "br-front", "nud", "stale", "extern_learn")
    other = {"kind": "hypervisor", "sources": [{"type": "libvirt", "networks": {"br-front": "front"}}]}
    with plain.sealed(hv1, BACKUP, others={hv2: other}) as site:
        if entry == "expires":
            hv2.run("ip", "neighbour", "delete", IP, "dev", "br-front")
            for _ in range(2):  # What the first call shows to have left needs another.
                plain.wait_until_complete(site)
        site.run("export", "--out", out := site.folder / "export")
    rows = csv.DictReader((out / "ips.csv").read_text().splitlines())
    assert [row["port"] for row in rows if (row["subnet"], row["ip"]) == ("public", IP)] == ["p1"]
