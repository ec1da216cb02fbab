"""A snapshot that was loaded before the log named one."""

import pytest

from rollcall.replica.formats import snapshot
from rollcall.replica.store.restoring import Restoring
from tests.ledger.desk import Desk, vm


@pytest.fixture
def files(tmp_path):
    """By index, the older first."""
    (tmp_path / "log").mkdir()
    desk, written = Desk(), {}
    for host in "ab":
        desk.join(host, vm(host, host))
        index = desk.world.state.index
        written[index] = tmp_path / "log" / f"{index:020}-0.snapshot"
        with written[index].open("wb") as file:
            snapshot.write(desk.world, file)
    return written


def test_the_guess_is_used_once(tmp_path, files):
    (restoring := Restoring(tmp_path)).guess()
    (path := files[max(files)]).unlink()
    assert restoring.load(str(path)).claims.find("vms", ("b",))
    with pytest.raises(FileNotFoundError):
        restoring.load(str(path))


@pytest.mark.parametrize("newest", ["sound", "empty", "cut", "old"])
def test_the_log_says_which_counts(tmp_path, files, newest):
    whole = files[max(files)].read_bytes()
    files[max(files)].write_bytes(
        {"sound": whole, "empty": b"", "cut": whole[:-20], "old": b"rollcall ledger 3\n"}[newest]
    )
    (restoring := Restoring(tmp_path)).guess()
    world = restoring.load(str(files[min(files)]))
    assert world.state.index == min(files) and not world.claims.find("vms", ("b",))
