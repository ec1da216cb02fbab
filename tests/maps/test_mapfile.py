import pytest

from rollcall.maps.mapfile import read_map
from rollcall.model.errors import BadInput

READ = "-- rollcall: read vms\nSELECT 1 AS vm;\n"


def parsed(tmp_path, body, engine="postgresql"):
    (tmp_path / "map.sql").write_text(f"-- rollcall: map 1 {engine}\n{READ}{body}")
    return read_map(tmp_path / "map.sql")


@pytest.mark.parametrize(
    ("engine", "statement"),
    [
        ("postgresql", "SELECT 'a;\n''b\\', E'\\';', \"c;\", $x$ $$; $x$"),
        ("postgresql", "SELECT CASE WHEN true THEN 1 END, a$b$c"),
        ("mariadb", "SELECT 'a\\';', \"b\\\";\", `c;`, 1--1"),
        ("sqlite", "SELECT [a;], 'b\\'"),
    ],
)
def test_a_semicolon_in_a_quote_or_comment_ends_nothing(tmp_path, engine, statement):
    map = parsed(tmp_path, f"-- rollcall: repair\n/* ;\n' */ {statement}; -- ;'\nSELECT 2;", engine)
    assert map.all("repair")[0].statements == [statement, "SELECT 2"]


@pytest.mark.parametrize(
    ("engine", "step", "said"),
    [
        ("postgresql", "TRUNCATE t;", "TRUNCATE t"),
        ("postgresql", "SELECT 1; commit;", "commit"),
        ("postgresql", "ALTER TABLE t DISABLE TRIGGER ALL;", "ALTER TABLE"),
        ("postgresql", "SELECT set_config('session_replication_role', 'replica', true);", "switch off"),
        ("postgresql", "SELECT 1 \\gexec\n;", "client's command"),
        ("mariadb", "SET @a = 1, foreign_key_checks = 0;", "switch off"),
        ("mariadb", "INSERT IGNORE INTO t VALUES (1);", "switch off"),
        ("mariadb", "DELIMITER //\nSELECT 1;", "DELIMITER"),
        ("sqlite", ".shell true\nSELECT 1;", ".shell"),
        ("sqlite", "PRAGMA foreign_keys = OFF;", "PRAGMA"),
        ("sqlite", "SELECT 1", "lacks its semicolon"),
        ("sqlite", "SELECT 'a;\n-- rollcall: check\nSELECT 1;", "not closed"),
        ("sqlite", "-- rollcall: raed ips", "none of"),
        ("sqlite", "-- rollcall: never moved", "none of"),
        ("sqlite", READ, "read twice"),
    ],
)
def test_what_could_escape_the_transaction_or_is_misspelt_is_refused_with_its_line(tmp_path, engine, step, said):
    with pytest.raises(BadInput, match=rf"map.sql, line [56]: .*{said}"):
        parsed(tmp_path, f"-- rollcall: repair it\n{step}", engine)


def test_a_map_saved_on_windows_reads_the_same_and_a_later_format_is_named(tmp_path):
    plain = parsed(tmp_path, "")
    plain.path.write_bytes(plain.text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert read_map(plain.path) == plain
    plain.path.write_text(plain.text.replace("map 1", "map 2"))
    with pytest.raises(BadInput, match="format 1, and not 2"):
        read_map(plain.path)
