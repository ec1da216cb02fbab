"""The column-wise reader against its naive twin: `make_row` on each row."""

import csv
import ipaddress
import itertools

import pyarrow as pa
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from rollcall.backup import columns, read_backup, read_rows, read_table, sheet
from rollcall.backup.folder import TABLES
from rollcall.model import blocks
from rollcall.model.address_shapes import PLAIN_ADDRESS
from rollcall.model.addresses import canonical_ip
from rollcall.model.errors import BadInput
from rollcall.model.tables import COLUMNS, KINDS, POWERS, make_row

TEXT = st.text("ab,;\t\"' =\n\ré☃\\", max_size=6)
ID = TEXT.map("x".__add__)
FLAG = st.sampled_from(["true", "FALSE", "1", "no", " Yes", ""])
COUNT = st.sampled_from(["", "0", "007", " 12 ", "4096"])
ADDRESS = st.ip_addresses().flatmap(lambda ip: st.sampled_from([str(ip), ip.exploded, f" {ip}".upper()]))
SOUND = dict.fromkeys(("shared", "multiattach"), FLAG) | dict.fromkeys(("vcpus", "ram_mb", "size_gb"), COUNT)
SOUND |= {
    "ip": ADDRESS,
    "cidr": st.sampled_from(["10.0.0.9/24", "2001:DB8:0::/64"]),
    "kind": st.sampled_from([*KINDS, "Switch", ""]),
    "power": st.sampled_from([*POWERS, "RUNNING ", ""]),
    "owner": TEXT,
    "Zone": TEXT,
    "label.é": TEXT,
}


@st.composite
def files(draw):
    table = draw(st.sampled_from(TABLES))
    extras = draw(st.lists(st.sampled_from(["owner", "Zone", "label.é"]), unique=True))
    names = draw(st.permutations([*COLUMNS[table], *extras]))
    rows = draw(st.lists(st.fixed_dictionaries({name: SOUND.get(name, ID) for name in names}), max_size=12))
    if rows and draw(st.integers(0, 3)) == 0:
        draw(st.sampled_from(rows))[draw(st.sampled_from(names))] = draw(st.sampled_from(["", "a\x1fb", "-1", "1.2.3"]))
    style = {
        "delimiter": draw(st.sampled_from(",;\t")),
        "quoting": draw(st.sampled_from([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])),
    }
    return table, names, rows, style


@settings(
    max_examples=300, deadline=None, derandomize=True, database=None, suppress_health_check=[HealthCheck.too_slow]
)
@given(files(), st.sampled_from([1, 40, 1 << 20]))
def test_rows_are_those_of_make_row(tmp_path_factory, file, piece_bytes):
    table, names, rows, style = file
    path = tmp_path_factory.mktemp("backup") / f"{table}.csv"
    with path.open("w", newline="", encoding="utf-8") as out:
        writer = csv.DictWriter(out, names, **style)
        writer.writeheader()
        writer.writerows(rows)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sheet, "PIECE_BYTES", piece_bytes)
        try:
            expected = [make_row(table, row) for row in rows]
        except BadInput:
            with pytest.raises(BadInput, match=r"\.csv, line \d+: "):
                read_backup([path.parent])
            return
        backup = read_backup([path.parent], exact_ids=True)
        assert blocks.decode(backup.blocks).get(table, []) == expected
        counted = sum(blocks.check(blocks.unpack(block)).rows for block in backup.blocks)
        assert counted == backup.rows[table] == len(rows)
        assert read_rows(path, table, exact_ids=True) == expected
        assert [tuple(row.values()) for row in read_table(path, table, exact_ids=True).to_pylist()] == expected


def test_only_canonical_addresses_skip_the_rule():
    spellings = {"1.2.3.4", "01.2.3.4", "1.2.3.256", "1.2.3", "1.2.3.4\n", "abc", "1", "", "::", "::ffff:102:304"}
    for size in range(1, 10):
        spellings.update(map(":".join, itertools.product(["", "0", "a1"], repeat=size)))
    spellings.update(["A::1", "01::1", "12345::1", "1::2::3"])
    ordered = sorted(spellings)
    passed = list(itertools.compress(ordered, columns.is_canonical_address(pa.array(ordered)).to_pylist()))
    passed += filter(PLAIN_ADDRESS.fullmatch, ordered)
    assert passed == [canonical_ip(text) for text in passed]
    usual = [str(ipaddress.ip_address(text)) for text in ("10.0.0.255", "fd00:0:1::9", "2001:db8:1:2:3:4:0:6", "fd::")]
    assert all(columns.is_canonical_address(pa.array(usual)).to_pylist())
    assert all(map(PLAIN_ADDRESS.fullmatch, usual))


def test_long_attributes_make_smaller_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(columns, "TARGET_BLOCK_BYTES", 1000)
    (tmp_path / "vms.csv").write_text("vm,note\n" + "".join(f"v{n},{str(n) * 300}\n" for n in range(10)))
    backup = read_backup([tmp_path])
    assert all(len(blocks.unpack(block).pool) <= 1000 for block in backup.blocks)
    assert [row[0] for row in blocks.decode(backup.blocks)["vms"]] == [f"v{n}" for n in range(10)]
