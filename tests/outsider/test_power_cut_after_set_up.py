"""See journal/bugs/power-cut-empties-the-keys.md. It needs root, to mount an ext4 image with the default options."""

import os
import subprocess
import sys

import pytest

# A copy of the image has only what has reached the disk. Any other program's fsync commits the journal.
CUT = """
rollcall() { "$PYTHON" -m rollcall "$@"; }
mkdir disk after
mkfs.ext4 -q disk.img 64M
mount -o loop disk.img disk
cd disk
eval "$STEPS"
touch other && sync other
cd ..
cp disk.img after.img
mount -o loop after.img after
cp -r after kept
"""
STEPS = {
    "init": ("rollcall init", "rollcall-site/authority/root.key"),
    "replica": ("rollcall init; sync -f .; rollcall enroll replica 0 --out new", "new/credentials/key.pem"),
}


@pytest.mark.parametrize("soon", [True, False])
@pytest.mark.parametrize("command", STEPS)
def test_keys_outlast_a_power_cut(tmp_path, command, soon):
    if not os.access("/dev/loop-control", os.W_OK) or subprocess.call(["unshare", "-m", "true"]):
        pytest.skip("cannot mount an image")
    steps, key = STEPS[command]
    env = os.environ | {"PYTHON": sys.executable, "STEPS": steps + ("" if soon else "; sync -f .")}
    subprocess.run(["unshare", "-m", "sh", "-ec", CUT], cwd=tmp_path, env=env, check=True)
    assert (tmp_path / "kept" / key).exists() and (tmp_path / "kept" / key).read_bytes()
