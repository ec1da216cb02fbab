import json
import subprocess
import sys
import time

import psutil
import pytest

from rollcall.agent.machines import programs
from rollcall.model.errors import BadInput
from rollcall.model.machine import ActionFailed, Blind
from tests.machines.samples import causes, create_order, one


def shell(script, **more):
    return {"type": "exec", "command": ["sh", "-c", script]} | more


def printing(document):
    return {"type": "exec", "command": ["printf", "%s", json.dumps(document)]}


def test_rows_are_made_canonical_and_named_for_the_host(machine):
    document = {
        "hosts": [{"rack": "from-script", "vcpus": 8, "ram_mb": 100, "serial": "x1"}],
        "vms": [{"vm": "a", "vcpus": 2, "power": "Running", "project": None, "tier": "gold"}],
        "ips": [{"subnet": "s", "ip": "2001:DB8:0::1", "shared": True, "host": "h1"}],
        "changes": [{"remove": {"vms": [{"vm": "b"}]}, "why": "migrated"}],
        "legacy": ["old-agent"],
        "lost_events": True,
    }
    scan = machine(printing(document), rack="r1", vcpus=0).scan()
    assert one(scan.whole, "hosts", host="h1", kind="hypervisor", rack="r1", vcpus="0", ram_mb="100", serial="x1")
    assert one(scan.whole, "vms", host="h1", vcpus="2", power="running", project="", tier="gold")
    assert one(scan.whole, "ips", ip="2001:db8::1", shared="true")
    assert (causes(scan, "vms"), scan.legacy, scan.lost_events) == ({"b": "migrated"}, ["old-agent"], True)


def test_a_file_saved_on_windows_reads_the_same(machine, tmp_path):
    text = '{\n"vms": [{"vm": "é"}]\n}\n'
    (tmp_path / "plain").write_text(text, "utf-8")
    (tmp_path / "windows").write_text(text, "utf-8-sig", newline="\r\n")
    plain, windows = (machine(shell(f"cat {tmp_path / name}")).scan() for name in ("plain", "windows"))
    assert plain == windows


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ("true", "truncated"),
        ("""echo '{"vms": [{"vm": "a"}'""", "truncated"),
        ("echo {}; echo no database >&2; exit 1", "status 1: no database"),
        ("""echo '{"vm": []}'""", "unknown field `vm`"),
        ("""echo '{"vms": null}'""", "array"),
        ("""echo '{"vms": [{"name": "a"}]}'""", "needs vm"),
        ("""echo '{"vms": [{"vm": "a", "host": "h2"}]}'""", "this agent is 'h1'"),
        ("""echo '{"ips": [{"subnet": "s", "ip": "10.0.0.256"}]}'""", "not an IP address"),
        ("""echo '{"changes": [{"add": {"vm": []}}]}'""", "no table 'vm'"),
        (r"printf '\377\376{\0}\0'", "utf-8"),
        ("yes", "printed more than"),
    ],
)
def test_anything_but_a_whole_answer_is_blind(machine, monkeypatch, script, message):
    monkeypatch.setattr(programs, "MAX_OUTPUT_BYTES", 1 << 20)
    with pytest.raises(Blind, match=message):
        machine(printing({"vms": [{"vm": "seen by another source"}]}), shell(script, timeout_s=60)).scan()


def test_a_hung_script_is_ended_with_its_children(machine, tmp_path):
    with pytest.raises(Blind, match="did not finish within 2 s"):
        machine(shell(f"sleep 600 & echo $! >{tmp_path}/pid; wait", timeout_s=2)).scan()
    pid = int((tmp_path / "pid").read_text())
    deadline = time.monotonic() + 30
    while any(p.pid == pid and p.info["cmdline"] for p in psutil.process_iter(["cmdline"])):
        assert time.monotonic() < deadline


def test_the_acting_script_gets_the_rows(machine, tmp_path):
    actuator = machine(shell("echo {}", act=["sh", "-c", f"cat >{tmp_path}/order"]))
    actuator.act("create", create_order("h1", "$(reboot)", "10.0.0.5"))
    order = json.loads((tmp_path / "order").read_text())
    assert (order["action"], order["host"], order["rows"]["vms"][0]["vm"]) == ("create", "h1", "$(reboot)")


def test_the_limit_for_a_scan_does_not_cut_an_action_short(machine, tmp_path):
    actuator = machine(shell("echo {}", act=["sh", "-c", f"sleep 0.3; touch {tmp_path}/done"], timeout_s=0.05))
    actuator.act("create", create_order("h1", "a", "10.0.0.5"))
    assert (tmp_path / "done").exists()


@pytest.mark.parametrize(
    ("act", "is_certain"),
    [(None, True), (["/no/such/script"], True), (["sh", "-c", "exit 3"], True), (["sh", "-c", "exit 127"], False)],
)
def test_only_a_sure_refusal_says_that_nothing_changed(machine, act, is_certain):
    with pytest.raises((ActionFailed, programs.ProgramFailed)) as raised:
        machine(shell("echo {}", act=act)).act("create", create_order("h1", "a", "10.0.0.5"))
    assert isinstance(raised.value, ActionFailed) == is_certain


def test_a_scan_is_due_at_first_and_then_after_the_poll_interval(machine):
    collector = machine(printing({}), poll_s=3600)
    assert collector.stale()
    collector.scan()
    assert not collector.stale()


def test_the_registrars_row_of_a_subnet_prevails(machine):
    subnet = {"subnet": "s", "cidr": "10.0.0.0/24"}
    sources = printing({"subnets": [subnet | {"registrar": "h1"}]}), printing({"subnets": [subnet]})
    assert one(machine(*sources).scan().whole, "subnets")["registrar"] == "h1"


@pytest.mark.parametrize(
    ("sources", "message"),
    [
        ([], "sources"),
        ([{"type": "xen"}], "xen"),
        ([{"type": "libvirt", "url": "x"}], "url"),
        ([{"type": "dnsmasq", "directory": "relative"}], "directory"),
    ],
)
def test_a_bad_configuration_is_refused_by_name(machine, sources, message):
    with pytest.raises(BadInput, match=message):
        machine(*sources)


def test_an_exec_agent_loads_no_heavy_library():
    program = """
import sys
from rollcall.common.config import AgentConfig
from rollcall.agent.machines import open_machine
sources = [{"type": "exec", "command": ["echo", "{}"]}]
open_machine(AgentConfig(host="h", gateways=[], machine={"kind": "switch", "sources": sources}))
print(sorted({"numpy", "libvirt", "pyarrow"} & sys.modules.keys()))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "[]\n"


def test_a_program_of_an_action_ends_as_any_other():
    with programs.acting_on("h-output"):
        assert programs.run(["cat"], 60, b"x" * 300_000) == b"x" * 300_000
        with pytest.raises(programs.ProgramFailed, match="status 7: no room"):
            programs.run(["sh", "-c", "echo no room >&2; exit 7"], 60)
        with pytest.raises(programs.ProgramFailed, match="killed by signal 9"):
            programs.run(["sh", "-c", "sleep 600 & kill -9 $$"], 60)


def test_a_table_that_had_rows_may_not_be_left_out_even_after_a_restart(machine, tmp_path):
    def agent():
        return machine(shell(f"cat {tmp_path / 'out'}"))

    (out := tmp_path / "out").write_text('{"vms": [{"vm": "a"}], "ports": []}')
    (first := agent()).scan()
    out.write_text("{}")
    for each in (first, first, agent()):
        with pytest.raises(Blind, match="leaves out vms"):
            each.scan()
    out.write_text('{"vms": []}')
    assert "vms" not in first.scan().whole


@pytest.mark.parametrize("kind", [{}, {"multiattach": None}, {"multiattach": " "}, {"multiattach": False}])
def test_a_blank_kind_is_no_word_that_a_volume_is_single_attach(machine, kind):
    volume = one(machine(printing({"volumes": [{"volume": "v", "unseen": "project"} | kind]})).scan().whole, "volumes")
    assert volume["unseen"] == ("project" if kind.get("multiattach") is False else "multiattach project")


def test_a_departure_that_is_listed_for_ever_is_not_held_for_ever(machine, tmp_path):
    left = {"vms": [], "changes": [{"remove": {"vms": [{"vm": "b"}]}, "why": "migrated"}]}
    host = machine(shell(f"cat {tmp_path / 'out'}"))

    def told(document):
        (tmp_path / "out").write_text(json.dumps(document))
        scan = host.scan()
        return ["new"] * len(scan.changes) + ["held"] * len(scan.maybe_left)

    assert [told(left) for _ in range(7)] == [["new"], ["held"], ["held"], [], [], [], []]
    told(left | {"vms": [{"vm": "b"}]})
    assert told(left) == ["new"]  # It was here, so this one is new.


@pytest.mark.parametrize(
    ("kind", "setting", "gap_s"),
    [("hypervisor", {}, 300), ("hypervisor", {"gap_s": 0}, 0), ("switch", {}, 0), ("switch", {"gap_s": 7}, 7)],
)
def test_a_script_on_a_hypervisor_has_a_gap_unless_it_is_configured(machine, kind, setting, gap_s):
    scan = machine(printing({}) | setting, kind=kind).scan()
    assert (scan.gap_s, scan.recalls_s, scan.gap_is_assumed) == (gap_s, 0, gap_s == 300)


@pytest.mark.parametrize("gap_s", [-1, 10**6, "soon"])
def test_a_gap_that_is_no_time_is_refused(machine, gap_s):
    with pytest.raises(BadInput, match="gap_s"):
        machine(printing({}) | {"gap_s": gap_s})


@pytest.mark.parametrize(("journal_s", "recalls_s"), [(100, 100), (900, 300)])
def test_a_script_can_say_how_far_back_its_changes_go(machine, journal_s, recalls_s):
    left = {"remove": {"vms": [{"vm": "b"}]}, "age_s": 12}
    scan = machine(printing({"journal_s": journal_s, "changes": [left]})).scan()
    assert (scan.recalls_s, scan.changes[0].age_s) == (recalls_s, 12)


@pytest.mark.parametrize(("document", "is_lost"), [({}, True), ({"journal_s": 300}, False)])
def test_a_poll_that_comes_long_after_it_was_due_has_lost_events(machine, monkeypatch, document, is_lost):
    host, clock = machine(printing(document)), time.monotonic
    assert not host.scan().lost_events
    monkeypatch.setattr(time, "monotonic", lambda: clock() + 3600)
    assert host.scan().lost_events == is_lost


@pytest.mark.parametrize("no", [False, "false"])
@pytest.mark.parametrize("mark", ["leftover", "unstarted", "witness", "needs_witness", "unsure", "omits"])
def test_a_mark_that_is_false_is_no_mark(machine, mark, no):
    def tables(**more):
        document = {"vms": [{"vm": "a", "power": "running"} | more], "hosts": [more]}
        return machine(printing(document)).scan().whole

    assert tables(**{mark: no}) == tables()


def test_a_script_prints_its_queue_as_act_got_it(machine, tmp_path):
    (queue := tmp_path / "queue").touch()
    source = shell(f'echo "{{\\"queued\\": [$(cat {queue})]}}"', act=["tee", str(queue)])
    found = machine(source)
    assert found.scan().queued == []
    found.act("create", rows := create_order("h1", "web", "10.0.0.5"))
    assert found.scan().queued == [("create", rows)]


@pytest.mark.parametrize(("more", "queued"), [({"queued": []}, []), ({}, None)])
def test_a_machine_knows_its_queue_only_if_each_script_does(machine, more, queued):
    """One that has no `act` now may have had one under an earlier agent."""
    assert machine(printing({"queued": []}) | {"act": ["true"]}, printing(more)).scan().queued == queued


@pytest.mark.parametrize("order", [{"action": "create", "rows": {}}, {"action": "stop", "rows": {"vms": []}}, {}, "x"])
def test_a_queue_that_cannot_be_read_makes_it_blind(machine, order):
    with pytest.raises(Blind, match="queued"):
        machine(printing({"queued": [order]})).scan()
