"""Filters, templates and targets that pass for safer than they are."""

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.template import read_template
from rollcall.agent.machines.storage import tgt
from rollcall.model.machine import ActionFailed
from tests.machines.test_reach import rule
from tests.open_bugs import bug


@pytest.mark.parametrize("accepted", ["arp", bug("ip", "filter-that-stops-nothing")])
def test_a_filter_counts_only_if_no_other_accepts_the_traffic_first(accepted):
    definitions = {
        "site": "<filterref filter='first'/><filterref filter='check'/>",
        "first": f"<rule action='accept' direction='out' priority='100'><{accepted}/></rule>",
        "check": rule("drop", "<ip match='no' srcipaddr='$IP'/>"),
    }
    filters = Filters(lambda name: f"<filter>{definitions[name]}</filter>")
    assert filters.checks_addresses("site") == (accepted == "arp")


SHARED = {
    "disk": "<devices><disk type='file'><source file='/srv/data'/></disk></devices>",
    "argument": "<q:commandline><q:arg value='-drive'/><q:arg value='file=rbd:pool/data,if=virtio'/></q:commandline>",
}


@pytest.mark.parametrize("form", ["disk", bug("argument", "template-shares-storage", pytest.fail.Exception)])
def test_a_template_with_a_writable_drive_is_refused(tmp_path, form):
    xml = f"<domain xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>{SHARED[form]}</domain>"
    (tmp_path / "site.xml").write_text(xml)
    with pytest.raises(ActionFailed):
        read_template(str(tmp_path), "site")


@pytest.mark.parametrize("names", ["ab", bug("ba", "renamed-volume-loses-its-export")])
def test_volumes_that_swap_names_keep_their_own_clients(tmp_path, monkeypatch, names):
    """tgtd keeps each device open, and shows the path under which it opened it."""
    devices = [str(tmp_path / f"dm-{n}") for n in range(2)]
    targets = [
        tgt.Target(n, v, logins=[(f"10.0.0.{n + 1}", "")], paths=[str(tmp_path / v)]) for n, v in enumerate("ab")
    ]
    source = tgt.Targets("st", settings.Tgt(devices=str(tmp_path), prefix=""))
    monkeypatch.setattr(source, "_sizes", lambda: dict.fromkeys("ab", 1 << 30))
    monkeypatch.setattr(source, "_targets", lambda: targets)
    monkeypatch.setattr(tgt, "_opened_by_tgtd", lambda: set(devices))

    def clients_of_the_first_device(names):
        for name, device in zip(names, devices, strict=True):
            (tmp_path / name).unlink(missing_ok=True)
            (tmp_path / name).symlink_to(device)
        return [client for volume, _, client, *_ in source.read().tables["exports"] if volume == names[0]]

    (client,) = clients_of_the_first_device("ab")
    assert client in clients_of_the_first_device(names)
