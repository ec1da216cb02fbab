"""What an agent proposes for a machine, whose processes and files are stood in for. The labs have real ones."""

import pytest

from rollcall.agent.machines import proposals
from rollcall.agent.machines.processes import Process
from rollcall.model.errors import Refused

CINDER = """[DEFAULT]
enabled_backends = fast, slow
[backend_defaults]
rbd_user = cinder
[fast]
volume_driver = cinder.volume.drivers.rbd.RBDDriver
rbd_pool = ssd
backend_host = ceph
[slow]
volume_group = disks
"""
FAST, SLOW = {"type": "rbd", "pool": "ssd", "user": "cinder"}, {"type": "tgt", "group": "disks"}


@pytest.fixture
def cinder(tmp_path, monkeypatch):
    daemon = Process(1, ["cinder-volume", "--config-file", str(file := tmp_path / "cinder.conf")])
    monkeypatch.setattr(proposals.oslo, "masters", lambda _: [daemon])
    monkeypatch.setattr(proposals.oslo, "seen_by", lambda *_: file)
    return file


@pytest.mark.parametrize(("host", "sources"), [("ceph", [FAST]), ("other", [FAST, SLOW])])
def test_storage_goes_by_cinders_backends(cinder, host, sources):
    cinder.write_text(CINDER)
    assert proposals.propose(host, "storage", [], {})[0] == {"sources": sources}


@pytest.mark.parametrize("line", ["target_helper = lioadm", "volume_driver = a.NetAppDriver"])
def test_a_backend_that_nothing_reads_is_refused(cinder, line):
    cinder.write_text(CINDER + line)
    with pytest.raises(Refused, match="backend slow"):
        proposals.propose("other", "storage", [], {})


def test_what_an_agent_had_stays_while_it_is_down(cinder):
    cinder.write_text(CINDER)
    earlier = {"kind": "storage", "legacy": ["panel"], "sources": [{"type": "tgt"}, FAST | {"resolve": "short"}]}
    assert proposals.propose("ceph", "storage", [], earlier)[0] == {"legacy": ["panel"], "sources": earlier["sources"]}


@pytest.mark.parametrize(
    ("host", "running", "files", "types"),
    [
        ("net", "neutron-dhcp-agent neutron-l3-agent", "db.sock", "dnsmasq ovs"),
        ("ovn", "neutron-server ovn-controller", "db.sock ovnnb_db.sock", "ovn"),
        ("control", "neutron-server ovn-controller", "db.sock ovnnb_db.sock", "daemons"),
        ("leaf", "lldpd", "", "lldp"),
        ("net", "neutron-dhcp-agent neutron-l3-agent", "", ""),
        ("ovn", "neutron-server", "", ""),
        ("bare", "", "", ""),
    ],
)
def test_a_switch_goes_by_its_daemons_and_sockets(tmp_path, monkeypatch, host, running, files, types):
    for name in files.split():
        (tmp_path / name).touch()
    monkeypatch.setattr(proposals.containers, "find", lambda path, *_: str(tmp_path / path.rpartition("/")[2]))
    monkeypatch.setattr(proposals, "_running", lambda *names: set(names) & set(running.split()))
    if not types:
        with pytest.raises(Refused, match="no sources can be proposed"):
            proposals.propose(host, "switch", ["ovn"], {})
    else:
        assert proposals.propose(host, "switch", ["ovn"], {})[0] == {"sources": [{"type": t} for t in types.split()]}
