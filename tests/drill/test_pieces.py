import asyncio
import json

import pytest
from msgspec.structs import replace

from rollcall.drill import events
from rollcall.drill.board import Field
from rollcall.drill.files import MachineFiles
from rollcall.drill.machine import Machine, Subnets, effect
from rollcall.drill.partition import Partitions
from rollcall.drill.reach import Reach
from rollcall.drill.recorder import rows_resent
from rollcall.drill.resident import FaultyRoute, SimulatedHost
from rollcall.drill.sizing import share_processes
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.machine import Blind, Change
from rollcall.model.protocol.agent import Position, Report, Saved, Welcome

PLAIN, BOUND = ("plain", "n", "10.0.0.0/24", "", "", ""), ("bound", "n", "10.1.0.0/24", "", "sw", "")
SUBNETS = Subnets([PLAIN, BOUND])
VM = ("vm", "hv", "web", "shop", "1", "512", "running", "")
HOSTS = [(host, "hypervisor", rack, "1", "1", "") for host, rack in ("a1", "b1", "c2")]


def ip(subnet, host="hv"):
    return (subnet, "10.0.0.5", "port", host, "false", "")


def script(*lines):
    return events.parse([json.dumps(line).encode() for line in lines], HOSTS, 3)


def test_a_subnet_is_seen_by_its_registrar_or_else_by_whoever_holds_an_address():
    assert Machine("sw", {}, SUBNETS).whole() == {"subnets": [BOUND]}
    machine = Machine("hv", {}, SUBNETS)
    assert machine.apply(effect("create", {"ips": [ip("plain"), ip("bound")]})).added["subnets"] == [PLAIN]
    assert machine.whole()["subnets"] == [PLAIN]
    assert machine.apply(Change(removed={"ips": [ip("plain")]})).removed == {"ips": [ip("plain")], "subnets": [PLAIN]}


def test_a_machine_obeys_without_judging():
    machine = Machine("hv", {"vms": [VM]}, SUBNETS)
    machine.apply(effect("stop", {"vms": [VM]}))
    (stopped,) = machine.whole()["vms"]
    assert stopped[6] == "stopped"
    assert machine.apply(effect("delete", {"vms": [stopped]})) == Change(removed={"vms": [stopped]}, why="deleted")
    assert machine.whole() == {}


def test_a_first_scan_has_the_past_and_a_torn_write_harms_no_other(tmp_path):
    files, numbers = MachineFiles(tmp_path, 0), [0.0] * len(Field)
    files.create({"vms": [VM]})
    with files.journal.open("ab") as journal:
        journal.write(b'\n{"removed":{"vm')
    files.append(left := Change(removed={"vms": [VM]}, why="migrated"))
    host = SimulatedHost("hv", files, SUBNETS, numbers)
    assert (scan := host.scan()).whole == {} and [replace(each, age_s=0) for each in scan.changes] == [left]
    assert not host.stale()
    host.act("create", {"vms": [VM]})
    assert host.stale() and host.scan().whole is None
    numbers[Field.BLIND] = 1
    with pytest.raises(Blind):
        host.scan()
    numbers[Field.BLIND] = 0
    assert host.scan().whole == {"vms": [VM]}


def test_a_route_holds_and_delays_in_order():
    async def play():
        numbers, got = [0.0] * len(Field), []
        route = FaultyRoute(numbers)
        numbers[Field.CUT], numbers[Field.SLOW] = 1, 1000
        dial = asyncio.create_task(route.dialling())
        route.outbound(lambda: got.append("out 1"))
        route.inbound(lambda: got.append("in"))
        await asyncio.sleep(0.01)
        assert not got and not dial.done()
        numbers[Field.CUT] = 0
        route.wake()
        await dial
        assert got == ["in"]
        numbers[Field.SLOW] = 0
        route.outbound(lambda: got.append("out 2"))
        assert got == ["in", "out 1", "out 2"]

    asyncio.run(play())


def test_a_partition_holds_bytes_and_closes_until_healed():
    async def answer(reader, writer):
        writer.write(await reader.readline())
        writer.close()

    async def play():
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            partitions = Partitions()
            address = await partitions.proxy(0, 1, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            reader, writer = await asyncio.open_connection(*address.split(":"))
            partitions.cut(1)
            writer.write(b"hello\n")
            everything = asyncio.create_task(reader.read())
            assert not (await asyncio.wait([everything], timeout=0.2))[0]
            partitions.heal(1)
            assert await everything == b"hello\n"
            writer.close()
            partitions.close()

    asyncio.run(play())


def test_rows_count_as_resent_only_if_they_were_saved():
    def report(session):
        return Report(session, 1, b"", b"digest", added=blocks.encode({"vms": [VM], "subnets": [PLAIN]}))

    def welcome(digest):
        return Welcome(1, 2, None, 1, b"", Position(), digest)

    assert rows_resent([report(1), welcome(b""), report(2), Saved(2, 1)]) == 0
    assert rows_resent([report(1), Saved(1, 1), welcome(b""), report(2)]) == 2
    assert rows_resent([report(1), welcome(b"digest"), report(2)]) == 2


def test_reach_follows_overlapping_faults():
    faults = script(
        {"at": 0, "fault": "cut", "rack": "1"},
        {"at": 1, "fault": "blind", "hosts": ["a", "only-in-the-backup"]},
        {"at": 2, "fault": "heal", "rack": "1"},
        {"at": 3, "fault": "pause_agent", "hosts": ["c"], "seconds": 1},
        {"at": 3, "fault": "slow", "hosts": ["b"], "seconds": 60},
    ).agent_faults
    reach = Reach("abc", faults)
    assert ["".join(sorted(reach.at(second))) for second in range(5)] == ["c", "c", "bc", "b", "bc"]


def test_only_agents_with_the_same_fate_share_a_process():
    faults = script({"at": 1, "fault": "kill_agent", "rack": "1"}, {"at": 2, "fault": "cut", "hosts": ["a"]})
    assert share_processes("abc", faults.agent_faults, 10) == [[0, 1], [2]]
    assert share_processes("abc", faults.agent_faults, 1) == [[0], [1], [2]]


@pytest.mark.parametrize(
    "line",
    [
        {"at": -1, "fault": "cut"},
        {"at": 1, "fault": "flood"},
        {"at": 1, "fault": "zombie"},
        {"at": 1, "read": {"vm": "v"}},
        {"at": 1, "id": "q", "read": {"ip": "10.0.0.1"}},
        {"at": 1, "host": "a", "add": {"vms": [{"vm": "v", "host": "b"}]}},
        {"at": 1},
    ],
)
def test_a_bad_event_is_refused_with_its_line(line):
    with pytest.raises(BadInput, match="line 2"):
        script({"at": 0, "fault": "heal"}, line)
