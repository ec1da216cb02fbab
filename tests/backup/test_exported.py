"""An export as the next backup: copies that broke off, tables saved from SQL, and pools."""

import contextlib
import csv
import sqlite3

import pytest

from rollcall.backup import read_backup, read_rows
from rollcall.backup.folder import TABLES
from rollcall.backup.sheet import NULL_WORDS
from rollcall.client.rebuild import read_roster
from rollcall.export.archive import Archive, unpack
from rollcall.export.sqlite import write_sqlite
from rollcall.model.blocks import decode
from rollcall.model.errors import BadInput
from rollcall.replica.facts.fleet import ranges
from tests.backup.test_files import save
from tests.export import sample

EXPORTED = "subnet,cidr,state,reason,source,report,from_backup"


@pytest.fixture
def export(tmp_path):
    unpack([sample.archive()], tmp_path / "export")
    return tmp_path / "export"


def test_a_table_that_is_cut_anywhere_is_refused(export):
    whole = (export / "ips.csv").read_bytes()
    for size in range(len(whole.rstrip()) + 1):
        (export / "ips.csv").write_bytes(whole[:size])
        with pytest.raises(BadInput):
            read_backup([export])


@pytest.mark.parametrize("lost", [["ips.csv"], ["manifest.json", "scopes.csv", "vms.csv"]])
def test_a_copy_that_lacks_a_table_is_refused_unless_each_file_is_named(export, lost):
    for name in lost:
        (export / name).unlink()
    with pytest.raises(BadInput, match=f"lacks {lost[-1]}"):
        read_backup([export])
    assert read_backup([path for path in export.iterdir() if path.stem in TABLES], unchecked=True).rows["hosts"]


def test_rows_may_be_added_and_files_named_twice(export):
    before, text = read_backup([export]).rows["hosts"], (export / "hosts.csv").read_text()
    assert read_backup([export, export / "hosts.csv"]).rows["hosts"] == 2 * before
    (export / "hosts.csv").write_text(text + "new" + "," * text.partition("\n")[0].count(","))
    assert read_backup([export]).rows["hosts"] == before + 1


@pytest.fixture
def from_sql(tmp_path):
    write_sqlite(Archive([sample.archive()]), tmp_path / "cloud.db")
    (folder := tmp_path / "saved").mkdir()
    with contextlib.closing(sqlite3.connect(tmp_path / "cloud.db")) as database:
        for table in (*TABLES, "manifest"):
            rows = database.execute(f"SELECT * FROM {table}")
            with (folder / f"{table}.csv").open("w", newline="") as file:
                csv.writer(file).writerows([[column[0] for column in rows.description], *rows])
    return folder


def drop_last_row(path):
    path.write_bytes(b"".join(path.read_bytes().splitlines(True)[:-1]))


def test_tables_saved_from_sql_are_compared_with_their_manifest(from_sql):
    assert read_backup([from_sql]).rows["ips"] == 5
    drop_last_row(from_sql / "ips.csv")
    with pytest.raises(BadInput, match="it has 4 rows, and the export's manifest counts 5"):
        read_backup([from_sql / "ips.csv"], unchecked=True)


def test_a_sql_manifest_that_is_cut_or_has_no_counts_vouches_for_nothing(from_sql):
    whole = (from_sql / "manifest.csv").read_bytes()
    for text in [*(whole[:size] for size in range(len(whole.rstrip()))), b"format,log_index,generation\n1,9,12\n"]:
        (from_sql / "manifest.csv").write_bytes(text)
        with pytest.raises(BadInput, match="manifest"):
            read_backup([from_sql / "ips.csv"])
    assert read_backup([from_sql / "ips.csv"], unchecked=True).rows["ips"] == 5


def test_tables_saved_from_sql_read_as_the_csv_export_does(export, from_sql):
    for table in TABLES:
        saved, exact = (read_rows(folder / f"{table}.csv", table) for folder in (from_sql, export))
        for ours, theirs in zip(saved, exact, strict=True):
            assert ours == theirs or set(theirs) & set(NULL_WORDS)  # Those are read as in any file that a person saved.


@pytest.mark.parametrize("cell", ["{", "[]", '"{""cidr"":""x""}"'])
def test_attributes_that_cannot_be_unpacked_are_refused(tmp_path, cell):
    with pytest.raises(BadInput, match="line 2: attributes"):
        read_rows(
            save(tmp_path, subnets=f"{EXPORTED},attributes\ns,10.0.0.0/24,live,,,,,{cell}\n") / "subnets.csv", "subnets"
        )


def pooled(folder, cell):
    return read_backup([save(folder, subnets=f'subnet,cidr,allocation_pools\ns,10.0.0.0/24,"{cell}"\n')]).id


@pytest.mark.parametrize(
    "cell",
    ["10.0.0.2,10.0.0.9", "10.0.0.2\u201310.0.0.9", "10.0.0.2-9", "10.0.0.0/25", "10.0.0.9-10.0.0.2", "10.0.0.2-::9"],
)
def test_a_misspelt_pool_is_refused(tmp_path, cell):
    with pytest.raises(BadInput, match="line 2: allocation_pools: write each pool as FIRST-LAST"):
        pooled(tmp_path, cell)


def test_a_cell_with_no_address_limits_nothing_unless_it_says_none(tmp_path):
    assert pooled(tmp_path, "10.0.0.2 - 10.0.0.9") == pooled(tmp_path, "10.0.0.2-10.0.0.9")
    assert pooled(tmp_path, "N/A") == pooled(tmp_path, "") != pooled(tmp_path, "none")


def pools_of(folder, cell, column="allocation_pools", exported=False):
    header, cells = (EXPORTED, "s,10.0.0.0/24,live,,,,") if exported else ("subnet,cidr", "s,10.0.0.0/24")
    quoted = cell.replace('"', '""')
    backup = read_backup(
        [save(folder, subnets=f'{header},{column}\n{cells},"{quoted}"\n') / "subnets.csv"], unchecked=True
    )
    spans = ranges.pools(decode(backup.blocks)["subnets"][0])
    return spans and [(span.start & 255, (span.stop - 1) & 255) for span in spans], " ".join(backup.notes)


@pytest.mark.parametrize("exported", [False, True])
@pytest.mark.parametrize("column", ["allocation_pools", "pool"])
def test_a_pool_may_be_one_address(tmp_path, column, exported):
    assert pools_of(tmp_path, "10.0.0.2-10.0.0.9, 10.0.0.40", column, exported)[0] == [(2, 9), (40, 40)]
    assert pools_of(tmp_path, "10.0.0.40", column, exported)[0] == [(40, 40)]


@pytest.mark.parametrize(
    ("column", "cell"),
    [
        *((column, cell) for column in ("allocation_pools", "pool") for cell in ("20-99", ".20 to .99", "10.0.0.2-")),
        ("allocation_pools", "20,99"),
        ("pool_start", "20"),
    ],
)
def test_a_pool_that_cannot_be_read_never_limits_nothing(tmp_path, column, cell):
    with pytest.raises(BadInput, match=f"line 2: {column}: write each pool"):
        pools_of(tmp_path, cell, column)
    pools, notes = pools_of(tmp_path, cell, column, exported=True)
    assert pools in ([], [(2, 2)]) and "FIRST-LAST" in notes


@pytest.mark.parametrize(
    ("cell", "pools"),
    [
        ("10.0.0.2 - 10.0.0.9", [(2, 9)]),
        ("10.0.0.2\u201310.0.0.9", [(2, 9)]),
        ("10.0.0.2-9", [(2, 9)]),
        ("10.0.0.128/25", [(128, 255)]),
        ('[{"start": "10.0.0.2", "end": "10.0.0.9"}, {"end": "10.0.0.30", "start": "10.0.0.20"}]', [(2, 9), (20, 30)]),
        ("N/A", None),
        ("none", []),
    ],
)
def test_an_export_has_its_pools_read_where_they_can_mean_only_one_thing(tmp_path, cell, pools):
    found, notes = pools_of(tmp_path, cell, exported=True)
    assert found == pools and "FIRST-LAST" not in notes


def test_a_copy_that_broke_off_before_its_manifest_is_refused(export):
    (export / "manifest.json").unlink()
    (export / "attachments.csv").write_text((export / "attachments.csv").read_text().rsplit("\n", 2)[0] + "\n")
    with pytest.raises(BadInput, match=r"no manifest\.json"):
        read_backup([export])


def test_a_roster_from_an_export_is_compared_with_its_manifest(tmp_path):
    tables = sample.tables()
    tables["hosts"] += [sample.live(host="hv2", rack="r2", note="long")]
    unpack([sample.archive(tables)], tmp_path / "export")
    whole = (path := tmp_path / "export/hosts.csv").read_bytes()
    assert len(read_roster(path).hosts) == 2
    for size in range(len(whole.rstrip()) + 1):
        path.write_bytes(whole[:size])
        with pytest.raises(BadInput):
            read_roster(path)


def test_an_exported_table_on_its_own_must_end_its_last_line(tmp_path):
    (path := tmp_path / "subnets.csv").write_text(f"{EXPORTED},gateway_ip\ns,10.0.0.0/24,live,,,,,10.0.0.25")
    with pytest.raises(BadInput, match="has no end"):
        read_backup([path], unchecked=True)


@pytest.mark.parametrize("source", ["export", "from_sql"])
def test_an_exported_table_on_its_own_needs_the_operators_word(request, tmp_path, source):
    folder = request.getfixturevalue(source)
    ips, roster = (folder / "ips.csv").rename(tmp_path / "ips.csv"), (folder / "hosts.csv").rename(tmp_path / "all.csv")
    drop_last_row(ips)
    with pytest.raises(BadInput, match="may be cut off"):
        read_backup([ips])
    with pytest.raises(BadInput, match="may be cut off"):
        read_roster(roster)
    assert read_backup([ips], unchecked=True).rows["ips"] == 4
    assert len(read_roster(roster, unchecked=True).hosts) == 1


def test_a_renamed_roster_is_still_compared_with_the_manifest(export):
    drop_last_row((export / "hosts.csv").rename(export / "roster.csv"))
    with pytest.raises(BadInput, match="seems to be cut off"):
        read_roster(export / "roster.csv")
