import gzip

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from rollcall.database.mysql import statements
from rollcall.database.mysql.statements import Wanted, read_dump
from rollcall.model.errors import BadInput
from tests.openstack.samples import CLOSING, OPENING

WANTED = {"t": Wanted(("name", "id", "newer"), frozenset({"id", "name"}))}
TABLE = "USE `db`;\nCREATE TABLE `t` (\n  `id` int,\n  `secret` blob,\n  `name` text,\n  KEY `k` (`id`)\n);\n"
ESCAPES = str.maketrans({"\\": "\\\\", "'": "\\'", '"': '\\"', "\n": "\\n", "\r": "\\r", "\0": "\\0", "\x1a": "\\Z"})


def read(folder, content):
    path = folder / "dump.sql"
    path.write_bytes(content if isinstance(content, bytes) else content.encode(errors="surrogateescape"))
    return [row for batch in read_dump(path, WANTED) for row in batch.rows]


def whole(statements):
    return OPENING + TABLE + statements + CLOSING


@pytest.mark.parametrize(
    "insert",
    [
        "INSERT INTO `t` VALUES\n(1,'x','a'),\n(2,NULL,NULL);\n",
        "INSERT INTO `t` VALUES (1,'x','a'),(2,'','');\n",
        "INSERT INTO `t` VALUES (1,0xAB,'a');\nINSERT INTO `t` VALUES (2,b'1',NULL);\n",
        "INSERT INTO `t` VALUES (1,_binary '\udcff),(\\'','a'),(2,-1.5e-3,NULL);\n",
        "INSERT INTO `t` (`name`, `id`) VALUES ('a',1),(NULL,2);\n",
        "INSERT  IGNORE INTO `t` VALUES (1,'x','a');\nREPLACE INTO `t` VALUES (2,'x','');\n",
    ],
)
def test_every_form_of_insert_gives_the_same_rows(tmp_path, insert):
    assert read(tmp_path, whole(insert)) == [("a", "1", ""), ("", "2", "")]


@settings(deadline=None, derandomize=True, database=None, suppress_health_check=list(HealthCheck))
@given(st.lists(st.tuples(*[st.text(st.sampled_from("'\\\n\r\0\x1a(),;`é😀 NULa-"), max_size=9)] * 2), min_size=1))
def test_any_text_survives(tmp_path_factory, pairs):
    for quote in (lambda text: text.translate(ESCAPES), lambda text: text.translate(ESCAPES | {39: "''"})):
        rows = ",".join(f"(7,'{quote(secret)}','{quote(name)}')" for secret, name in pairs)
        found = read(tmp_path_factory.getbasetemp(), whole(f"INSERT INTO `t` VALUES {rows};\n"))
        assert found == [(name, "7", "") for _, name in pairs]


@pytest.mark.parametrize(
    "save",
    [
        lambda text: gzip.compress(text.encode()),
        lambda text: text.replace("\n", "\r\n"),
        lambda text: "\ufeff" + text,
        lambda text: "mysqldump: [Warning] Using a password on the command line can be insecure.\n" + text,
        lambda text: text.rstrip(),
        lambda text: "".join(line for line in text.splitlines(True) if not line.startswith("--")).rstrip(),
    ],
)
def test_a_file_as_people_save_it_gives_the_same_rows(tmp_path, save):
    assert read(tmp_path, save(whole("INSERT INTO `t` VALUES\n(1,'x','NULL');\n"))) == [("NULL", "1", "")]


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_dump_cut_anywhere_is_refused(tmp_path, pack):
    text = whole("INSERT INTO `t` VALUES\n(1,'x','a'),\n(2,'y','b');\n")
    data = pack(text.encode())
    for length in range(text.index(" on 2027") if pack is bytes else len(data)):
        with pytest.raises(BadInput, match=r"cut off|does not begin"):
            read(tmp_path, data[:length])


def test_a_cut_dump_is_refused_although_a_whole_one_follows(tmp_path):
    with pytest.raises(BadInput, match="cut off"):
        read(tmp_path, OPENING + TABLE + whole(""))


def test_statements_may_span_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr(statements, "CHUNK", len(OPENING))
    inserts = "".join(f"INSERT INTO `t` VALUES ({n},'{'x' * n}','a');\n" for n in range(300))
    assert read(tmp_path, whole(inserts)) == [("a", str(n), "") for n in range(300)]


def test_a_triggers_body_is_not_data(tmp_path):
    trigger = "DELIMITER ;;\nCREATE TRIGGER x BEGIN\nDO 1;\nINSERT INTO `t` VALUES (9,'','');\nEND ;;\nDELIMITER ;\n"
    assert read(tmp_path, whole(trigger + "INSERT INTO `t` VALUES (1,'','a');\n")) == [("a", "1", "")]


@pytest.mark.parametrize(
    ("row", "problem"),
    [
        ("(2,'hunter2')", "line 12: a row of t is damaged"),
        ("(2,'hunter2','a','b')", "line 12: a row of t is damaged"),
        ("(2,'hunter2','a", "line 12: a row of t is damaged"),
        ("(2,'hunter2','\udce9')", "not UTF-8"),
    ],
)
def test_a_bad_row_is_refused_without_being_quoted(tmp_path, row, problem):
    with pytest.raises(BadInput, match=problem) as error:
        read(tmp_path, whole(f"INSERT INTO `t` VALUES\n(1,'x','a'),\n{row};\n"))
    assert "hunter2" not in str(error.value)


def test_an_endless_statement_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(statements, "MAX_STATEMENT", 1 << 20)
    with pytest.raises(BadInput, match="longer than 1 MiB"):
        read(tmp_path, OPENING + "x" * (3 << 20))
