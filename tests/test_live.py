"""The helpers that the harnesses rest on, with each race made certain."""

import os
import signal
import subprocess
import threading

import psutil

from tests import live


def test_a_process_that_ends_after_it_was_listed_is_passed_over():
    with subprocess.Popen(["sleep", "600"]) as gone, subprocess.Popen(["sleep", "600"]) as stays:
        listed = [psutil.Process(gone.pid), psutil.Process(stays.pid)]
        live.end(gone)
        try:
            assert live.those(listed, psutil.Process.name) == listed[1:]
        finally:
            live.send(listed)
    assert stays.returncode == -signal.SIGKILL


def test_an_end_waits_for_the_orphans_of_a_process_that_died_earlier():
    with subprocess.Popen(["sh", "-c", "sleep 600 & echo $!"], stdout=subprocess.PIPE, process_group=0) as parent:
        orphan = psutil.Process(int(parent.stdout.readline()))
        os.waitid(os.P_PID, parent.pid, os.WEXITED | os.WNOWAIT)
        live.end(parent, threading.Timer(0.3, orphan.kill).start)
        assert live.has_ended(orphan)


def test_a_file_that_is_renamed_during_a_copy_is_copied_under_its_new_name(tmp_path, monkeypatch):
    (source := tmp_path / "source").mkdir()
    (source / "memory.new").write_text("saved")

    def once_listed(_, names):
        if "memory.new" in names:
            (source / "memory.new").rename(source / "memory")
        return []

    monkeypatch.setattr(live.shutil, "ignore_patterns", lambda _: once_listed)
    live.copy_folder(source, tmp_path / "copy")
    assert {path.name: path.read_text() for path in (tmp_path / "copy").iterdir()} == {"memory": "saved"}
