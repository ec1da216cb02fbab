"""A field that is stored, sent or read under another name than its own keeps that name. See journal/one-meaning.md."""

import importlib
import re
from pathlib import Path

import msgspec
import pytest

import rollcall

SOURCE = Path(rollcall.__file__).parent.parent
FIELDS = {
    "agent.machines.daemons.asking._Container": {
        "id": "Id",
        "names": "Names",
        "command": "Command",
        "state": "State",
        "status": "Status",
    },
    "backup.openstack.schema.DhcpHost": {"hosted": "network_id", "agent": "dhcp_agent_id"},
    "backup.openstack.schema.RouterHost": {"hosted": "router_id", "agent": "l3_agent_id"},
    "backup.openstack.schema.Volume": {"name_id": "_name_id"},
    "openstack.ovn.records.FloatingPolicy": {"holder": "fip_id"},
    "openstack.ovn.records.NetworkPolicy": {"holder": "network_id"},
    "openstack.ovn.records.PortPolicy": {"holder": "port_id"},
    "openstack.ovn.records.RouterPolicy": {"holder": "router_id"},
    "openstack.repair.nova.resizes.VersionedFlavor": {"data": "nova_object.data"},
    "openstack.verify.columns.Geneve": {"number": "geneve_vni"},
    "openstack.verify.columns.Gre": {"number": "gre_id"},
    "openstack.verify.columns.Vlan": {"number": "vlan_id"},
    "openstack.verify.columns.Vxlan": {"number": "vxlan_vni"},
    "openstack.verify.domains._Request": {"data": "nova_object.data"},
    "replica.facts.fleet.state.Source": {"nonce": "proof"},
    "replica.facts.handback.Release": {"only_batch": "batch"},
    "replica.facts.history.state.HistoryState": {"sync_from": "last_return", "guarantors": "witnesses"},
    "replica.facts.history.state.Suspension": {"guarantors": "witnesses"},
    "replica.facts.missing.Missing": {"disappearances": "gaps"},
    "replica.facts.state.State": {"history": "gaps"},
}


@pytest.fixture(scope="module")
def structs():
    """Those of every module that may rename anything and needs no optional binding, by their names in `rollcall`."""
    found = {}
    for path in SOURCE.glob("rollcall*/**/*.py"):
        text = path.read_text()
        if re.search(r"\b(name|rename|tag)=", text) and not re.search(r"^import (libvirt|rados)$", text, re.M):
            module = importlib.import_module(".".join(path.relative_to(SOURCE).with_suffix("").parts))
            for kind in vars(module).values():
                if isinstance(kind, type) and issubclass(kind, msgspec.Struct) and kind.__module__ == module.__name__:
                    found[f"{module.__name__.removeprefix('rollcall.')}.{kind.__name__}"] = kind
    return found


def renamed(kind):
    pairs = zip(kind.__struct_fields__, kind.__struct_encode_fields__, strict=True)
    return {own: encoded for own, encoded in pairs if own != encoded}


def test_each_renamed_field_has_its_encoded_name(structs):
    assert {name: renamed(kind) for name, kind in structs.items() if renamed(kind)} == FIELDS


def test_a_renamed_message_has_its_tag(structs):
    assert structs["model.protocol.agent.ChallengeReply"].__struct_config__.tag == "Proof"
