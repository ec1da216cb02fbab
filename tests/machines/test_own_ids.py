"""A plain libvirt guest's rows say which ids are made up, and take the true ones from the site's own metadata."""

import msgspec
import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.domain import parse
from rollcall.agent.machines.hypervisor.rows import Describer, Surroundings
from rollcall.agent.machines.network.southbound import Binding
from rollcall.model.made_up import ID_COLUMNS, as_reported, made_up_columns, renamed
from rollcall.model.tables import make_row, row_fields
from tests.machines.samples import DOMAIN, NETWORK, Guest, find, one, some_uuid

A, MAC = Guest(11), "52:54:00:00:00:aa"
CARD, INTERFACE = f"{A.vm}-5254000000aa", some_uuid("interface")
OVS = f"<virtualport type='openvswitch'><parameters interfaceid='{INTERFACE}'/></virtualport>"
PANEL = f"""<p:server xmlns:p='urn:example:panel' id='{some_uuid("panel")}'><p:label> webshop </p:label>
    <p:owner id='acme'/><p:nic mac='{MAC.upper()}' id='port-77'/></p:server>"""
PATHS = settings.Metadata(
    name="metadata/server/label", project="metadata/server/owner/@id", port="metadata/server/nic[@mac='{mac}']/@id"
)


def card(more=""):
    pinned = "<filterref filter='f'><parameter name='IP' value='10.1.0.11'/></filterref>"
    return f"<interface type='bridge'><mac address='{MAC}'/><source bridge='br0'/>{pinned}{more}</interface>"


def describe(devices, metadata="", paths=None, around=None):
    xml = DOMAIN.format(engine="qemu", name="i-0001", vm=A.vm, metadata=metadata, devices=devices)
    return Describer("h1", {"br0": NETWORK}, paths).describe(parse(xml, "running"), around or Surroundings()).tables


@pytest.mark.parametrize(("more", "port", "named"), [("", CARD, None), (OVS, INTERFACE, CARD)])
def test_each_row_says_which_of_its_ids_are_made_up(more, port, named):
    tables = describe(card(more))
    assert one(tables, "vms", vm=A.vm, made_up="vm", name="i-0001", unseen="name", project="")
    assert one(tables, "ports", port=port, made_up="port vm", unseen="ips").get("card") == named
    assert one(tables, "ips", port=port, made_up="port subnet").get("card") == named


def test_novas_ids_and_those_that_ovn_binds_are_true():
    tables = Describer("h1", {}).describe(parse(A.xml(), "running"), Surroundings()).tables
    assert not any(made_up_columns(row) for rows in tables.values() for row in rows)
    bound = Surroundings(bindings={INTERFACE: Binding(network=NETWORK, mac=MAC, addresses=["10.1.0.11"])})
    assert "unseen" not in one(describe(card(OVS), around=bound), "ports", port=INTERFACE, made_up="vm")


def test_two_cards_with_one_mac_are_two_ports():
    assert {port["port"] for port in find(describe(card() + card()), "ports")} == {f"{CARD}-0", f"{CARD}-1"}


@pytest.mark.parametrize("more", ["", OVS])
def test_the_sites_metadata_gives_owner_name_and_port(more):
    tables = describe(card(more), PANEL, PATHS)
    assert "unseen" not in one(tables, "vms", name="webshop", project="acme", other_uuids=some_uuid("panel"))
    assert one(tables, "ports", port="port-77", made_up="vm")
    assert one(tables, "ips", port="port-77", made_up="subnet")


def test_metadata_that_names_two_owners_names_none():
    two = PANEL.replace("<p:owner", "<p:owner id='bolt'/><p:owner")
    assert one(describe(card(), two, PATHS), "vms", name="webshop", project="")


@pytest.mark.parametrize("paths", [{"name": "/domain/title"}, {"project": "a[@"}, {"port": "metadata/nic/@id"}])
def test_a_bad_path_is_refused_with_the_configuration(paths):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(paths, settings.Metadata)


def test_a_renamed_row_is_canonical_and_can_be_had_back():
    for table, rows in describe(card(OVS)).items():
        for row in rows:
            other = renamed(table, row, dict.fromkeys(made_up_columns(row), "true-id"))
            assert make_row(table, row_fields(table, other)) == other != row
            assert {other[ID_COLUMNS[table][column]] for column in made_up_columns(row)} == {"true-id"}
            assert as_reported(table, other) == row
