import os

import pytest

from rollcall.agent.machines.network import extensions
from rollcall.agent.machines.processes import Process
from tests.machines.samples import one

L3, SWITCH = "neutron-l3-agent", "neutron-openvswitch-agent"


@pytest.mark.parametrize(
    ("settings", "reported"),
    [
        ("", f"{L3},qos"),
        ("[agent]\nextensions =", L3),
        ('[AGENT]\nextensions = "port_forwarding, fip_qos"', f"{L3},fip_qos,port_forwarding"),
        ("no section", None),
        (None, None),
    ],
)
def test_a_host_reports_those_that_its_daemons_files_name(machine, monkeypatch, tmp_path, settings, reported):
    (tmp_path / "a.conf").write_text("[agent]\nextensions = qos")
    if settings is not None:
        (tmp_path / "b.ini").write_text(settings)
    title = f"{L3}: master process [/usr/bin/{L3} --config-file={tmp_path}/a.conf --config-file {tmp_path}/b.ini]"
    found = [Process(os.getppid(), [title]), Process(os.getpid(), [f"{L3}: ServiceWrapper worker(0)"])]
    monkeypatch.setattr("rollcall.agent.machines.processes.everywhere", lambda wanted: found)
    assert one(machine({"type": "daemons"}, legacy=[L3]).scan().whole, "hosts").get("extensions") == reported


@pytest.mark.parametrize("folder", ["neutron/plugins/ml2", f"kolla/{SWITCH}"])
def test_a_stopped_daemons_files_are_found_in_the_usual_places(monkeypatch, tmp_path, folder):
    monkeypatch.setattr(extensions, "ETC", tmp_path)
    assert extensions.loaded([]) == ""
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "openvswitch_agent.ini").write_text("[agent]\nextensions = local_ip")
    assert extensions.loaded([]) == f"{SWITCH},local_ip"
