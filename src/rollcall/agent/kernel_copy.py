"""A copy of the agent's latest generation, in the kernel's memory. It outlasts a restore of the agent's files.

A host may also have several installations, each in its own folder. They tell each other what they have obeyed.
"""

import fcntl
import hashlib
import os
import stat
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog

from rollcall.agent import other_users, trust
from rollcall.agent.memory import GenerationFile
from rollcall.model.errors import Forbidden, RollcallError
from rollcall.model.signed import Generation, Signed, Succession, contents

PLACES = (Path("/run"), Path("/dev/shm"))
BEGUN_LINK = ".begun-1"  # Its target is a Unix time. Making a link is atomic, and the first agent's stays.
MACHINE_VARIABLE = "ROLLCALL_MACHINE"  # Agents of one kernel that differ in it stand for separate machines.
_NAMESAKE, _SOURCES, _SUCCESSION = "namesake-1", "sources-1", "succession-1.json"

log = structlog.get_logger()


class _Latest(GenerationFile):
    def note(self, signed: Signed | None, *, is_fresh: bool) -> None:
        """One that the agent may not act on yet counts too, unless it is what a restore has brought back."""
        if signed and (is_fresh or not self._is_later(signed)):
            self.write(signed)

    def _is_later(self, signed: Signed) -> bool:
        with suppress(Forbidden):
            offered = contents(signed, Generation)
            if self._saved and contents(self._saved, Generation).signed_at > offered.signed_at:
                return not (own := self._of_this_site()) or own.number >= offered.number
        return False


class KernelCopy(_Latest):
    def __init__(self, credentials: Path, folder: Path, begun_at: float, lasts_from: float = 0.0) -> None:
        super().__init__(credentials, folder)
        self.begun_at = begun_at  # It knows nothing of earlier times. A container's restart may empty /run.
        self.lasts_from = lasts_from  # Its file system is at least this old, so a later agent would have left a copy.
        self.folder = folder
        self._register: Path | None = None
        self._sources = ""
        self._lock = -1
        self._public_name = ""

    def join(self, host: str, sources: str) -> None:
        """Become one of this host's installations. Its lock shows that it runs."""
        self._sources, mark = _hashed(sources), self.folder / _SOURCES
        self._public_name = f"{register_for(self._place).name}-{_hashed(host)}"
        try:
            is_first_start = not mark.exists()
            (self.folder / _NAMESAKE).mkdir(exist_ok=True)
            self._lock = os.open(mark, os.O_WRONLY | os.O_CREAT, 0o600)
            fcntl.flock(self._lock, fcntl.LOCK_SH)
            os.write(self._lock, self._sources.encode())
            self._register = register_for(self._place) / _hashed(host)
            self._register.mkdir(parents=True, exist_ok=True)
            with suppress(FileExistsError):
                (self._register / _hashed(str(self.folder))).symlink_to(os.path.abspath(self._credentials))
        except OSError as error:
            log.warning("cannot look for this host's other installations", error=str(error))
            return
        for credentials, folder in self._namesakes() if is_first_start else ():
            _tell(self._credentials, self.folder, GenerationFile(credentials, folder).read())

    def latest_succession(self, own: Signed | None) -> Signed | None:
        """Returns the later of this word on the signing key and the one that it kept before, and keeps that."""
        path, kept = self.folder / _SUCCESSION, None
        with suppress(OSError, Forbidden, msgspec.DecodeError, UnicodeDecodeError):
            kept = msgspec.json.decode(path.read_bytes(), type=Signed)
            if not own or len(contents(kept, Succession).ends) > len(contents(own, Succession).ends):
                return kept
        if own and own != kept:
            with suppress(OSError):
                (fresh := path.with_suffix(".new")).write_bytes(msgspec.json.encode(own))
                fresh.replace(path)
        return own

    def leave(self) -> None:
        with suppress(OSError):
            os.close(self._lock)
        self._lock = -1

    def of_namesakes(self) -> list[Signed]:
        """Returns the latest that other installations of this host have obeyed: this user's, and each other user's."""
        own = GenerationFile(self._credentials, self.folder / _NAMESAKE).read()
        others = other_users.left(PLACES, self._public_name, self._is_ours) if self._public_name else ()
        return [each for each in (own, *others) if each]

    def _is_ours(self, signed: Signed) -> bool:
        with suppress(RollcallError):
            return bool(trust.obeyed(self._credentials, signed))
        return False

    def _tell_other_users(self, signed: Signed) -> None:
        try:
            if _signed_at(signed) > _signed_at(other_users.own(self._place, self._public_name)):
                other_users.leave(self._place, self._public_name, signed)
        except OSError as error:
            log.warning("cannot tell this host's other users of the generation", error=str(error))

    def write(self, signed: Signed | None) -> None:
        for credentials, folder in self._namesakes() if signed != self._saved else ():
            _tell(credentials, folder, signed)
        if signed and signed != self._saved and self._public_name:
            self._tell_other_users(signed)
        super().write(signed)
        if signed and signed == self._failed != self._saved:  # So the next start counts as a boot.
            with suppress(OSError):
                (folder_for(Path("/"), self._place) / BEGUN_LINK).unlink()

    @property
    def _place(self) -> Path:
        return next(place for place in PLACES if self.folder == folder_for(self._credentials, place))

    def _namesakes(self) -> Iterator[tuple[Path, Path]]:
        """One that runs beside this one and reads other sources is another machine's, as in a trial."""
        for link in self._register.glob("*") if self._register else ():
            with suppress(OSError):
                folder = folder_for(credentials := link.readlink(), self._place)
                if folder != self.folder:
                    with (folder / _SOURCES).open() as mark:
                        if mark.read() != self._sources:
                            fcntl.flock(mark, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    yield credentials, folder


def _tell(credentials: Path, folder: Path, signed: Signed | None) -> None:
    (told := _Latest(credentials, folder / _NAMESAKE)).read()
    try:
        told.note(signed, is_fresh=False)
    except RollcallError:  # Its folder is away, and with it the key that would say whose number counts.
        if signed and _signed_at(signed) > _signed_at(told.read()):
            GenerationFile(credentials, folder / _NAMESAKE).write(signed)


def _signed_at(signed: Signed | None) -> float:
    with suppress(Forbidden):
        return contents(signed, Generation).signed_at if signed else 0.0
    return 0.0


def _hashed(text: str) -> str:
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:32]


def folder_for(path: Path, place: Path) -> Path:
    return place / f"rollcall-agent-{os.geteuid()}" / os.path.relpath(path, "/")


def register_for(place: Path) -> Path:
    """It has a folder for each host's name, with a link to each installation's credentials."""
    machine = os.environ.get(MACHINE_VARIABLE, "")
    with suppress(OSError):  # A trial with a network of its own is another machine too.
        machine += os.readlink("/proc/self/ns/net")
    return folder_for(Path("/"), place) / ".hosts-1" / _hashed(machine)


def _file_system(place: Path, pid: str) -> str:
    """Its type, if that process has it too."""
    with suppress(OSError):
        device = place.stat().st_dev
        for line in Path("/proc", pid, "mountinfo").read_text(errors="replace").splitlines():
            if line.split()[2:3] == [f"{os.major(device)}:{os.minor(device)}"]:
                return line.partition(" - ")[2].partition(" ")[0]
    return ""


def _lasts_from(place: Path, begun_at: float) -> float:
    """It is as old as the first process, be that a container's, if they share it. Otherwise it may be brand new."""
    if _file_system(place, "1") == "tmpfs":
        with suppress(OSError):
            ticks = int(Path("/proc/1/stat").read_bytes().rpartition(b")")[2].split()[19])
            age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
            return min(begun_at, time.time() - age_s)
    return begun_at


def find(credentials: Path) -> KernelCopy | None:
    """A /run that is no tmpfs comes last, since it may be part of a container's image."""
    for place in sorted(PLACES, key=lambda place: _file_system(place, "self") != "tmpfs"):
        with suppress(OSError, ValueError):
            (own := folder_for(Path("/"), place)).mkdir(mode=0o700, exist_ok=True)
            found = own.lstat()
            if found.st_uid == os.geteuid() and stat.S_ISDIR(found.st_mode):  # Anyone can write in /dev/shm.
                with suppress(FileExistsError):
                    (own / BEGUN_LINK).symlink_to(f"{time.time():.3f}")
                (folder := folder_for(credentials, place)).mkdir(parents=True, exist_ok=True)
                begun_at = float(os.readlink(own / BEGUN_LINK))
                return KernelCopy(credentials, folder, begun_at, _lasts_from(place, begun_at))
    log.warning("cannot write in /run or /dev/shm, so a restore of this agent's files would go unnoticed")
    return None
