"""The first Python that a bundle runs. It has only the standard library until it has unpacked the rest."""

import argparse
import fcntl
import os
import shutil
import subprocess
import sys
import zipfile
import zlib
from pathlib import Path
from typing import NoReturn

CODE = Path("/opt/rollcall-agent")


def _refuse(message: str, status: int = 3) -> NoReturn:
    print(message, file=sys.stderr)
    sys.exit(status)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Install and start a Rollcall agent. It is safe to run again.")
    host_help = "this host's name in the roster (default: its host name); with --dir, repeat it for several agents"
    parser.add_argument("--host", action="append", default=[], help=host_help)
    parser.add_argument("--dir", type=Path, help="install under this folder and run in the background, without systemd")
    parser.add_argument("--stop", action="store_true", help="stop these agents under --dir instead")
    options = parser.parse_args()
    if not options.dir and (options.stop or len(options.host) > 1):
        parser.error("--stop and a second --host need --dir")
    return options


def _unpack(archive: zipfile.ZipFile, home: Path) -> Path:
    """The folder gets its name only once all of it is on the disk."""
    members = [name for name in archive.namelist() if name.startswith("code-")]
    code, partial = home / members[0].partition("/")[0], home / "partial"
    if not code.exists():
        shutil.rmtree(partial, ignore_errors=True)
        archive.extractall(partial, members)
        subprocess.run(["sync", "-f", partial], check=True)
        (partial / code.name).rename(code)
        partial.rmdir()
    return code


def main() -> None:
    options = _options()
    if not options.dir and not (os.geteuid() == 0 and Path("/run/systemd/system").is_dir()):
        _refuse("unfit-host: installing a service needs root and systemd. Nothing was changed.\nNext: Add --dir DIR.")
    home = (options.dir or CODE).resolve()
    try:
        home.mkdir(mode=0o755, parents=True, exist_ok=True)
        fcntl.flock(os.open(home, os.O_RDONLY), fcntl.LOCK_EX)  # One installer at a time, until this process ends.
        with zipfile.ZipFile(sys.argv[0]) as archive:
            manifest, code = archive.read("manifest.json"), _unpack(archive, home)
    except (zipfile.BadZipFile, zlib.error) as error:
        _refuse(f"bad-input: {sys.argv[0]} is damaged ({error}). Copy it again.", 2)
    except (OSError, subprocess.CalledProcessError) as error:
        _refuse(f"os-error: cannot unpack into {home}: {error}", 1)
    sys.path[0] = str(code)
    try:
        from rollcall.agent.bundle import install
    except ImportError as error:
        next_step = "Make a bundle on a machine with this host's system, and unpack it where programs may run."
        _refuse(f"unfit-host: this host cannot load the agent: {error}\nNext: {next_step}")
    install.main(manifest, code, options.host, background=bool(options.dir), stop=options.stop)


if __name__ == "__main__":
    main()
