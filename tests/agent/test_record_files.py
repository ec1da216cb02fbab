"""The record of steps keeps its name only while it is whole. See journal/record-of-steps.md."""

import errno
import shutil
from itertools import product
from pathlib import Path

import msgspec
import pytest

from rollcall.agent.record_files import PENDING_FILE, RecordFiles
from rollcall.model.pending import Pending

FOLDERS = ("state", "credentials", "run")
START, STOP = (Pending(action, "vms", ("web",)) for action in ("start", "stop"))


def started(home):
    """Returns the files and the record of an agent that has just started."""
    for name in FOLDERS:
        (home / name).mkdir(parents=True, exist_ok=True)
    files = RecordFiles(*(home / name for name in FOLDERS))
    return files, files.recover()


def emptied(folder, _):
    shutil.rmtree(folder)


def replaced(folder, copy):
    shutil.rmtree(folder)
    copy.rename(folder)


def written_over(folder, copy):
    """As by `rsync -a`, which keeps the folder, the old times and every newer file."""
    sealed = (folder / PENDING_FILE).stat().st_ctime_ns
    while (folder / PENDING_FILE).stat().st_ctime_ns == sealed:  # The kernel's clock for files ticks slowly.
        shutil.copytree(copy, folder, dirs_exist_ok=True)


def copy_of(home, to):
    """Returns a backup whose files are all of a later tick than their originals."""
    while True:
        shutil.copytree(home, to, dirs_exist_ok=True)
        if all(len({(each / name / PENDING_FILE).stat().st_ctime_ns for each in (home, to)}) > 1 for name in FOLDERS):
            return to


@pytest.mark.parametrize("fates", list(product([None, emptied, replaced, written_over], repeat=3)))
def test_it_has_the_step_or_else_a_new_name(tmp_path, fates):
    files, first = started(home := tmp_path / "home")
    backup = copy_of(home, tmp_path / "backup")
    files.write((START,))
    for name, fate in zip(FOLDERS, fates, strict=True):
        if fate:
            fate(home / name, backup / name)
    found = started(home)[1]
    assert (found.name == first.name, found.steps) == ((True, (START,)) if None in fates else (False, ()))
    assert found.name and started(home)[1] == found


def test_a_step_that_has_ended_stays_so(tmp_path):
    files, first = started(tmp_path)
    for steps in ((START, STOP), (STOP,), ()):
        files.write(steps)
        assert started(tmp_path)[1] == (first.name, steps)


@pytest.mark.parametrize("fate", [emptied, replaced, written_over])
def test_a_running_agent_mends_a_copy_at_its_next_save(tmp_path, fate):
    files, first = started(home := tmp_path / "home")
    backup = copy_of(home, tmp_path / "backup")
    files.write((START,))
    for name in FOLDERS:
        fate(home / name, backup / name)
        (home / name).mkdir(exist_ok=True)
    files.write((START,))
    assert started(home)[1] == (first.name, (START,))


def test_the_steps_of_an_earlier_release_are_kept(tmp_path):
    (tmp_path / "credentials").mkdir()
    (tmp_path / "credentials" / PENDING_FILE).write_bytes(msgspec.json.encode([START]))
    assert started(tmp_path)[1].steps == (START,)


@pytest.mark.parametrize("has_room_again", [False, True])
def test_a_copy_that_missed_a_step_passes_for_whole_only_once_it_has_it(tmp_path, has_room_again):
    files, first = started(tmp_path)
    (full := (tmp_path / "credentials" / PENDING_FILE).with_suffix(".new")).symlink_to("/dev/full")
    files.write((START,))
    full.unlink()
    if has_room_again:
        files.write((START,))
    for name in ("state", "run"):
        shutil.rmtree(tmp_path / name)
    found = started(tmp_path)[1]
    assert (found.name == first.name, found.steps) == (has_room_again, (START,) * has_room_again)


@pytest.mark.parametrize("was_always_so", [False, True])
def test_read_only_credentials_stop_a_step_only_if_they_have_a_sealed_copy(tmp_path, monkeypatch, was_always_so):
    def refusing(original):
        def change(path, *arguments):
            if path.parent.name == "credentials":
                raise OSError(errno.EROFS, "Read-only file system")
            return original(path, *arguments)

        return change

    if not was_always_so:
        started(tmp_path)
    for name in ("write_bytes", "unlink"):
        monkeypatch.setattr(Path, name, refusing(getattr(Path, name)))
    files, _ = started(tmp_path)
    if was_always_so:
        files.write((START,))
    else:
        with pytest.raises(OSError, match="Read-only"):
            files.write((START,))
    files.write(())
