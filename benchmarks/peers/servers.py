"""What starting a peer's servers takes: programs, certificates, ports, and an end to every process."""

import contextlib
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from rollcall.common.config import split_address
from rollcall.common.net import pki
from rollcall.drill.replicas import free_addresses
from rollcall.replica.server.layout import LOOPBACK


class NotInstalled(Exception):
    pass


def find_program(name: str, folders: list[Path]) -> Path:
    debian = sorted(Path("/usr/lib/postgresql").glob("*/bin"), reverse=True)
    if not (found := shutil.which(name, path=os.pathsep.join(map(str, [*folders, os.environ["PATH"], *debian])))):
        raise NotInstalled(f"{name} is not on PATH; name its folder with --bin")
    return Path(found).resolve()


def wait_for(ready: Callable[[], object], what: str, passing: type[Exception], limit_s: float = 60) -> None:
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline:
        with contextlib.suppress(passing):
            if ready():
                return
        time.sleep(0.1)
    raise TimeoutError(f"waited {limit_s} s for {what}")


class Servers:
    """A scratch folder with credentials, and six free ports. As root, programs run as nobody, as PostgreSQL demands."""

    def __init__(self, home: Path, ports: list[int], stack: contextlib.ExitStack) -> None:
        self.home, self.ports, self._stack = home, ports, stack
        self.ca, self.cert, self.key = (home / "tls" / name for name in ("ca.pem", "cert.pem", "key.pem"))
        pki.Authority.create("benchmark").issue(home / "tls", "replica", "0", hosts=[LOOPBACK])
        self._options = {
            "cwd": home,
            "stdout": stack.enter_context((home / "log").open("ab")),
            "stderr": subprocess.STDOUT,
        }
        self._options["env"] = {"HOME": str(home), "PATH": os.environ["PATH"]}  # None of the caller's PG* or ETCD_*.
        if os.geteuid() == 0:
            nobody = pwd.getpwnam("nobody")
            self._options |= {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
            for path in (home, *home.rglob("*")):
                os.chown(path, nobody.pw_uid, nobody.pw_gid)

    def run(self, *command: object) -> None:
        subprocess.run(list(map(str, command)), check=True, **self._options)

    def start(self, *command: object, stop: signal.Signals = signal.SIGKILL) -> None:
        child = subprocess.Popen(list(map(str, command)), **self._options)
        self._stack.callback(child.wait)
        self._stack.callback(child.send_signal, stop)


@contextlib.contextmanager
def servers() -> Iterator[Servers]:
    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="rollcall-peer-")))
        addresses = stack.enter_context(free_addresses(3))
        ports = [split_address(address)[1] for member in addresses for address in (member.api, member.log)]
        try:
            yield Servers(home, ports, stack)
        except Exception as error:
            error.add_note((home / "log").read_text(errors="replace")[-2000:])
            raise
