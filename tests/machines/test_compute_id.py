import os

import pytest

from rollcall.agent.machines.hypervisor.nova import view_of
from rollcall.agent.machines.processes import Process

ID = "99999999-2222-4333-8444-555555555555"


@pytest.mark.parametrize(("folder", "text", "found"), [("state", ID, ID), ("etc", f"{ID}\n", ID), ("state", "x", "")])
def test_a_compute_nodes_id_is_read_where_nova_looks_for_it(tmp_path, folder, text, found):
    for name in ("etc", "state"):
        (tmp_path / name).mkdir()
    (tmp_path / "etc/nova.conf").write_text(f"[DEFAULT]\nstate_path = {tmp_path}/state\n")
    (tmp_path / folder / "compute_id").write_text(text)
    nova = Process(os.getpid(), ["nova-compute", f"--config-file={tmp_path}/etc/nova.conf"])
    assert view_of(nova).compute_id() == found


@pytest.mark.parametrize(
    ("url", "bus"),
    [
        ("rabbit://nova:secret@mq/", "mq/"),
        ("rabbit://nova:se,cret@b:5672,nova:se,cret@[fd00::1]:5672//cell2?ssl=1", "[fd00::1]:5672,b:5672//cell2"),
        ("rabbit://mq", "mq/"),
        ("rabbit://nova:123/secret@mq/", ""),
        ("rabbit://nova:123?secret@mq/", ""),
        ("rabbit://nova:se@cret@mq/", ""),
        ("rabbit://nova:secret@$server/", ""),
    ],
)
def test_its_message_bus_is_named_without_a_password(tmp_path, url, bus):
    (tmp_path / "nova.conf").write_text(f"[DEFAULT]\ntransport_url = {url}\n")
    assert view_of(Process(os.getpid(), ["nova-compute", f"--config-file={tmp_path}/nova.conf"])).message_bus == bus
