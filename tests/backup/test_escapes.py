"""MySQL's INTO OUTFILE puts a backslash before a quote, a delimiter, a line's end and a backslash."""

import pytest

from rollcall.backup import read_backup
from rollcall.model import blocks
from rollcall.model.errors import BadInput


def read(tmp_path, text):
    (tmp_path / "vms.csv").write_text(text, newline="")
    backup = read_backup([tmp_path])
    names = [(row[2], row[3]) for row in sorted(blocks.decode(backup.blocks)["vms"])]
    return names, [note for note in backup.notes if "backslash" in note]


@pytest.mark.parametrize(
    ("text", "name"),
    [
        ('vm,name,project\n"a","the \\"old\\" shop",\\N\n"b","CORP\\\\dc01","é"\n', 'the "old" shop'),
        ("vm\tname\tproject\na\tone\\\ttwo\t\\N\nb\tCORP\\\\dc01\té\n", "one\ttwo"),
        ("vm,name,project\r\na,one\\\ntwo,\\N\r\nb,CORP\\\\dc01,é\r\n", "one\ntwo"),
        ("vm,name,project\na,one\\, two,\\N\nb,CORP\\\\dc01,é", "one, two"),
    ],
    ids=["quote", "tab", "line", "comma"],
)
def test_a_file_that_makes_sense_only_with_escapes_is_read_with_them(tmp_path, text, name):
    names, (note,) = read(tmp_path, text)
    assert names == [(name, ""), ("CORP\\dc01", "é")] and "as an escape" in note


def test_one_that_makes_sense_both_ways_is_read_as_written_with_a_note(tmp_path):
    names, (note,) = read(tmp_path, 'vm,name\n"a","CORP\\\\dc01"\n')
    assert names == [("CORP\\\\dc01", "")] and "vms.csv, line 2" in note and "ESCAPED BY" in note


@pytest.mark.parametrize("name", ["CORP\\dc01", "\\\\server\\share", "\\N"])
def test_one_whose_backslashes_are_no_escapes_gets_none(tmp_path, name):
    assert read(tmp_path, f"vm,name\na,{name}\n") == ([(name * (name != "\\N"), "")], [])


def test_one_that_makes_sense_neither_way_is_refused(tmp_path):
    with pytest.raises(BadInput, match="line 2"):
        read(tmp_path, 'vm,name\n"a","the \\"old" shop"\n')
