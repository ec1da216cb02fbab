import pytest
import zstandard

from rollcall.backup import read_backup
from rollcall.export import unpack
from rollcall.model import blocks
from rollcall.model.errors import BadInput, Unavailable
from rollcall.model.tables import row_fields
from tests.export import sample


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_the_folder_is_the_archive_exactly_however_it_is_chunked_or_framed(tmp_path):
    plain = sample.tar(sample.members())
    data = zstandard.compress(plain[:700]) + zstandard.compress(plain[700:])
    for size in (1, 100, len(data)):
        unpack((data[at : at + size] for at in range(0, len(data), size)), tmp_path / "out")
        assert contents(tmp_path / "out") == sample.members()
    assert [path.name for path in tmp_path.iterdir()] == ["out"]


def test_a_stream_cut_anywhere_is_refused_and_the_earlier_export_stays(tmp_path):
    unpack([data := sample.archive()], tmp_path / "out")
    plain = sample.tar(sample.members())
    cuts = [data[:end] for end in (*range(0, len(data), 37), len(data) - 1)]
    cuts += [zstandard.compress(plain[:end]) for end in range(0, plain.index(b'"generation"'), 256)]
    for cut in cuts:
        with pytest.raises(Unavailable, match="broke off"):
            unpack([cut], tmp_path / "out")
    assert contents(tmp_path / "out") == sample.members()
    assert [path.name for path in tmp_path.iterdir()] == ["out"]


def test_an_unexpected_member_is_not_written(tmp_path):
    with pytest.raises(BadInput, match="does not expect"):
        unpack([zstandard.compress(sample.tar({"../vms.csv": b"x"} | sample.members()))], tmp_path / "out")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("names", [["vms.csv"], ["manifest.json", "notes.md"]])
def test_a_backup_or_other_files_are_never_replaced(tmp_path, names):
    for name in names:
        (tmp_path / name).write_text("mine")
    with pytest.raises(BadInput, match="not from an earlier export"):
        unpack([sample.archive()], tmp_path)
    assert contents(tmp_path) == dict.fromkeys(names, b"mine")


def test_an_export_serves_as_the_next_backup(tmp_path):
    unpack([sample.archive()], tmp_path / "out")
    backup = read_backup([tmp_path / "out"])
    tables = blocks.decode(backup.blocks)
    vms = {row[0]: row_fields("vms", row) for row in tables["vms"]}
    assert (backup.epoch, backup.notes) == (12, [])
    assert [vms[f"v{n}"]["name"] for n in range(len(sample.NASTY))] == sample.NASTY
    assert "gone" not in vms and {"u", "NULL"} <= set(vms)
    assert list(vms["v0"])[7:] == [sample.ODD_ATTRIBUTE, "Name", "one_side"]
    assert [row[-1] for row in tables["subnets"]] == ["", ""]
    assert [row[3] for row in tables["ips"]] == [""] * 5
