"""Runs neutron's API where it can read OVN and do nothing else, and gives it the cloud when a hand-back says so.

All that it changes is in neutron's environment and in temporary folders, so it ends with the process.
"""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from rollcall.common.display import one_line
from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server
from rollcall.database.mysql.scratch import scratch_server
from rollcall.model.errors import BadInput, RollcallError
from rollcall.model.machine import SHUT_GATE
from rollcall.openstack.early import settings, stand_in
from rollcall.openstack.early.confinement import Confinement
from rollcall.openstack.early.ovsdb import Relays
from rollcall.openstack.early.settings import NORTH, SOUTH, Database
from rollcall.openstack.live import invitation
from rollcall.openstack.live.parking import CACHE_S

_PULSE_S, _ENDING_S = 1.0, 10.0
_MIGRATOR = "neutron-db-manage"


def run(command: Sequence[str], sections: settings.Sections, say: Callable[[str], None]) -> int:
    """Returns uwsgi's exit status, once it has ended.

    If that is killed behind an open gate, as by an agent that restarts it, this process becomes an ordinary uwsgi."""
    if not ((uwsgi := shutil.which(command[0])) and Path(uwsgi).name.startswith("uwsgi")):
        message = (
            f"{command[0]} is not uwsgi, or is not installed. Only neutron's API may start early, and only under uwsgi"
        )
        raise BadInput(message, next_step="Start any other of neutron's programs with the control plane.")
    if not (migrator := shutil.which(_MIGRATOR, path=f"{Path(uwsgi).parent}:{os.environ.get('PATH', '')}")):
        raise BadInput(f"{_MIGRATOR} is neither beside uwsgi nor in PATH")
    remotes, database = settings.remotes(sections), settings.database(sections)
    with tempfile.TemporaryDirectory(prefix="rollcall-gate-") as folder, contextlib.ExitStack() as scratch:
        blank = stand_in.StandIn(scratch.enter_context(scratch_server()))
        for each in (folder, blank.socket.parent):  # Or systemd would clear their old files.
            fcntl.flock(os.open(each, os.O_DIRECTORY), fcntl.LOCK_SH)
        gate = Gate(Path(folder), remotes, database, blank, scratch.close, say)
        gate.make_tables(migrator)
        with gate.running(command) as neutron:
            status = asyncio.run(gate.serve(neutron))
    if status == -signal.SIGKILL and gate.is_open():
        say("uwsgi was killed, so it starts anew, with no gate.")
        os.execv(uwsgi, [*command])
    return status


class Gate:
    def __init__(
        self,
        folder: Path,
        remotes: Sequence[settings.Remote],
        database: Database,
        blank: stand_in.StandIn,
        end_blank: Callable[[], None],
        say: Callable[[str], None],
    ) -> None:
        self._folder, self._database, self._blank, self._end_blank, self._say = folder, database, blank, end_blank, say
        self._remotes = {folder / f"{remote.side}{number}.sock": remote for number, remote in enumerate(remotes)}
        self._confinement = Confinement([*self._remotes, blank.socket])
        # Any other program that uwsgi starts, such as the maintenance worker, would compare OVN with empty tables.
        self._relays = Relays(self._follow_reads, lambda pid: pid in self._workers())
        self._true = Server([f"--defaults-file={_login_file(folder, database)}"], "neutron's database server")
        self._lock, self._ring_shown_at, self._said = asyncio.Lock(), 0.0, ""
        self._name = Path("/proc/self/comm").read_text().strip()
        Path("/proc/self/comm").write_text(SHUT_GATE)
        self._point_at({"socket": str(blank.socket), "database": stand_in.NAME})
        (folder / "reading").touch()
        (folder / "workers").touch()

    def is_open(self) -> bool:
        return self._relays.is_open

    def make_tables(self, migrator: str) -> None:
        url = f"mysql+pymysql://root@localhost/{stand_in.NAME}?unix_socket={self._blank.socket}"
        line = [migrator, "--config-file", os.devnull, "--database-connection", url, "upgrade", "heads"]
        migration = self._confinement.start(line, os.environ, subprocess.PIPE)
        _, said = migration.communicate()
        if migration.returncode:
            evidence = list(map(one_line, said.decode(errors="replace").splitlines()[-3:]))
            raise RollcallError(f"{_MIGRATOR} could not make neutron's tables", evidence=evidence)
        self._blank.park()

    @contextlib.contextmanager
    def running(self, command: Sequence[str]) -> Iterator[subprocess.Popen[bytes]]:
        """oslo.config and uwsgi take these variables before their files."""
        env = {
            "ROLLCALL_GATE": str(self._folder),
            "UWSGI_PYIMPORT": str(Path(__file__).with_name("in_worker.py")),
            "OS_DATABASE__CONNECTION": self._database.url(self._folder / "database.cnf").replace("$", "$$"),
            "OS_DATABASE__CONNECTION_PARAMETERS": "",
            "OS_DATABASE__SLAVE_CONNECTION": "",
        }
        for side in (NORTH, SOUTH):
            paths = (f"unix:{path}" for path, remote in self._remotes.items() if remote.side == side)
            env[f"OS_OVN__OVN_{side.upper()}_CONNECTION"] = ",".join(paths)
        neutron = self._confinement.start(command, os.environ | env)
        try:
            yield neutron
        finally:
            neutron.send_signal(signal.SIGINT)  # SIGTERM would have uwsgi start its workers again.
            with contextlib.suppress(subprocess.TimeoutExpired):
                neutron.wait(_ENDING_S)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(neutron.pid, signal.SIGKILL)

    async def serve(self, neutron: subprocess.Popen[bytes]) -> int:
        servers = [await self._relays.listen(str(path), remote) for path, remote in self._remotes.items()]
        try:
            while neutron.poll() is None:
                if not self._relays.is_open:
                    self._tell(await self._try_to_open(neutron.pid))
                await asyncio.sleep(_PULSE_S)
        finally:
            for server in servers:
                server.close()
        return neutron.returncode

    def _tell(self, line: str) -> None:
        if line != self._said:
            self._say(line)
        self._said = line

    def _workers(self) -> dict[int, int]:
        """Returns the process of each worker that has begun, with how many it says that there are."""
        lines = (self._folder / "workers").read_text().splitlines()
        return {int(pid): int(workers) for pid, workers in map(str.split, lines)}

    def _has_read(self) -> bool:
        workers = max(self._workers().values(), default=0)
        is_reading = any(link.is_reading() for link in self._relays.links)
        return not is_reading and 0 < workers <= min(map(self._relays.have_read, (NORTH, SOUTH)))

    async def _follow_reads(self) -> None:
        """Shows the ring only while a worker needs it for a first read.

        Northbound updates wait meanwhile, or they would have a worker renew its copy of that ring."""
        async with self._lock:
            if self._relays.is_open or (has_read := self._has_read()) == self._blank.is_ring_hidden:
                return
            if has_read:
                await asyncio.to_thread(self._blank.hide_ring, True)
                (self._folder / "reading").unlink()
                self._relays.passes_updates.set()
            else:
                self._relays.passes_updates.clear()
                (self._folder / "reading").touch()
                await asyncio.to_thread(self._blank.hide_ring, False)
                self._ring_shown_at = time.monotonic()

    def _why_unready(self) -> str:
        if not (self._blank.is_ring_hidden and self._has_read()):
            return "neutron is reading OVN."
        is_cached = time.monotonic() < max(self._ring_shown_at, self._relays.north_read_at) + CACHE_S
        return "neutron has read OVN, and is ready within a minute." * is_cached

    async def _try_to_open(self, group: int) -> str:
        """Returns how things stand. `group` is the process group of uwsgi and its workers."""
        if why := self._why_unready():
            return f"The gate is shut. {why}"
        waiting = "The gate is shut. neutron is ready, and waits for `rollcall handback`."
        name = self._database.place["database"]
        try:
            if not await asyncio.to_thread(self._true.select, ["hostname"], invitation.INVITATIONS, name):
                return waiting
            async with self._lock:
                if self._why_unready():
                    return self._said
                members = self._blank.members([pid for pid in self._workers() if not _is_in(pid, group)])
                script = [*sql.SESSION, f"USE {sql.name(name)};\n", *invitation.joining(members)]
                await asyncio.to_thread(self._true.execute, script, "entering the workers in the ring")
                self._open()
        except BadInput as error:
            return f"{waiting} Its database says: {error.message.partition(': ')[2]}"
        return f"The gate is open, and neutron serves. Writes to OVN that were refused: {self._relays.refused}."

    def _open(self) -> None:
        """Agents see a daemon before it can act, and the stand-in is gone before a request or a write gets through."""
        Path("/proc/self/comm").write_text(self._name)
        self._point_at(self._database.place)
        self._end_blank()
        self._confinement.release()
        self._relays.is_open = True

    def _point_at(self, place: Mapping[str, str]) -> None:
        (fresh := self._folder / "database.new").write_text(_option_file(place))
        fresh.replace(self._folder / "database.cnf")


def _is_in(pid: int, group: int) -> bool:
    try:
        return os.getpgid(pid) == group
    except ProcessLookupError:
        return False


def _option_file(options: Mapping[str, str]) -> str:
    return "[client]\n" + "".join(f'{name}="{value}"\n' for name, value in options.items())


def _login_file(folder: Path, database: Database) -> Path:
    """Returns a file with which `mariadb` logs in as neutron does. Unlike PyMySQL, it reads backslashes as escapes."""
    options = database.place | {"user": database.user, "password": database.password, "connect-timeout": "10"}
    options["protocol"] = "socket" if "socket" in options else "tcp"
    del options["database"]
    escaped = {name: value.replace("\\", "\\\\").replace('"', '\\"') for name, value in options.items()}
    (path := folder / "login.cnf").write_text(_option_file(escaped))
    return path
