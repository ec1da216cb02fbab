"""A saved cursor is never ahead of what a reader of the feed can still get."""

import json
import os
import subprocess
import sys

from rollcall.cli.changes import changes
from tests.outsider.small_cloud import SUBNET, guest, in_backup, rebuilt


def test_a_reader_hears_of_every_vm(tmp_path, monkeypatch):
    web, cursor, pages = guest("web", "a", "10.1.0.5"), tmp_path / "cursor", tmp_path / "pages"
    command = [sys.executable, "-m", "rollcall", "changes", "--json", "--cursor-file", cursor]
    with rebuilt(tmp_path, {"a": ("hypervisor", web)}, in_backup(web) | {"subnets": [SUBNET]}):
        piped = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=300)
        assert (piped.returncode, cursor.exists()) == (2, False) and ">>" in json.loads(piped.stdout)["next_step"]

        pages.write_text('{"cut short by a crash')
        with pages.open("a") as out:
            subprocess.run(command, cwd=tmp_path, stdout=out, check=True, timeout=300)
        assert json.loads(pages.read_text().splitlines()[1])["changes"][0]["vm"] == "web"

        cursor.unlink()
        for form in (command, [word for word in command if word != "--json"]):
            room = pages.stat().st_size + 10  # The disk fills within the page.
            with pages.open("a") as out:
                limited = [
                    "env",
                    "PYTHONUNBUFFERED=1",
                    "PYTHONDONTWRITEBYTECODE=1",
                    "prlimit",
                    f"--fsize={room}",
                    *form,
                ]
                assert subprocess.run(limited, cwd=tmp_path, stdout=out, stderr=subprocess.PIPE, timeout=300).returncode
            assert not cursor.exists() and pages.stat().st_size == room

        on_disk = []  # What a power cut would leave of the output before the cursor is there.

        def sync(descriptor):
            if os.path.samestat(os.fstat(descriptor), pages.stat()) and not cursor.exists():
                on_disk.append(pages.read_text())

        with pages.open("w") as out, monkeypatch.context() as patch:
            patch.setattr(os, "fsync", sync)
            patch.setattr(sys, "stdout", out)
            changes(cursor_file=cursor, config=tmp_path / "rollcall-site/clients/read/client.toml", json=True)
        assert cursor.exists() and '"web"' in "".join(on_disk)
