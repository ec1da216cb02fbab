"""`rollcall neutron-gate` around a program that tries everything. ../cloud/test_early_start.py has the real neutron."""

import contextlib
import errno
import os
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from rollcall.agent.machines.legacy import DAEMONS, Legacy
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.views import PortStates
from rollcall.openstack.live import invitation, parking
from rollcall.openstack.live.databases import LiveDatabases
from tests.real.lab.nodes import wait_for
from tests.real.machines.ovsdb_servers import WAYS, OvsdbServers

TABLES = """CREATE TABLE ovn_hash_ring (node_uuid CHAR(36), group_name CHAR(64), hostname CHAR(64), created_at DATETIME,
updated_at DATETIME, PRIMARY KEY (node_uuid, group_name)); CREATE TABLE ports (status CHAR(16));"""
MIGRATOR = f'#!/bin/sh\nexec mariadb --no-defaults --socket="${{4##*=}}" neutron -e "{TABLES}"\n'
CLOUD = f"""CREATE OR REPLACE DATABASE neutron; USE neutron; {TABLES} INSERT INTO ports VALUES ('repaired');
CREATE TABLE ipallocations (n INT); CREATE TABLE ml2_port_binding_levels (driver CHAR(8));"""
# The command, with no wait for a copy of the ring that this neutron does not keep.
MAIN = "from rollcall.openstack.early import gate; gate.CACHE_S = 0; from rollcall.cli.main import main; main()"
ROLLCALL = "env", "--default-signal=INT", sys.executable, "-c", MAIN  # A shell has background jobs ignore that.
REFUSED = "serving", "northbound", "southbound", "editing", "straight by TCP", "straight by file"
NOTHING = [[], []]


@pytest.fixture(scope="module")
def database():
    with scratch_server() as server:
        yield server


class Gate:
    def __init__(self, folder, database, way):
        self.ovn, self._database, self.log = OvsdbServers(folder, way), database, folder / "log"
        database.execute([CLOUD], "the repair")
        self.ovn.control("nb", "init")
        program = Path(__file__).with_name("pretend_neutron.py").read_text()
        for name, text in (("uwsgi", f"#!/usr/bin/python3\n{program}"), ("neutron-db-manage", MIGRATOR)):
            (folder / name).write_text(text)
            (folder / name).chmod(0o755)
        url = f"mysql+pymysql://neutron:p%22a#s$$s\\@localhost/neutron?unix_socket={database.folder}/socket"
        options = "".join(f"{name} = {value}\n" for name, value in self.ovn.settings().items())
        (folder / "neutron.conf").write_text(f"[database]\nconnection = {url}\n[ovn]\n{options}")
        (scratch := folder / "tmp").mkdir()
        env = os.environ | {"TRUE_SOCKET": str(self.ovn.socket("sb0")), "TMPDIR": str(scratch)}
        command = "neutron-gate", f"--config-file={folder}/neutron.conf", "--", folder / "uwsgi", "--module=neutron"
        with self.log.open("w") as log:
            self.process = psutil.Popen([*ROLLCALL, *command], env=env, stdout=log, stderr=log)
        self.scratch = scratch

    def await_words(self, *lines):
        def has_said():
            assert self.process.poll() is None, self.log.read_text()
            return all(line in self.log.read_text() for line in lines)

        wait_for(lines, has_said)

    def await_refusals(self):
        self.await_words("waits for `rollcall handback`.\n", "records gives 0", *(f"{each} fails" for each in REFUSED))

    def let_through(self):
        return [each for each in REFUSED if f"{each} gives" in self.log.read_text()]

    def records(self):
        return self._database.select(["status"], "neutron.ports")[0][0]

    def ring(self):
        return sorted(self._database.select(["node_uuid", "group_name"], "neutron.ovn_hash_ring"))

    @contextlib.contextmanager
    def handing_back(self):
        parked = parking.Parking(LiveDatabases(self._database), bool)
        with parked.attending(lambda: PortStates(up=[], down=[]), print, bool, print):
            parked.invite()
            yield


@pytest.fixture
def gate(request, database):
    with tempfile.TemporaryDirectory() as folder:
        gate = Gate(Path(folder), database, getattr(request, "param", "tcp"))
        try:
            gate.await_refusals()
            yield gate
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                gate.process.terminate()
            gate.process.wait()
            gate.ovn.close()
            print(gate.log.read_text())


def ask():
    with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", 9696)) as api:
        return api.recv(16)
    return b""


@pytest.mark.parametrize("gate", WAYS, indirect=True)
def test_it_follows_ovn_and_does_nothing_else_until_it_is_invited(gate):
    if gate.ovn.way == "cluster":
        gate.ovn.kill_the_leader()
    gate.ovn.control("nb", "--may-exist", "ls-add", "newer")
    gate.await_words("switches gives ['newer']")
    assert not ask() and not gate.let_through() and not gate.ring()
    assert gate.ovn.contents() == [["newer"], []] and gate.records() == "repaired"
    assert Legacy(DAEMONS["switch"]).survey() == ([], [], [])
    with gate.handing_back():
        gate.await_words("The gate is open", "records gives 1", *(f"{each} gives" for each in REFUSED[1:]))
    assert ask() == b"served" and gate.ovn.contents() == [["made", "newer"], ["made"]] and gate.records() == "written"
    assert gate.ring() == [("worker", "came through a gate"), ("worker", "mechanism_driver")]
    assert Legacy(DAEMONS["switch"]).survey().free == ["neutron-api"]
    assert [each.name() for each in gate.process.children()] == ["uwsgi"]


def test_an_old_invitation_opens_nothing(gate, database):
    """The gate says what its database answers, so a change of that shows that it has looked."""
    aged = invitation.INVITE.replace("UTC_TIMESTAMP()", "UTC_TIMESTAMP() - INTERVAL 31 SECOND")
    database.execute(["USE neutron; RENAME TABLE ovn_hash_ring TO dumped;"], "the loss")
    gate.await_words("Its database says")
    database.execute(
        ["USE neutron;", aged.replace("ovn_hash_ring", "dumped"), "RENAME TABLE dumped TO ovn_hash_ring;"], "a restore"
    )
    wait_for("another look", lambda: "The gate" in gate.log.read_text().rpartition("Its database says")[2])
    assert "The gate is open" not in gate.log.read_text() and not gate.let_through()


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT, signal.SIGKILL], ids=lambda each: each.name)
def test_neutron_ends_with_it_and_has_changed_nothing(gate, how):
    below = gate.process.children(recursive=True)
    gate.process.send_signal(how)
    gate.process.wait()
    wait_for("its programs to end", lambda: not any(Path(f"/proc/{each.pid}/exe").exists() for each in below))
    assert gate.ovn.contents() == NOTHING and gate.records() == "repaired" and not gate.ring()
    assert not gate.let_through() and (how == signal.SIGKILL or not list(gate.scratch.iterdir()))


def test_a_neutron_that_an_agent_restarts_comes_back_without_it(gate):
    with gate.handing_back():
        gate.await_words("The gate is open")
    (gate.scratch.parent / "uwsgi").write_text(
        '#!/bin/sh\necho "ordinary $1 $OS_DATABASE__CONNECTION."; exec sleep inf'
    )
    daemons = Legacy(DAEMONS["switch"])
    daemons.hold()
    daemons.restart()
    gate.await_words("ordinary --module=neutron .")
    assert not list(gate.scratch.iterdir())


def test_a_program_that_outlives_it_can_connect_to_nothing(tmp_path):
    os.mkfifo(go := tmp_path / "go")
    orphan = (
        "import socket, sys; open(sys.argv[1]).read(); print(socket.socket(socket.AF_UNIX).connect_ex(sys.argv[2]))"
    )
    gate = """import os, pathlib, sys
from rollcall.openstack.early.confinement import Confinement
confinement = Confinement([pathlib.Path(sys.argv[3])])
confinement.release()
confinement.start(["sh", "-c", '"$0" -c "$@" &', sys.executable, *sys.argv[1:]], os.environ).wait()"""
    with socket.create_server(str(path := tmp_path / "s"), family=socket.AF_UNIX):
        ended = subprocess.Popen([sys.executable, "-c", gate, orphan, go, path], stdout=subprocess.PIPE)
        assert ended.wait() == 0
        go.write_text("")
        assert int(ended.communicate()[0]) == errno.ENOSYS
