"""A reader of the feed ends before it has read its pipe, and is started again."""

import os
import subprocess
import sys

import pytest

from tests.open_bugs import bug
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt


@pytest.mark.parametrize("reads", [True, bug(False, "feed-loses-what-waits-in-a-pipe")])
def test_a_reader_hears_of_every_vm(tmp_path, reads):
    web = guest("web", "a", "10.1.0.5")
    command = [sys.executable, "-m", "rollcall", "changes", "--json", "--cursor-file", "cursor"]

    def run(reads):
        reading, writing = os.pipe()
        with open(reading) as pipe:
            with open(writing, "w") as out:
                subprocess.run(command, cwd=tmp_path, stdout=out, check=True, timeout=300)
            return pipe.read() if reads else ""

    with rebuilt(tmp_path, {"a": ("hypervisor", web)}, in_backup(web) | {"subnets": [SUBNET]}):
        heard = run(reads) + run(reads=True)
    assert '"web"' in heard
