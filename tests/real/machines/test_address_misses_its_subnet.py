"""A running guest's filter names an address in its network's second subnet."""

import csv
import json

import pytest

from tests.real.machines import plain

IP = "10.2.0.5"
FIRST, SECOND = plain.subnet("front-v4"), plain.subnet("second", "10.2.0.0/24")


def state_and_exported_subnets(site):
    plain.wait_until_complete(site)
    site.run("export", "--out", out := site.folder / "export")
    rows = csv.DictReader((out / "ips.csv").read_text().splitlines())
    return site.ask("get", "ip", IP, "--subnet", "second")["state"], [row["subnet"] for row in rows if row["ip"] == IP]


@pytest.mark.parametrize("source", ["backup", "agent"])
def test_it_is_live_there_whoever_describes_the_subnet(hv1, bare, source):
    plain.wire(hv1)
    plain.boot(hv1, 1, plain.card(1, IP))
    switch = {"kind": "switch", "sources": [{"type": "exec", "command": ["echo", json.dumps({"subnets": [SECOND]})]}]}
    with plain.sealed(hv1, {"subnets": [FIRST, *[SECOND] * (source == "backup")]}, others={bare: switch}) as site:
        found = state_and_exported_subnets(site)
    assert found == ("live", ["second"])
