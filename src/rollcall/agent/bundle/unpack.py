"""The first Python that a bundle runs. It has only the standard library until it has unpacked the rest.

The host's own Python runs this file, so it keeps to what version 3.6 has.
"""

import argparse
import fcntl
import os
import shutil
import subprocess
import sys
import sysconfig
import zipfile
import zlib
from pathlib import Path
from typing import NoReturn

CODE = Path("/opt/rollcall-agent")
ABI = "@ABI@"  # That of the agent's native modules.


def _refuse(message: str, status: int = 3) -> NoReturn:
    print(message, file=sys.stderr)
    sys.exit(status)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Install and start a Rollcall agent. It is safe to run again.")
    host_help = "this host's name in the roster (default: its host name); with --dir, repeat it for several agents"
    parser.add_argument("--host", action="append", default=[], help=host_help)
    parser.add_argument("--dir", type=Path, help="install under this folder and run in the background, without systemd")
    parser.add_argument("--stop", action="store_true", help="stop these agents under --dir instead")
    parser.add_argument("--detect", action="store_true", help="print the sources that it finds here, and start nothing")
    parser.add_argument("--bundled-python", action="store_true", help="use the bundle's Python even if the host's fits")
    options = parser.parse_args()
    if not options.dir and (options.stop or len(options.host) > 1):
        parser.error("--stop and a second --host need --dir")
    return options


def _unpack(archive: zipfile.ZipFile, home: Path, kind: str) -> Path:
    """The folder gets its name only once all of it is on the disk."""
    members = [name for name in archive.namelist() if name.startswith(kind + "-")]
    folder, partial = home / members[0].partition("/")[0], home / "partial"
    if not folder.exists():
        shutil.rmtree(partial, ignore_errors=True)
        archive.extractall(partial, members)
        for program in (*partial.glob("python-*/bin/*"), *partial.glob("python-*/lib/ld*")):
            program.chmod(0o755)
        subprocess.run(["sync", "-f", partial], check=True)
        (partial / folder.name).rename(folder)
        partial.rmdir()
    return folder


def _unfit(why: object) -> NoReturn:
    _refuse(
        f"unfit-host: this host cannot run the agent: {why}\nNext: Add --dir DIR, on a disk where programs may run."
    )


def _install(archive: zipfile.ZipFile, home: Path, options: argparse.Namespace) -> None:
    """Runs the installer in this Python if that can load the agent, and otherwise starts over in the bundle's."""
    manifest, code = archive.read("manifest.json"), _unpack(archive, home, "code")
    is_bundled = Path(sys.executable).name == "python.elf"
    if is_bundled or (sysconfig.get_config_var("SOABI") == ABI and not options.bundled_python):
        sys.path[0] = str(code)
        try:
            from rollcall.agent.bundle import install

            install.main(
                manifest, code, options.host, background=bool(options.dir), stop=options.stop, detect=options.detect
            )
            return
        except ImportError as error:  # The installer imports all that the agent needs before it changes anything.
            if is_bundled:
                _unfit(error)
    python = str(_unpack(archive, home, "python") / "bin/python")
    try:
        subprocess.run([python, "-ISc", ""], check=True, stderr=subprocess.PIPE)
    except (OSError, subprocess.CalledProcessError) as error:
        _unfit(getattr(error, "stderr", b"").decode(errors="replace").strip() or error)
    os.execv(python, [python, "-IS", "--", *sys.argv])


def main() -> None:
    options = _options()
    if not options.dir and not (os.geteuid() == 0 and Path("/run/systemd/system").is_dir()):
        _refuse("unfit-host: installing a service needs root and systemd. Nothing was changed.\nNext: Add --dir DIR.")
    home = (options.dir or CODE).resolve()
    try:
        home.mkdir(mode=0o755, parents=True, exist_ok=True)
        fcntl.flock(os.open(home, os.O_RDONLY), fcntl.LOCK_EX)  # One installer at a time, until this program ends.
        with zipfile.ZipFile(sys.argv[0]) as archive:
            _install(archive, home, options)
    except (zipfile.BadZipFile, zlib.error) as error:
        _refuse(f"bad-input: {sys.argv[0]} is damaged ({error}). Copy it again.", 2)
    except (OSError, subprocess.CalledProcessError) as error:
        _refuse(f"os-error: cannot unpack into {home}: {error}", 1)


if __name__ == "__main__":
    main()
