"""Seeded damage to every format that we decode: each decoder gives a sound result or its own refusal, nothing else.

`FUZZ_ROUNDS=100000 pytest tests/faults/test_fuzz_decoders.py` goes further.
"""

import gzip
import io
import os
from random import Random
from unittest.mock import Mock

import msgspec
import pytest
import zstandard

from rollcall.agent.core import memory
from rollcall.backup import read_backup
from rollcall.common.net.link import Link, frame
from rollcall.database.mysql.statements import read_dump
from rollcall.gateway.core.checks import check_report
from rollcall.model import blocks
from rollcall.model.errors import BadInput
from rollcall.model.protocol import agent, gateway
from rollcall.replica.api.parts import check_part
from rollcall.replica.formats import snapshot
from rollcall.replica.log import revoked
from rollcall.replica.log.core import messages
from rollcall.replica.log.core.disk import Read
from rollcall.replica.log.wire import Paced
from tests.faults import hostile
from tests.faults.test_fuzz_ledger import answers
from tests.ledger.desk import Desk, host_row, merged, rows, vm
from tests.log import test_storage as disks
from tests.log.fakes import FakeFolder
from tests.openstack import test_dump as dumps

ROUNDS = int(os.environ.get("FUZZ_ROUNDS", 2000))
BINARY = [b"\0", b"\xff", b"\xff" * 4, b"\x7f\xff\xff\xff", b"\xc1", b"\xdd\xff\xff\xff\xff", b"\x91" * 2000, b"\x90"]
TEXT = [
    *(bytes([byte]) for byte in b"\0\n\r\t,;\"'\\`()\x1e\x1f\xff "),
    b"\xef\xbb\xbf",
    b"\xff\xfe",
    b"NULL",
    b"9" * 40,
]
SAMPLE = merged(rows(hosts=[host_row("hv")], subnets=[{"subnet": "s", "cidr": "10.0.0.0/24"}]), vm("v", "hv", ip="::1"))


def mutate(random, data, tokens=BINARY):
    data = bytearray(data)
    for _ in range(random.choice([1, 1, 1, 2, 5])):
        at, other = random.randrange(len(data) + 1), random.randrange(len(data) + 1)
        span = slice(at, at + random.choice([0, 1, 1, 1, 4, 30]))
        flipped = bytes(byte ^ 1 << random.randrange(8) for byte in data[span])
        data[span] = random.choice([flipped, flipped, b"", random.choice(tokens), data[other : other + 20]])
    return bytes(data[: random.randrange(len(data) + 1)] if random.random() < 0.1 else data)


def outcomes(attempt, share=1.0):
    """What `attempt(random)` returned over all seeds, or "refused". Both must occur, or the test proves little."""
    seen = set()
    for seed in range(int(ROUNDS * share)):
        try:
            seen.add(attempt(Random(seed)))
        except BadInput:
            seen.add("refused")
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    return seen


def damaged_block(random):
    """Most damage goes under the compression, where it gets past zstd."""
    block = blocks.build(SAMPLE)
    table = random.choice(list(block.tables))
    return random.choice(
        [
            lambda: mutate(random, blocks.pack(block)),
            lambda: blocks.FORMAT + zstandard.compress(mutate(random, msgspec.msgpack.encode(block))),
            lambda: blocks.pack(blocks.Block(mutate(random, block.pool, TEXT), block.tables)),
            lambda: blocks.pack(blocks.Block(block.pool, block.tables | {table: mutate(random, block.tables[table])})),
        ]
    )()


def test_a_damaged_block_is_refused_by_the_gateway_or_taken_by_the_ledger():
    def attempt(random):
        block, desk = damaged_block(random), Desk()
        list(check_report(agent.Report(1, 1, b"", b"", added=[block]), "hv"))
        desk.connect("hv")
        desk.say("hv", agent.Report(desk.source("hv").session, 1, b"", b"1", added=[block]))
        desk.world.judge()
        held = desk.world.claims.rows_of(desk.source("hv"))
        assert all(held[table] == listed for table, listed in blocks.decode([block]).items())
        return "taken"

    assert outcomes(attempt) == {"taken", "refused"}


def test_a_damaged_part_of_a_backup_is_refused_by_the_api_or_taken_by_the_ledger():
    def attempt(random):
        block, desk = damaged_block(random), Desk()
        check_part(block)
        desk.world.backup.add(0, block)
        desk.world.backup.finish()
        desk.world.judge()
        for table, listed in blocks.decode([block]).items():
            assert all(each in desk.world.backup.find(table, each[:2]) for each in listed)
        return "taken"

    assert outcomes(attempt) == {"taken", "refused"}


def test_a_small_block_cannot_stand_for_gigabytes():
    block = blocks.pack(blocks.build({"links": [("hv", "x" * 60_000, "")] * 1000}))
    assert len(block) < 1000 and list(check_report(agent.Report(1, 1, b"", b"", added=[block]), "hv"))
    with pytest.raises(BadInput, match="characters at most"):
        list(check_report(agent.Report(1, 1, b"", b"", added=[block] * 100), "hv"))


REPORT = agent.Report(1, 1, b"", b"d", 0, [b"block"], outcomes=[agent.Outcome("c", True)], legacy=["nova"])
APPEND = messages.Append(1, 1, 1, disks.records(1, 2), 3)
ORDER = agent.Order("id", "create", "v", SAMPLE, hostile.sign(hostile.Generation(1, "s", 0), hostile.KEY))


@pytest.mark.parametrize(
    ("kinds", "sent"),
    [
        (agent.FromAgent, [agent.Hello("h", "b", 1, 2, 3), REPORT, agent.Pong(1.5)]),
        (agent.ToAgent, [agent.Command(1, 1, 1, agent.Position(1, b"n"), ORDER), agent.Reset("why")]),
        (gateway.FromGateway, [gateway.Batch("g", 1, [gateway.Said(1, REPORT), gateway.Answered(2, [1])])]),
        (messages.Envelope, [messages.Envelope("c", 3, 0, 1, messages.Standing.CURRENT, 1, 1, 1, APPEND)]),
    ],
    ids=["from agent", "to agent", "from gateway", "between logs"],
)
def test_a_damaged_stream_closes_its_link_however_it_is_split(kinds, sent):
    def receive(pieces):
        kind_of_link = Paced if kinds is messages.Envelope else Link
        heard, link = [], kind_of_link(kinds, 4096, lambda _, message: heard.append(msgspec.msgpack.encode(message)))
        link.connection_made(Mock())
        for piece in pieces:
            link.data_received(piece)
        return heard, link.error

    def attempt(random):
        data = mutate(random, b"".join(map(frame, sent)))
        at = random.randrange(len(data) + 1)
        heard, error = receive([data])
        assert receive([data[:at], data[at:]]) == (heard, error)
        return "refused" if error else "taken"

    assert outcomes(attempt) == {"taken", "refused"}


def test_a_damaged_log_never_yields_a_wrong_entry_and_never_loses_one_silently():
    sound = FakeFolder()
    disks.fill(sound)
    files = {name: sound.read(name, 0, sound.size(name)) for name in sound.names()}

    def attempt(random):
        folder, spoiled = FakeFolder(), random.choice(list(files))
        for name, data in files.items():
            folder.write(name, 0, [mutate(random, data) if name == spoiled else data])
        storage, stored = disks.reopen(folder)
        if folder.times_set_aside:
            assert stored.state.empty and not stored.entries
            return "set aside"
        assert len(stored.entries) == 30
        assert disks.perform(storage, Read(1, 30)) == disks.records(1, 30)
        return "whole"

    assert outcomes(attempt) == {"set aside", "whole"}


def test_a_damaged_agent_state_is_the_same_memory_or_none():
    kept = memory.Memory(9, "store", agent.Position(5000, b"nonce"), 3)
    assert outcomes(lambda random: memory.decode(mutate(random, memory.encode(7, kept)))) == {(7, kept), None}


def test_a_damaged_list_of_revoked_serials_is_read_and_mended(tmp_path):
    revoked.add(tmp_path, ["ab12", "cd34"])
    sound = (tmp_path / "revoked").read_bytes()

    def attempt(random):
        (tmp_path / "revoked").write_bytes(mutate(random, sound, TEXT))
        revoked.add(tmp_path, ["ef56"])
        return "ef56" in revoked.read(tmp_path)

    assert outcomes(attempt, 0.05) == {True}


def test_a_damaged_snapshot_is_never_taken_for_another_ledger():
    desk, file = Desk(SAMPLE), io.BytesIO()
    desk.join("hv0", vm("a", "hv0", ip="10.0.0.1", subnet="a"))
    snapshot.write(desk.world, file)

    def contents(world):
        snapshot.write(world, again := io.BytesIO())
        return again.getvalue()

    def attempt(random):
        try:
            world = snapshot.read(io.BytesIO(mutate(random, file.getvalue())))
        except ValueError:
            return "refused"
        assert contents(world) == file.getvalue()
        return "taken"

    assert answers(snapshot.read(io.BytesIO(file.getvalue()))) == answers(desk.world)
    assert "refused" in outcomes(attempt)


TABLES = {
    "hosts.csv": b"host,kind,rack,vcpus,ram_mb\nhv,hypervisor,r1,8,1024\nsw,switch,r1,,\n",
    "subnets.csv": b'subnet,network,cidr,racks,registrar\r\ns,n,10.0.0.0/24,"r1 r2",sw\r\n',
    "vms.csv": b'vm,host,name,project,vcpus,ram_mb,power,labels\nv,hv,"a, ""b""\nc",p,2,512,running,x\nw,hv,,,1,1,,\n',
    "ips.csv": b"\xef\xbb\xbfsubnet;ip;port;host;shared\ns;10.0.0.2;p;;false\ns;FD00::0:1;NULL;;t\n",
    "epoch.txt": b"7\n",
}


def test_a_damaged_backup_is_refused_or_gives_sound_blocks(tmp_path):
    def attempt(random):
        spoiled = random.choice(list(TABLES))
        for name, data in TABLES.items():
            (tmp_path / name).write_bytes(mutate(random, data, TEXT) if name == spoiled else data)
        backup = read_backup([tmp_path])
        try:
            counted = sum(blocks.check(blocks.unpack(block)).rows for block in backup.blocks)
            assert counted == sum(backup.rows.values())
            for block in backup.blocks:
                check_part(block)
        except BadInput as error:
            raise AssertionError("the reader let through what the store refuses") from error
        return "taken"

    assert outcomes(attempt, 0.15) == {"taken", "refused"}


def test_a_damaged_dump_is_refused_or_gives_whole_rows(tmp_path):
    inserts = "INSERT INTO `t` VALUES (1,_binary 'x\\'),(','a'),\n(2,0xAB,NULL);\n"
    inserts += "INSERT INTO `t` (`name`, `id`) VALUES ('b',3);\n"
    sound, path = dumps.whole(inserts).encode(), tmp_path / "dump.sql"

    def attempt(random):
        packed = random.random() < 0.2
        path.write_bytes(mutate(random, gzip.compress(sound, mtime=0)) if packed else mutate(random, sound, TEXT))
        found = [row for batch in read_dump(path, dumps.WANTED) for row in batch.rows]
        assert all(len(row) == 3 and all(isinstance(field, str) for field in row) for row in found)
        return "taken"

    assert outcomes(attempt) == {"taken", "refused"}
