"""Files that each release wrote, and that every later version must open with the same meaning."""

import csv
import io
import shutil
import subprocess
import sys
from collections import deque
from pathlib import Path

import pytest

from rollcall.agent.core.memory import Memory
from rollcall.agent.memory import StateFile
from rollcall.client import Client
from rollcall.export import unpack
from rollcall.model.protocol import gateway, log
from rollcall.model.protocol.agent import Position
from rollcall.model.requests import Ref
from rollcall.replica.control.follow import follow
from rollcall.replica.facts import entries
from rollcall.replica.facts.fleet import sessions
from rollcall.replica.formats import snapshot
from rollcall.replica.formats.conversion import Conversion
from rollcall.replica.log import revoked
from rollcall.replica.log.core.disk import Read, State
from rollcall.replica.log.core.messages import term_of
from rollcall.replica.log.core.tuning import Tuning
from rollcall.replica.log.folder import RealFolder
from rollcall.replica.log.storage import Storage
from rollcall.replica.queries import readings
from rollcall.replica.rules.world import World
from rollcall.replica.store import going_back
from rollcall_v04.ledger import entries as entries_2
from rollcall_v04.v03.ledger import entries as entries_1
from tests.api.scripted import make_site
from tests.formats import write
from tests.ledger.desk import Desk

RELEASES = sorted(Path(__file__).parent.glob("*.*.*/"))
KINDS = {
    *("lead", "member", "data", "Begin", "BackupPart", "Decide", "Ask", "ByClient", "Renew", "Batch", "Turned"),
    *("Reserve", "Refuse", "CallRound", "Warm", "Withdraw", "Forget"),
    *("Opened", "Closed", "Quiet", "Said", "Answered", "Report", "Blinded", "Declined", "Proof"),
    *("Attest", "Readmit", "Retire", "Roster", "Seal", "Release", "AddSubnet", "Epoch", "Revoke", "Abandon"),
    *("RollCall", "Apply"),
}


@pytest.fixture(params=[*RELEASES, None], ids=lambda release: release.name if release else "this-version")
def files(request, tmp_path):
    """A copy, since opening a log may change it."""
    if request.param:
        shutil.copytree(request.param, tmp_path / "files")
    else:
        write.write(tmp_path / "files")
    return tmp_path / "files"


def finish(conversion):
    converted = conversion.finish()
    return converted and snapshot.read(io.BytesIO(converted))


def open_store(data):
    """The ledger, and the entries that followed its snapshot."""
    storage = Storage(RealFolder(data / "log"), 0, 1, Tuning())
    stored = storage.open()
    assert (stored.state, storage.notes) == (State("formats", 0, 1, term=1, vote=0), [])
    world, conversion = World(), Conversion()
    if stored.snapshot and not conversion.takes_snapshot(path := storage.snapshots.path_of(stored.snapshot)):
        with open(path, "rb") as file:
            world = snapshot.read(file)
    first = (conversion.index or world.state.index) + 1
    (records,) = storage.perform(deque([Read(first, first + len(stored.entries) - 1)]))
    later = [log.Entry(index, term_of(r.stamp), r.kind, r.data) for index, r in enumerate(records, first)]
    for entry in later:
        if not conversion.takes_entry(entry):
            follow(world, entry)
    return finish(conversion) or world, later


def decode(entry):
    written = next((each for each in (entries_2, entries_1) if entry.data[:1] == each.FORMAT), entries)
    return written.decode(entry.data)[1]


def agents_return(world):
    """Each has nothing new to tell."""
    desk = Desk(order=False)
    desk.world = world
    sessions.expire(world, "g")
    del world.state.fleet.expired["g"]
    desk.commit(gateway.Renew("g", 1, Position()))
    for host in list(world.topology.sources):
        desk.connect(host, boot="after the upgrade")
        desk.report(host)
    desk.roll_call()
    return desk


def kinds_in(value):
    yield type(value).__name__.replace("ChallengeReply", "Proof")  # As the frozen ledger calls it.
    nested = [getattr(value, name, None) for name in ("entry", "decision", "what", "message")]
    for each in [
        *filter(None, nested),
        *(each for name in ("items", "rulings", "effects") for each in getattr(value, name, ())),
    ]:
        yield from kinds_in(each)


def test_every_release_is_on_file():
    assert {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"} <= {release.name for release in RELEASES}


def test_every_kind_of_entry_follows_the_snapshot(files):
    _, later = open_store(files / "store-snapshot")
    decoded = [decode(entry) for entry in later if entry.kind == "data"]
    assert later[0].index > 1
    is_released = not any(isinstance(entry, entries.Judged) for entry in decoded)
    kinds = KINDS if is_released else KINDS - {"Reserve", "Refuse", "Forget"} | {"Granted", "Failed", "Trimmed"}
    assert {entry.kind for entry in later}.union(*map(kinds_in, decoded)) >= kinds
    assert {"Expire", "Probe"} & {type(entry).__name__ for entry in decoded}  # A release's, or this version's.


@pytest.mark.parametrize("store", ["store-entries", "store-snapshot"])
def test_the_ledger_means_what_it_did(files, store):
    world, _ = open_store(files / store)
    agents_return(world)
    state = world.state

    def read(kind, id, within=""):
        reading = readings.read(world, Ref(kind=kind, id=id, within=within))
        return " ".join(filter(None, (reading.state, reading.reason or (reading.state == "live" and reading.host))))

    web = readings.read(world, Ref(kind="vm", id="web")).fields
    assert (web["host"], web["labels"], web["vcpus"]) == ("a", 'naïve "web", <1>', "2")
    assert (read("vm", "gone"), read("ip", "10.0.0.3", "s")) == ("absent", "absent")
    assert (read("volume", "disk"), read("attachment", "web", "disk")) == ("live st", "live a")
    assert (state.epoch.generation, state.store, state.epoch.has_settled) == (100, b"nonce-1".hex(), True)
    assert [nonce for _, _, nonce in state.terms] == [b"nonce-1", b"nonce-2", b"nonce-3"]
    assert state.epoch.revoked == revoked.read(files / store) == {"bad1", "bad2"}
    assert (set(state.operator.sealed), set(state.fleet.expired)) == ({"s", "added1", "added2"}, {"dead1", "dead2"})
    assert set(state.map.retired) == {"off1", "lost1", "off2", "lost2"}
    assert [run.progress.state for run in state.plans.runs.values()] == ["done", "done"]
    assert [problem.code for problem in state.requests.refused.values()] == ["ip-taken", "ip-taken"]
    for n in (1, 2):  # The first of each is in the snapshot, and the second follows it.
        vms = [read("vm", f"{name}{n}") for name in ("made", "mended", "split", "left", "refused")]
        assert vms == ["live b", "live a", "unknown conflict", "absent", "absent"]
        assert read("ip", f"10.0.0.{10 + n}", "s") == "live b"
        assert state.evidence.untrusted_reaches[f"added{n}"] == f"a claim from outside {n}"
        assert ("night-shift", f"leaver {n}") in [(record.who, record.why) for record in state.audit.decisions]
        for who in (f"zombie{n}", f"agent/stray{n}", f"read/nosy{n}"):
            assert any(who in record.who for record in state.audit.refusals)


def test_what_waited_in_the_lobby_is_there(files, request):
    world, later = open_store(files / "store-snapshot")
    agents_return(world)
    kinds = {type(decode(entry)).__name__ for entry in later if entry.kind == "data"}
    had_lobby = request.node.callspec.id == "0.3.0"
    assert kinds >= {"Pace", "Admit", "WaitingPart", "AdmitBackup"} or not had_lobby
    assert readings.read(world, Ref(kind="vm", id="in-lobby")).state == ("live" if had_lobby else "absent")


def test_a_server_starts_on_it(files, tmp_path):
    site = make_site(tmp_path / "site", size=1, gateways=0)
    data = site.server_config(0).parent / "data"
    shutil.rmtree(data)
    (files / "store-snapshot").rename(data)
    with subprocess.Popen([sys.executable, "-m", "rollcall", "server", "--config", site.server_config(0)]) as server:
        try:
            with Client.from_file(site.client_config(), timeout_s=120) as client:
                assert client.status(allow_stale=False).generation == 100
                unpack(client.export(), tmp_path / "export")
        finally:
            server.terminate()
    with (tmp_path / "export/vms.csv").open(encoding="utf-8", newline="") as file:
        vms = {row["vm"]: row for row in csv.DictReader(file)}
    # No agent has answered since it started.
    assert [(vms[vm]["host"], vms[vm]["state"]) for vm in ("web", "made2")] == [("a", "unknown"), ("b", "unknown")]
    assert vms["web"]["labels"] == 'naïve "web", <1>'


def test_an_agent_remembers(files):
    assert StateFile(files / "agent").read() == Memory(100, b"nonce-1".hex(), Position(9, b"nonce-1"), term=1)


@pytest.mark.parametrize("later", ["entry", "snapshot"])
def test_a_server_stops_at_a_format_that_it_lacks(tmp_path, later):
    site = make_site(tmp_path / "site", size=1, gateways=0)
    data, desk = site.server_config(0).parent / "data", Desk()
    shutil.rmtree(data)
    if later == "entry":
        desk.log.append(log.Entry(len(desk.log) + 1, 1, "data", b"\x63later"))
    write.write_store(data, desk, b"rollcall ledger 99\nlater" if later == "snapshot" else None, len(desk.log))
    command = [sys.executable, "-m", "rollcall", "server", "--config", site.server_config(0)]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert ended.returncode == 1 and "Traceback" not in ended.stderr
    assert "99" in ended.stderr and "which this release of Rollcall does not read" in ended.stderr
    assert "unknown-format: " in ended.stderr


@pytest.mark.parametrize("store", ["store-entries", "store-snapshot"])
def test_a_snapshot_of_its_data_has_what_a_replica_would(files, store):
    shutil.copytree(files / store, files / "copy")
    _, saved = going_back.snapshot_of(RealFolder(files / "copy/log"))
    assert going_back.state_of(saved) == open_store(files / store)[0].state
