"""The checker's numbered columns, against the standard library's reading of the same files."""

import csv
from random import Random

import pytest

from rollcall.drill.check.files import COLUMNS, Files, Unreadable, canonical

AWKWARD = [
    "",
    " ",
    "NA",
    "null",
    "NaN",
    "N/A",
    "007",
    "7",
    "0",
    "TRUE",
    "true",
    "a,b",
    'a"b',
    "a\nb",
    "a\r\nb",
    "é",
    "e\u0301",
]
AWKWARD += ["fd00::1", "FD00:0::1", "A", "a", "a "]
FOLDERS = {"live": "estate/live", "backup": "estate/backup", "after": "out/after", "export": "out/export"}


def write(root, random, sizes):
    """Tables that are missing, empty, short of a column or long enough to be read in many pieces."""
    for folder in FOLDERS.values():
        (root / folder).mkdir(parents=True)
        for table, columns in COLUMNS.items():
            if (size := random.choice(sizes if table == "ips" else (None, 0, 1, 50))) is None:
                continue
            header = random.sample([*columns, "extra", "state"], len(columns) + 1)
            with (root / folder / f"{table}.csv").open("w", encoding="utf-8", newline="") as file:
                # Later pieces bring new texts, and meet old ones in another order.
                cells = (random.choice(AWKWARD) if n % 3 else f"{random.randint(0, n):040}" for n in range(10**9))
                csv.writer(file).writerows([header, *([next(cells) for _ in header] for _ in range(size))])
    for name in ("history.jsonl", "commands.jsonl", "timings.json"):
        (root / "out" / name).write_text("{}" * name.endswith("json"))


@pytest.mark.parametrize(("seed", "sizes"), [*((seed, (None, 0, 1, 50)) for seed in range(8)), (8, (25_000,))])
def test_every_cell_reads_as_it_was_written(tmp_path, seed, sizes):
    write(tmp_path, Random(seed), sizes)
    files = Files(tmp_path / "estate", tmp_path / "out")
    for name, folder in FOLDERS.items():
        for table in getattr(files, name).values():
            written = []
            if (path := tmp_path / folder / f"{table.name}.csv").exists():
                with path.open(encoding="utf-8", newline="") as file:
                    written = list(csv.DictReader(file))
            assert table.rows() == [{c: canonical(c, row.get(c, "")) for c in table.columns} for row in written]
            for column, words in table.words.items():  # Rows are compared by number, across folders too.
                assert len(set(words.texts)) == len(words.texts)
                assert words is files.export[table.name].words[column]


@pytest.mark.parametrize(
    "content", [b"vm,host\na\n", b"vm,host\na,b,c\n", b"vm,host\n" + b"a,b\n" * 9000 + b"\xff,b\n"]
)
def test_a_damaged_table_is_refused(tmp_path, content):
    write(tmp_path, Random(0), (0,))
    (tmp_path / "out/export/vms.csv").write_bytes(content)
    with pytest.raises(Unreadable, match=r"vms\.csv"):
        Files(tmp_path / "estate", tmp_path / "out")
