"""Filters, templates and targets that could pass for safer than they are."""

import contextlib
import json

import pytest

from rollcall.agent.machines import settings
from rollcall.agent.machines.hypervisor.filters import Filters
from rollcall.agent.machines.hypervisor.template import read_template
from rollcall.agent.machines.storage import tgt
from rollcall.model.machine import ActionFailed, Blind
from rollcall.model.tables import make_row
from rollcall.replica.facts.fleet.topology import unsure_of
from tests.machines.test_reach import rule


@pytest.mark.parametrize("accepted", ["arp", "ip"])
def test_a_filter_counts_only_if_no_other_accepts_the_traffic_first(accepted):
    definitions = {
        "site": "<filterref filter='first'/><filterref filter='check'/>",
        "first": f"<rule action='accept' direction='out' priority='100'><{accepted}/></rule>",
        "check": rule("drop", "<ip match='no' srcipaddr='$IP'/>"),
    }
    filters = Filters(lambda name: f"<filter>{definitions[name]}</filter>")
    assert filters.checks_addresses("site") == (accepted == "arp")


def accept(match, priority=500):
    return f"<rule action='accept' direction='inout' priority='{priority}'>{match}</rule>"


@pytest.mark.parametrize(("ip", "own", "chain"), [("ip", "$IP", "ipv4"), ("ipv6", "$IPV6", "ipv6")])
@pytest.mark.parametrize(
    ("place", "rules", "stops_others"),
    [
        ("", accept("<{ip}/>"), True),
        ("", accept("<{ip}/>", -900), False),
        ("", accept("<tcp/>", -900), True),  # That is for iptables, which comes after all of ebtables.
        ("chain='mac'", rule("return", "<mac srcmacaddr='$MAC'/>") + rule("drop"), True),
        ("chain='mac'", accept("<mac srcmacaddr='$MAC'/>"), False),
        ("chain='{chain}'", accept("<{ip}/>"), True),
        ("chain='{chain}' priority='-720'", accept("<{ip}/>"), False),
        ("chain='{chain}-ip'", "<rule action='return' priority='100'><{ip} protocol='udp'/></rule>", False),
        ("chain='arp' priority='-720'", accept(""), True),
    ],
)
def test_included_filters_apply_in_libvirts_order(ip, own, chain, place, rules, stops_others):
    check = rule("return", "<{ip} srcipaddr='{own}'/>") + rule("drop")
    definitions = {
        "site": "<filter><filterref filter='check'/><filterref filter='other'/></filter>",
        "check": f"<filter chain='{chain}-ip' priority='-710'>{check}</filter>",
        "other": f"<filter {place}>{rules}</filter>",
    }
    filters = Filters(lambda name: definitions[name].format(ip=ip, own=own, chain=chain))
    assert (filters.checks_addresses if ip == "ip" else filters.checks_ipv6)("site") == stops_others


@pytest.mark.parametrize(
    ("arguments", "is_refused"),
    [
        ("-drive file=rbd:pool/data,if=virtio", True),
        ("-drive file=/srv/vars,if=pflash", True),
        ("-drive file=/srv/data,readonly=on,readonly=off", True),
        ("-pflash /srv/vars", True),
        ("-hdb /srv/data", True),
        ("-fda /srv/data", True),
        ('-blockdev {"driver":"file","filename":"/srv/data"}', True),
        ("-virtfs local,path=/srv,mount_tag=srv", True),
        ("-object memory-backend-file,mem-path=/srv/pmem,share=on", True),
        ("-device vhost-user-blk-pci,chardev=c", True),
        ("-readconfig /srv/more.cfg", True),
        ("-drive file=/srv/tools,readonly=on", False),
        ("-drive file=/srv/tools,media=cdrom", False),
        ('-blockdev {"driver":"file","filename":"/srv/tools","read-only":true}', False),
        ("-cdrom /srv/tools -fw_cfg name=opt/config,file=/srv/config -cpu host -no-hpet", False),
    ],
)
def test_a_template_with_a_writable_drive_among_qemus_arguments_is_refused(tmp_path, arguments, is_refused):
    words = "".join(f"<arg value='{word}'/>" for word in arguments.split())
    xml = f"<domain><commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>{words}</commandline></domain>"
    (tmp_path / "site.xml").write_text(xml)
    with pytest.raises(ActionFailed, match="would share") if is_refused else contextlib.nullcontext():
        read_template(str(tmp_path), "site")


@pytest.mark.parametrize(
    ("when", "exports"), [("never", "aa bb"), ("while the agent runs", "aa ab ba bb"), ("before it starts", "a? b?")]
)
def test_volumes_that_swap_names_keep_their_own_clients(tmp_path, monkeypatch, when, exports):
    """tgtd keeps each device open, and shows the path under which it opened it. Here its memory cannot be read."""
    devices = [str(tmp_path / f"dm-{n}") for n in range(2)]
    shown = "".join(
        f"Target {n}: {name}\n  LUN: 1\n  Backing store path: {tmp_path / name}\n    ACL information:\n  10.0.0.{n}\n"
        for n, name in enumerate("ab")
    )
    described = settings.Tgt(devices=str(tmp_path), prefix="", clients={"10.0.0.0": "a", "10.0.0.1": "b"})
    old, new = (tgt.Targets("?", described) for _ in range(2))
    monkeypatch.setattr(tgt.Targets, "_sizes", lambda _: dict.fromkeys("ab", 1 << 30))
    monkeypatch.setattr(tgt.Targets, "_admin", lambda *_: shown)
    monkeypatch.setattr(tgt, "_opened_by_tgtd", lambda: set(devices))

    def read(source, names, started_at):
        monkeypatch.setattr(tgt, "_tgtd_started_at", lambda: started_at)
        for name, device in zip(names, devices, strict=True):
            (tmp_path / name).unlink(missing_ok=True)
            (tmp_path / name).symlink_to(device)
        return sorted(row[0] + row[2] for row in source.read().tables["exports"])

    assert read(old, "ab", float("inf")) == ["aa", "bb"]
    assert read(new if when == "before it starts" else old, "ab" if when == "never" else "ba", 0) == exports.split()


@pytest.mark.parametrize("name", ["unsure", "omits", "unseen"])
@pytest.mark.parametrize("table", ["hosts", "vms"])
def test_a_doubt_that_nothing_would_heed_makes_its_agent_blind(machine, table, name):
    def scan(word):
        row = {"vm": "web"} if table == "vms" else {}
        return machine({"type": "exec", "command": ["echo", json.dumps({table: [row | {name: word}]})]}).scan()

    assert scan("volumes").whole and scan(False).whole
    for word in (True, "volumes,ports"):
        with pytest.raises(Blind, match=name):
            scan(word)


def test_from_an_older_agent_it_doubts_everything():
    assert {"vms", "ips", "volumes"} <= set(unsure_of(make_row("hosts", {"host": "a", "unsure": "VMs"})))
