"""The cloud's own control plane changes a VM that Rollcall built in an earlier incident."""

from xml.etree.ElementTree import fromstring

import pytest

from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.hypervisor.template import Wiring, domain_xml
from tests.ledger.billing import listing
from tests.ledger.desk import rows
from tests.ledger.plain import SUBNET, cloud, uuid
from tests.machines.samples import create_order

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/created-vm-never-changes.md")

VM, FIRST, SECOND = uuid(1), "10.0.0.5", "10.0.0.6"
TEMPLATE = "<domain><devices><interface><filterref filter='clean-traffic'/></interface></devices></domain>"


def created(ip_now=FIRST):
    order = create_order("a", VM, FIRST, network="front")
    xml = domain_xml(order, "qemu", lambda _: Wiring("bridge", "br0"), None, template=fromstring(TEMPLATE))
    domain = parse(xml.replace(f'value="{FIRST}"', f'value="{ip_now}"'), "running")
    if list(domain.nics[0].pinned) != [ip_now]:
        raise RuntimeError(xml)
    return Describer("a", {"br0": "front"}).describe(domain, Surroundings()).tables


def test_it_has_the_address_that_its_filter_names_now():
    desk = cloud({}, a=created(SECOND))
    assert [ip for ip in (FIRST, SECOND) if desk.read("ip", ip, SUBNET) == "live"] == [SECOND]


def test_it_has_the_owner_that_a_later_backup_gives_it():
    desk = cloud(rows(vms=[{"vm": VM, "host": "a", "project": "buyer"}]), a=created())
    assert listing(desk.world)[VM].project == "buyer"
