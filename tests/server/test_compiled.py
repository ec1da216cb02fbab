import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import rollcall


@pytest.mark.parametrize("problem", ["is missing", "was not compiled from this kernel.c"])
@pytest.mark.parametrize("command", [["drill"], ["server", "--config", "rollcall-site/replica-0/server.toml"]])
def test_a_missing_or_outdated_library_is_named_before_anything_starts(tmp_path, problem, command):
    def run(*arguments):  # With -m, the copy in the working folder comes first.
        line = [sys.executable, "-m", "rollcall", *arguments]
        return subprocess.run(line, cwd=tmp_path, capture_output=True, text=True, timeout=120)

    native = shutil.copytree(Path(rollcall.__file__).parent, tmp_path / "rollcall") / "replica/native"
    if problem == "is missing":
        (native / "libkernel.so").unlink()
    else:
        (native / "kernel.c").write_text((native / "kernel.c").read_text() + "/* A later commit. */\n")
    assert run("init").returncode == 0
    ended = run(*command)
    assert ended.returncode == 1
    assert ended.stderr.startswith("not-compiled: ") and problem in " ".join(ended.stderr.split())
    assert "Traceback" not in ended.stderr
