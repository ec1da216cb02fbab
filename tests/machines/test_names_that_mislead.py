"""A serial, a quiet storage node or a filter's wording proves less than it seems to."""

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.naming import Naming
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.replica.queries.queue import queue
from tests.ledger.desk import Desk, host_row, rows
from tests.machines.samples import Guest, one, some_uuid
from tests.machines.test_kept_back import server
from tests.machines.test_reach import rule
from tests.machines.test_unseen import rbd

__all__ = ["server"]
SERIAL = some_uuid("serial")


def is_given(disk, *more_volumes, plain=(), **about):
    """Whether a new VM gets the volume `data`, beside a running plain guest with this disk."""
    naming = Naming(plain=plain)
    domain = naming.mark(parse(Guest(11).xml(version=None, interface="", disks=disk), "running"))
    reading = Describer("hv1", {}).describe(domain, Surroundings())
    host = host_row("hv1") | reading.about_host | {"bases": " ".join(naming.possible_volumes(domain))}
    desk = Desk(rows(hosts=[host_row("hv1"), host_row("st1")], subnets=[{"subnet": "s", "cidr": "10.1.0.0/24"}]))
    desk.join("st1", rows(volumes=[{"volume": each, "host": "st1"} | about for each in ("data", *more_volumes)]))
    desk.connect("hv1")
    desk.report("hv1", reading.tables | rows(hosts=[host]), made_up=True)
    desk.settle()
    desk.run(3)
    is_complete = desk.read("scope", "cloud") == "complete"
    is_listed = "unknown-serial" in [item.cause for item in queue(desk.world)]
    assert is_listed == (SERIAL in disk and not is_complete)
    answer = desk.provision("new", subnet="s", volume="data")
    assert answer.outcome == "created" or (answer.problem.code == "volume-unknown" and not is_complete)
    return answer.outcome == "created"


@pytest.mark.parametrize(
    ("exports", "image", "is_free"),
    [("volatile", "web", False), ("open-only", "data", False), ("open-only", "web", True), ("", "web", True)],
)
def test_a_nameless_disk_counts_where_storage_may_have_forgotten_its_client(exports, image, is_free):
    assert is_given(rbd(image), exports=exports, source="pool/data") == is_free


def test_a_serial_ends_the_doubt_about_a_disk_only_if_a_volume_has_that_id():
    disk = f"<disk type='block'><source dev='/dev/san/7'/><target dev='vdb'/><serial>{SERIAL}</serial></disk>"
    assert not is_given(disk)
    assert is_given(disk, SERIAL)
    assert is_given(disk, plain=("/dev/san/*",))


OWN, REST = rule("return", "<{ip} srcipaddr='{own}'/>"), rule("drop")


@pytest.mark.parametrize(("ip", "own"), [("ip", "$IP"), ("ipv6", "$IPV6")])
@pytest.mark.parametrize(
    ("rules", "stops_others"),
    [
        (OWN + REST, True),
        (rule("return", "<ip srcipaddr='0.0.0.0' protocol='udp'/>") + OWN + REST, True),
        (rule("drop", "<{ip} match='no' srcipaddr='{own}'/>"), True),
        (OWN, False),
        (rule("drop", "<{ip} srcipaddr='{own}' dstportstart='25'/>"), False),
        (rule("return", "<{ip} srcipaddr='{own}' srcipmask='24'/>") + REST, False),
        (OWN + rule("accept", "<{ip} protocol='tcp'/>") + REST, False),
        (OWN + REST + "<rule action='accept' priority='100'/>", False),
    ],
)
def test_a_filter_counts_only_if_it_drops_other_sources(ip, own, rules, stops_others):
    filters = Filters(lambda _: f"<filter>{rules.format(ip=ip, own=own)}</filter>")
    assert (filters.checks_addresses if ip == "ip" else filters.checks_ipv6)("site") == stops_others


def test_dnsmasq_keeps_addresses_after_slashes_and_spaces(server, tmp_path):
    (tmp_path / "printers").write_text("52:54:00:00:00:56,10.1.0.56\n")
    (tmp_path / "site.conf").write_text(
        "address=/git.example/10.1.0.54\ndhcp-boot=http://10.1.0.55:8080/boot\nrev-server=10.1.0.64/26\n"
        f'dhcp-hostsfile = "{tmp_path}/printers" # Ours.\ndhcp-range = 10.1.0.100, 10.1.0.200, 12h\n'
    )
    kept = set(one(server(f"--conf-file={tmp_path}/site.conf"), "subnets")["kept_back"].split())
    assert kept == {"10.1.0.7", "10.1.0.53", "10.1.0.54", "10.1.0.55", "10.1.0.56", "10.1.0.100-10.1.0.200"}
